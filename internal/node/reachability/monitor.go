package reachability

import (
	"math/rand/v2"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// TickInterval is the least time between two calls of Advance. An idle core has a step about once a second.
	TickInterval = 700 * time.Millisecond
	// The interval grows with the view, so that a whole mesh sends at most ten routine probes a second.
	minInterval       = 10 * time.Second
	intervalPerMember = 100 * time.Millisecond
	// isolationRetention outlasts the pause between the eviction of an isolated device and its next
	// admission. After it, nothing shows that the unreachable members still run.
	isolationRetention = 30 * time.Second
	// suspicionDivisor shortens the interval while Input.IsSuspicious.
	suspicionDivisor = 4
	// maxSuspicionInterval lets an isolated member of a large mesh leave its groups within the 60 s of P4.
	maxSuspicionInterval = 15 * time.Second
	// routineProbe is echoed only if all checks would pass.
	routineProbe        = transport.ProbeFullSize | transport.ProbeListedAddress
	routineAttemptCount = 2
)

// Input is what the device knows at one tick.
type Input struct {
	Now time.Duration
	// PeerCount is the number of devices that could be probed, and SamplePeers returns up to count random ones.
	PeerCount   int
	SamplePeers func(count int) []*model.Peer
	// FindPeer returns the current record of a device that could be probed, or nil.
	FindPeer func(device model.DeviceID) *model.Peer
	// QuorumUntil is machine.Env.QuorumUntil.
	QuorumUntil time.Duration
	// IsSuspicious means that the device's own traffic suggests a fault.
	IsSuspicious bool
	// IgnoresListedAddress means that first contacts use relays, and no operator expects otherwise.
	IgnoresListedAddress bool
	Echoes               []transport.Echo
}

func (i *Input) getRoutineProbe() transport.Probe {
	if i.IgnoresListedAddress {
		return routineProbe &^ transport.ProbeListedAddress
	}
	return routineProbe
}

// Request is a probe to send.
type Request struct {
	Peer  *model.Peer
	Probe transport.Probe
}

// Monitor has no clock and no socket.
type Monitor struct {
	random *rand.Rand
	report Report

	idleSince time.Duration
	// phase, from 0 to 1, spreads the devices' checks over the interval.
	phase       float64
	quorumUntil time.Duration

	routinePeer  *model.Peer // nil unless a routine probe is unanswered
	attemptCount int
	survey       *survey // nil unless one runs
}

// NewMonitor returns a monitor whose report is empty.
func NewMonitor(random *rand.Rand) *Monitor { return &Monitor{random: random, phase: random.Float64()} }

// GetReport returns the latest findings.
func (m *Monitor) GetReport() Report { return m.report }

// Advance runs one tick and returns the probes to send.
func (m *Monitor) Advance(input Input) []Request {
	hasNewQuorum := input.QuorumUntil > m.quorumUntil
	m.quorumUntil = input.QuorumUntil
	if input.PeerCount == 0 || m.report.IsIsolated && input.Now >= input.QuorumUntil+isolationRetention {
		m.report = Report{}
		m.becomeIdle(input.Now)
		return nil
	}
	switch {
	case m.survey != nil:
		m.survey.recordTick(input, hasNewQuorum)
	case m.routinePeer != nil:
		return m.continueRoutineCheck(input)
	case input.Now < m.idleSince+m.getDelay(input):
		return nil
	case input.IsSuspicious || m.report.HasFindings():
		m.survey = newSurvey(input, m.report.listDevices())
	default:
		m.routinePeer, m.attemptCount = input.SamplePeers(1)[0], 0
		return m.continueRoutineCheck(input)
	}
	return m.continueSurvey(input)
}

func (m *Monitor) getDelay(input Input) time.Duration {
	interval := max(minInterval, time.Duration(input.PeerCount)*intervalPerMember)
	if input.IsSuspicious {
		interval = min(interval/suspicionDivisor, maxSuspicionInterval)
	}
	return time.Duration((0.5 + m.phase) * float64(interval))
}

func (m *Monitor) becomeIdle(now time.Duration) {
	m.survey, m.routinePeer, m.idleSince, m.phase = nil, nil, now, m.random.Float64()
}

func (m *Monitor) continueRoutineCheck(input Input) []Request {
	switch {
	case slices.ContainsFunc(input.Echoes, func(echo transport.Echo) bool {
		return echo.Device == m.routinePeer.Device && echo.Probe == input.getRoutineProbe()
	}):
		m.becomeIdle(input.Now)
		return nil
	case m.attemptCount == routineAttemptCount:
		m.survey, m.routinePeer = newSurvey(input, []model.DeviceID{m.routinePeer.Device}), nil
		return m.continueSurvey(input)
	}
	m.attemptCount++
	return []Request{{m.routinePeer, input.getRoutineProbe()}}
}

// continueSurvey keeps the survey of an isolated device running, so that the first echoes end the isolation.
func (m *Monitor) continueSurvey(input Input) []Request {
	report := m.survey.makeReport(input.PeerCount)
	switch {
	case report.IsIsolated:
		m.report = report
		return m.survey.listRetries(m.random)
	case m.report.IsIsolated:
		// The other members' misses predate the repair.
		m.report, m.survey = Report{}, newSurvey(input, nil)
	default:
		m.survey.widenIfAmbiguous(input, &report)
	}
	requests := m.survey.listRequests(input.IgnoresListedAddress)
	if len(requests) == 0 {
		previous := m.report
		m.report = m.survey.makeReport(input.PeerCount)
		if previous.DropsFullSize() && m.report.FullSize.GetTestedCount() == 0 {
			// Loss or a full queue has left every check undecided, and the device still needs to split its datagrams.
			m.report.FullSize = previous.FullSize
		}
		m.becomeIdle(input.Now)
	}
	return requests
}
