package reachability

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	sampleSize = 16
	// wideSampleSize replaces sampleSize once over a quarter of that sample has failed, to tell a minority from a majority.
	wideSampleSize = 64
	// detailedCount is the number of peers that get the checks with options, the larger of which costs 2.5 KB.
	detailedCount = 5
	// maxMissCount is the number of unanswered probes that fail a check. They outlast the eviction of a dead member.
	maxMissCount = 5
	// maxTickCount ends a survey whose misses do not count.
	maxTickCount = 3 * maxMissCount
	// retryCount is the number of probes that an isolated device sends in each tick.
	retryCount = 4
	// controlProbe has the bytes of a full-size probe, so a full queue drops it too, but a small MTU does not.
	controlProbe = transport.ProbeFullSize | transport.ProbeInPieces
	// maxControlMissCount is the number of unanswered control probes that leave a full-size check undecided.
	maxControlMissCount = 2
)

// check is one probe's state. Each target has one for each value up to ProbeListedAddress.
type check struct {
	isPassed, isSent bool
	missCount        int
}

func (c *check) isFailed() bool { return !c.isPassed && c.missCount >= maxMissCount }

func (c *check) isOpen() bool { return !c.isPassed && !c.isFailed() }

type target struct {
	peer             *model.Peer
	checks           [transport.ProbeListedAddress + 1]check
	observedAddress  netip.AddrPort
	isDetailed       bool
	controlMissCount int
}

type survey struct {
	targets   []*target
	tickCount int
	size      int
}

// newSurvey probes the suspects and random other peers.
func newSurvey(input Input, suspects []model.DeviceID) *survey {
	s := &survey{size: sampleSize}
	for _, device := range suspects {
		if peer := input.FindPeer(device); peer != nil {
			s.targets = append(s.targets, &target{peer: peer})
		}
	}
	s.fillSample(input)
	return s
}

// fillSample also replaces the targets that have left, so that churn does not end an isolation.
func (s *survey) fillSample(input Input) {
	if len(s.targets) >= min(s.size, input.PeerCount) {
		return
	}
	for _, peer := range input.SamplePeers(s.size) {
		if len(s.targets) < s.size && !slices.ContainsFunc(s.targets, func(t *target) bool { return t.peer.Device == peer.Device }) {
			s.targets = append(s.targets, &target{peer: peer})
		}
	}
}

func (s *survey) widenIfAmbiguous(input Input, report *Report) {
	if s.size == sampleSize && 4*len(report.RoundTrip.Failed) > sampleSize {
		s.size, s.tickCount = wideSampleSize, 0
		s.fillSample(input)
	}
}

// recordTick counts a miss only beside a success, so that an outage, a pause or congestion fails no check: a new
// quorum for the plain probe, that probe's echo for the listed address, and the echo of controlProbe for the full size.
func (s *survey) recordTick(input Input, hasNewQuorum bool) {
	s.tickCount++
	for _, t := range s.targets {
		t.peer = input.FindPeer(t.peer.Device)
	}
	s.targets = slices.DeleteFunc(s.targets, func(t *target) bool { return t.peer == nil })
	s.fillSample(input)
	for _, t := range s.targets {
		hasPlainEcho, hasControlEcho := false, false
		for _, echo := range input.Echoes {
			hasControlEcho = hasControlEcho || echo.Device == t.peer.Device && echo.Probe == controlProbe
			if echo.Device == t.peer.Device && int(echo.Probe) < len(t.checks) {
				t.checks[echo.Probe].isPassed, t.observedAddress = true, echo.ObservedAddress
				hasPlainEcho = hasPlainEcho || echo.Probe == 0
			}
		}
		if t.checks[transport.ProbeFullSize].isSent && !hasControlEcho {
			t.controlMissCount++
		}
		for probe, hasSuccess := range [...]bool{0: hasNewQuorum, transport.ProbeFullSize: hasControlEcho, transport.ProbeListedAddress: hasPlainEcho} {
			c := &t.checks[probe]
			if c.isSent && hasSuccess {
				c.missCount++
			}
			c.isSent = false
		}
	}
}

// listRequests returns the probes of the open checks. There are none once the survey has ended.
func (s *survey) listRequests(ignoresListedAddress bool) (requests []Request) {
	if s.tickCount >= maxTickCount {
		return nil
	}
	vacancyCount := detailedCount
	for _, t := range s.targets {
		if t.isDetailed {
			vacancyCount--
		}
	}
	for _, t := range s.targets {
		if t.checks[0].isPassed && !t.isDetailed && vacancyCount > 0 {
			t.isDetailed = true
			vacancyCount--
		}
		needsPlainProbe := t.checks[0].isOpen()
		if t.isDetailed && t.checks[transport.ProbeFullSize].isOpen() && t.controlMissCount < maxControlMissCount {
			requests = append(requests, t.makeRequest(transport.ProbeFullSize), Request{t.peer, controlProbe})
		}
		if t.isDetailed && t.checks[transport.ProbeListedAddress].isOpen() && !ignoresListedAddress {
			requests, needsPlainProbe = append(requests, t.makeRequest(transport.ProbeListedAddress)), true
		}
		// It goes last, so a full queue drops it no less often than the probe of the listed address.
		if needsPlainProbe {
			requests = append(requests, t.makeRequest(0))
		}
	}
	return requests
}

func (t *target) makeRequest(probe transport.Probe) Request {
	t.checks[probe].isSent = true
	return Request{t.peer, probe}
}

// listRetries returns plain probes for some of the targets that have never answered.
func (s *survey) listRetries(random *rand.Rand) (requests []Request) {
	for _, index := range random.Perm(len(s.targets)) {
		if t := s.targets[index]; !t.checks[0].isPassed && len(requests) < retryCount {
			requests = append(requests, t.makeRequest(0))
		}
	}
	return requests
}

func (s *survey) makeReport(peerCount int) (report Report) {
	results := [...]*Result{0: &report.RoundTrip, transport.ProbeFullSize: &report.FullSize, transport.ProbeListedAddress: &report.ListedAddress}
	for _, t := range s.targets {
		for probe, result := range results {
			if t.checks[probe].isPassed {
				result.PassedCount++
			} else if t.checks[probe].isFailed() {
				result.Failed = append(result.Failed, t.peer.Device)
			}
		}
		if t.checks[transport.ProbeListedAddress].isFailed() {
			report.ObservedAddress = t.observedAddress
		}
	}
	// A sample needs a margin, since the device refuses all jobs on this evidence.
	switch failedCount, passedCount := len(report.RoundTrip.Failed), report.RoundTrip.PassedCount; {
	case len(s.targets) == peerCount:
		report.IsIsolated = 2*failedCount > peerCount
	case s.size == sampleSize:
		report.IsIsolated = 2*failedCount > s.size && passedCount <= 1
	default:
		report.IsIsolated = 2*failedCount > s.size && 3*failedCount >= 5*passedCount
	}
	return report
}
