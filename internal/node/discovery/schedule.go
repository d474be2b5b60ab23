package discovery

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	minBrowseInterval = time.Second
	maxBrowseInterval = 8 * time.Second
	maxStartDelay     = 120 * time.Millisecond
	// maxAnnouncementRate is the rate, per second, that all searching devices of a link aim at together.
	maxAnnouncementRate = 20
	// maxAnnouncementInterval bounds how far a busy link can stretch the interval.
	maxAnnouncementInterval = 2 * time.Minute

	// A query is answered by about answerCount devices, however many are on the
	// link, and rounds of answers are at least minRoundInterval apart.
	answerCount      = 3
	minRoundInterval = time.Second
	maxAnswerDelay   = 500 * time.Millisecond
	answerDelayScale = 60 * time.Millisecond
)

// schedule decides when one device sends on one link. It has no clock and no socket.
type schedule struct {
	random *rand.Rand
	state  State
	sendAt time.Time // zero if nothing is due

	interval    time.Duration
	lastQueryAt time.Time // of any device
	heardCount  int       // announcements of devices in the same state, in this interval or round
	nextRoundAt time.Time
}

func (s *schedule) setState(state State, now time.Time) {
	*s = schedule{random: s.random, state: state, interval: minBrowseInterval}
	if state != Connected {
		s.sendAt = now.Add(time.Duration(s.random.Int64N(int64(maxStartDelay))))
	}
}

func (s *schedule) handleQuery(now time.Time) {
	s.lastQueryAt = now
	if s.state != Connected || !s.sendAt.IsZero() {
		return
	}
	// The density of the delay grows exponentially, so the first few answers are
	// far enough apart to suppress the rest, whatever the number of devices.
	advance := min(time.Duration(s.random.ExpFloat64()*float64(answerDelayScale)), maxAnswerDelay)
	s.sendAt = now.Add(max(0, s.nextRoundAt.Sub(now)) + maxAnswerDelay - advance)
	s.heardCount = 0
}

func (s *schedule) handleAnnouncement(isConnected bool, now time.Time) {
	if isConnected != (s.state == Connected) {
		return
	}
	s.heardCount = min(s.heardCount+1, math.MaxInt16)
	if s.state == Connected && !s.sendAt.IsZero() && s.heardCount >= answerCount {
		s.endRound(now)
	}
}

func (s *schedule) endRound(now time.Time) {
	s.sendAt, s.nextRoundAt = time.Time{}, now.Add(minRoundInterval)
}

// advance reports what to send now.
func (s *schedule) advance(now time.Time) (shouldQuery, shouldAnnounce bool) {
	if s.sendAt.IsZero() || now.Before(s.sendAt) {
		return false, false
	}
	if s.state == Connected {
		s.endRound(now)
		return false, true
	}
	// Each searching device announces about once an interval, so the count estimates their number.
	s.interval = min(s.interval, maxBrowseInterval)
	interval := s.interval
	if s.state == Searching {
		interval = min(max(interval, time.Duration(s.heardCount)*time.Second/maxAnnouncementRate), maxAnnouncementInterval)
	}
	s.sendAt = now.Add(interval/2 + time.Duration(s.random.Int64N(int64(interval))))
	s.interval *= 2
	s.heardCount = 0
	// Answers are multicast, so another device's recent query serves this one too.
	return now.Sub(s.lastQueryAt) >= minRoundInterval, s.state == Searching
}
