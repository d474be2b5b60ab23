package congestion

import (
	"math"
	"time"
)

const (
	// stallTimeConstant is the time, in seconds, in which a stall of the leader is forgotten.
	stallTimeConstant = 2
	// smoothingStallCount is the time constant of the rates, as a multiple of the stall.
	smoothingStallCount = 2
)

// rateSmoother averages the rates over the leader's stalls. A leader that is short of processor time reads the
// reports of a long period in the next short one, which would show several times the capacity.
type rateSmoother struct {
	checkDueAt, checkedAt time.Duration
	// stallSeconds is the decaying maximum of the delays of the controller's timer.
	stallSeconds float64
	// previous has the smoothed rates of the latest period, and their weight in its field seconds.
	previous measurement
}

func (s *rateSmoother) recordCheck(now time.Duration) {
	decay := math.Exp(-(now - s.checkedAt).Seconds() / stallTimeConstant)
	s.stallSeconds, s.checkedAt = max(s.stallSeconds*decay, (now-s.checkDueAt).Seconds()), now
}

func (s *rateSmoother) isLeaderStarved() bool { return s.stallSeconds > decisionInterval.Seconds() }

// smoothRates returns measured with the rates of the earlier periods mixed in. Without stalls it is unchanged.
func (s *rateSmoother) smoothRates(measured measurement) measurement {
	previousSeconds := s.previous.seconds * math.Exp(-measured.seconds/(smoothingStallCount*s.stallSeconds))
	measured.seconds += previousSeconds
	share := previousSeconds / measured.seconds
	measured.startRate += share * (s.previous.startRate - measured.startRate)
	measured.refusalRate += share * (s.previous.refusalRate - measured.refusalRate)
	measured.replyRate += share * (s.previous.replyRate - measured.replyRate)
	measured.activityRate += share * (s.previous.activityRate - measured.activityRate)
	return measured
}

// addPeriod takes the result of smoothRates for a period that has ended.
func (s *rateSmoother) addPeriod(smoothed measurement) { s.previous = smoothed }
