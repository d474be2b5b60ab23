package congestion

import (
	"cmp"
	"math"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// reportPeriod is the time that one report covers.
	reportPeriod = 100 * time.Millisecond
	// minSampleGap separates the samples of a device's queueing delay, because the replies that a stall has held arrive at once.
	minSampleGap = 5 * time.Millisecond
	// maxLossAge is the time, beyond two round trips and one retransmission, after which a loss says nothing about the present.
	maxLossAge = 500 * time.Millisecond
	// refusalReporterCount is the number of devices that report in a period if all have only refused requests.
	refusalReporterCount = 16
	// rateScale converts a rate per second to its wire value.
	rateScale = 1000
	// maxIdleSampleCount is the memory of Env.IdleRoundTrip.
	maxIdleSampleCount = 32
	// minimumWindowLength is the least time for which the minimum of Env.RoundTrip covers a sample.
	minimumWindowLength = 30 * time.Second
)

// Monitor is one device's part in congestion control.
type Monitor struct {
	env        *machine.Env
	tree       *tree.Tree
	controller controller
	leader     *model.Peer // nil until a round with a quorum has arrived
	// noticeVersion is that of the latest CongestionNotice. Its signal alone may arrive earlier.
	noticeVersion uint32

	// demand and usualDemand are in requests per second, refused ones included.
	demand, usualDemand      float64
	demandAt, suspectedUntil time.Duration

	bucket                tokenBucket
	paths                 pathTable
	remoteness            remotenessDetector
	probes                map[uint64]*probe
	queueDelay, sampledAt time.Duration
	// idleSampleCount is the number of samples that Env.IdleRoundTrip averages.
	idleSampleCount        int
	minimumWindowStartedAt time.Duration

	report      wire.CongestionReport
	reportTimer machine.Timer
}

// New returns a monitor that limits nothing yet. setRemote sets Member.IsRemote of this device.
func New(env *machine.Env, rounds *tree.Tree, setRemote func(bool)) *Monitor {
	m := &Monitor{env: env, tree: rounds, probes: make(map[uint64]*probe), paths: pathTable{env: env, minimums: make(map[model.DeviceID]pathMinimum)}}
	m.remoteness = remotenessDetector{env: env, setRemote: setRemote}
	m.controller = makeController(env, m.announceCut)
	return m
}

// AdmitRequest reports whether a client's job or read may start.
func (m *Monitor) AdmitRequest() bool {
	probability := m.bucket.takeToken(getRateLimit(m.env), m.env.Now())
	m.recordDemand()
	report := m.openReport()
	if probability < 1 && !m.env.BypassesLoadLimits && m.env.Random.Float64() >= probability {
		report.RefusalCount++
		return false
	}
	report.StartCount, report.Demand = report.StartCount+1, encodeRate(m.demand)
	return true
}

// GetRateLimit returns the jobs and reads that this device may start per second, or 0 without a limit.
func (m *Monitor) GetRateLimit() float64 { return float64(m.env.Congestion.RateLimit) / rateScale }

func getRateLimit(env *machine.Env) float64 {
	if !env.IsCongested() {
		return math.Inf(1)
	}
	return float64(env.Congestion.RateLimit) / rateScale
}

func encodeRate(rate float64) uint32 { return uint32(min(math.Ceil(rate*rateScale), math.MaxUint32)) }

// CountReply records any reply of another device to a request of this one.
func (m *Monitor) CountReply(from *model.Peer) {
	if from.Device != m.env.Self.Device {
		m.openReport().ReplyCount++
	}
}

// RecordRoundTrip records that the first transmission of a request was answered by member.
func (m *Monitor) RecordRoundTrip(member model.DeviceID, roundTrip time.Duration) {
	report := m.openReport()
	report.ProbeCount++
	m.advanceMinimumWindow()
	expected := m.paths.addSample(member, roundTrip)
	m.idleSampleCount = min(m.idleSampleCount+1, maxIdleSampleCount)
	m.env.IdleRoundTrip += (cmp.Or(expected, roundTrip) - m.env.IdleRoundTrip) / time.Duration(m.idleSampleCount)
	if expected != 0 {
		m.updateQueueDelay(roundTrip - expected)
		report.TimedCount++
		report.RoundTripMillis += uint32(roundTrip.Milliseconds())
		report.PathMillis += uint32(expected.Milliseconds())
	}
}

// advanceMinimumWindow lets the minimum of Env.RoundTrip follow a change of route, but not a queue that has caused a limit.
func (m *Monitor) advanceMinimumWindow() {
	now := m.env.Now()
	if m.env.IsCongested() {
		m.minimumWindowStartedAt = now
	} else if now-m.minimumWindowStartedAt > minimumWindowLength {
		m.minimumWindowStartedAt = now
		m.env.RoundTrip.StartMinimumWindow()
	}
}

func (m *Monitor) updateQueueDelay(sample time.Duration) {
	if now := m.env.Now(); now-m.sampledAt >= minSampleGap {
		m.queueDelay, m.sampledAt = m.queueDelay+(sample-m.queueDelay)/8, now
	}
}

// RecordLoss records that a member has answered a later request and not the first. A member
// that answers nothing is no sample, so failures and partitions do not count as congestion.
func (m *Monitor) RecordLoss(age time.Duration) {
	if age > maxLossAge+2*m.env.RoundTrip.GetMean()+m.env.RoundTrip.GetTimeout() {
		return
	}
	report := m.openReport()
	report.ProbeCount++
	report.LossCount++
}

// GetQueueDelay returns the smoothed time that this device's round trips spend in queues.
func (m *Monitor) GetQueueDelay() time.Duration { return m.queueDelay }

// GetPathDelay returns this device's mean round trip with empty queues, during a view change.
func (m *Monitor) GetPathDelay() time.Duration {
	if m.env.IsCongested() {
		// The other estimates include the queue wherever a member was first timed behind it.
		return min(m.env.IdleRoundTrip, 2*m.env.GetBaseRoundTrip()) + estimateFenceDelay(m.env)
	}
	return max(m.paths.mean, m.env.IdleRoundTrip, m.env.RoundTrip.GetMean()-m.queueDelay) + estimateFenceDelay(m.env)
}

// estimateFenceDelay returns what a view change may add to a round trip: at each end, a fence waits for up to two syncs.
func estimateFenceDelay(env *machine.Env) time.Duration { return 4 * env.EstimateSyncTime() }

// GetMinimumRoundTrip returns the round trip to member with empty queues, or 0 if it is unknown.
func (m *Monitor) GetMinimumRoundTrip(member model.DeviceID) time.Duration {
	return m.paths.minimums[member].roundTrip
}

func (m *Monitor) openReport() *wire.CongestionReport {
	if !m.reportTimer.IsRunning() {
		m.report = wire.CongestionReport{Version: m.env.Congestion.Version, RateLimit: m.env.Congestion.RateLimit}
		m.env.StartTimer(&m.reportTimer, reportPeriod, m.sendReport)
	}
	return &m.report
}

// sendReport samples reports by their size, so that the leader's load does not grow with the job rate.
func (m *Monitor) sendReport() {
	report := m.report
	weight := max(1, float64(m.env.Congestion.ReportSpacing)/float64(max(1, report.StartCount)))
	if report.StartCount+report.OverdueCount+report.ReplyCount == 0 {
		// Such a report shows only that the limit binds.
		weight = max(weight, float64(len(m.env.View.Members))/refusalReporterCount)
	}
	// The queue of a remote site is no reason to limit the others.
	if m.leader != nil && m.env.HasMajority() && !m.env.Self.IsRemote && m.env.Random.Float64()*weight < 1 {
		report.HasNearMember = m.hasNearMember()
		report.WeightPercent = uint32(100 * weight)
		m.env.Send(m.leader, &report)
	}
}

// OnViewInstalled forgets the members that have left, and follows the remoteness of this device's site.
func (m *Monitor) OnViewInstalled() {
	m.paths.removeDepartedMembers()
	m.remoteness.onViewInstalled()
}

// AdoptSignal keeps signal if it is the newest.
func (m *Monitor) AdoptSignal(signal wire.CongestionSignal) {
	if signal.Version > m.env.Congestion.Version {
		m.env.Congestion = signal
	}
}

// ObserveRound learns the leader and its signal from a round of origin.
func (m *Monitor) ObserveRound(origin *model.Member, call *wire.Call) {
	m.AdoptSignal(call.Congestion)
	if !call.HasQuorum {
		return
	}
	m.leader = &origin.Peer
	if !m.isLeading() {
		m.controller.timer.Stop()
	} else if m.env.IsCongested() {
		m.controller.start()
	}
}

func (m *Monitor) isLeading() bool { return m.leader != nil && m.leader.Device == m.env.Self.Device }

// HandleMessage processes a message whose view is installed, and reports whether it belongs to congestion control.
func (m *Monitor) HandleMessage(from *model.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.CongestionReport:
		if m.isLeading() {
			m.controller.addReport(message)
		}
	case *wire.CongestionNotice:
		m.handleNotice(message)
	case *wire.LinkProbe:
		m.remoteness.handleProbe(from, message)
	case *wire.PathProbe:
		m.handleProbe(from, message)
	default:
		return false
	}
	return true
}
