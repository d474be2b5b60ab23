package blob

import (
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// pollInterval is the period at which a download asks its source for a status.
const pollInterval = 100 * time.Millisecond

// The timeouts of a download count polls, so that a pause of this process expires none of them.
const (
	// probePolls without supply make a download ask all of its sources for a status.
	probePolls = 2
	// silencePolls is the wait for a source that is silent or has not started its own fetch.
	silencePolls = 4
	// searchPolls is the wait for a source that is itself looking for a source.
	searchPolls = 15
	// unavailablePolls without supply fail a fetch.
	unavailablePolls = 30
	// A source that reports for stalledPolls that its chunks go unacknowledged counts as absent for avoidedPolls:
	// small datagrams may pass where chunks do not.
	stalledPolls = 20
	avoidedPolls = 200
	// queuedPolls without a new chunk fail a fetch even if a source has the blob.
	queuedPolls = 1200
	// After backlogPolls in a source's upload queue, a download sends only every
	// backlogStride-th poll, so that a long queue costs that source little bandwidth.
	backlogPolls  = 10
	backlogStride = 4
	// ratePolls is the period over which the receive rate is measured.
	ratePolls = 5
)

const (
	// maxSourceCount bounds the sources of one download.
	maxSourceCount = 24
	// minChunksPerPeriod is 4 Mbit/s. A slower download tries another source.
	minChunksPerPeriod = int(4e6 / 8 * ratePolls * pollInterval / time.Second / chunkSize)
	// trialPeriods is the number of slow periods before a trial, and the length of a trial.
	trialPeriods = 2
	// minTrialGain is the factor by which a new source that is also slow must be faster to be kept.
	minTrialGain = 2
	// maxFailedTrials bounds the trials of one download that gain nothing.
	maxFailedTrials = 2
	// A source is a bottleneck if it has the data, delivers under maxBottleneckChunks per period, which is
	// 2 Mbit/s, and would need more than minBottleneckPeriods. All other holders are then tried, at least every maxTrialPausePolls.
	maxBottleneckChunks  = minChunksPerPeriod / 2
	minBottleneckPeriods = 20
	maxTrialPausePolls   = 50
)

type source struct {
	peer         *model.Peer
	status       status
	validUntil   int // the poll count at which status becomes stale
	avoidedUntil int
	wasTried     bool
}

// sourceSelector chooses the one source that a download subscribes to. It takes
// the first usable source in the caller's order, so that receivers form a chain,
// and only the receiver directly behind a dead or slow device changes its source.
type sourceSelector struct {
	sources []*source
	current *source
	// keepsSource rules out a change from a usable source to a faster one.
	keepsSource bool
	// isBackground allows a change from a source that keeps the request queued to a less busy one.
	isBackground bool

	pollCount    int
	selectedPoll int // when current was selected
	suppliedPoll int // when current last had a path to a complete copy
	chunkPoll    int // when the last new chunk arrived
	// stalledPollCount counts the polls since the last chunk at which current was stalled.
	stalledPollCount int
	// hasStalled means that no chunk has arrived since a source was given up as stalled, perhaps because this device receives none.
	hasStalled bool

	periodChunkCount int
	periodDuration   time.Duration // above ratePolls times pollInterval if the polls were delayed
	rate             receiveRate   // in the last period
	slowPeriodCount  int
	// bestSlowChunkCount is what a trial is compared with. The latest period would
	// mislead: after another trial a receiver can be ahead of its source and get nothing.
	bestSlowChunkCount int
	trial              *trial
	failedTrialCount   int
	nextTrialPoll      int // backs off exponentially while no source is free
}

// trial records the source to return to if the current one is not faster.
type trial struct {
	previous     *source
	periodCount  int
	chunkCount   int
	isBottleneck bool // of previous
}

// addSources appends the unknown peers. In a full list a new peer replaces one
// that was asked for the blob without result.
func (s *sourceSelector) addSources(peers []model.Peer) {
	for i := range peers {
		if known := s.findSource(peers[i].Device); known != nil {
			if *known.peer != peers[i] && !s.isUsable(known) {
				known.peer = &peers[i] // the device may have restarted at another address
			}
			continue
		}
		if len(s.sources) == maxSourceCount {
			index := slices.IndexFunc(s.sources, func(old *source) bool { return old != s.current && !s.isUsable(old) })
			if index < 0 || s.pollCount-s.suppliedPoll < silencePolls {
				return
			}
			s.sources = slices.Delete(s.sources, index, index+1)
		}
		s.sources = append(s.sources, &source{peer: &peers[i]})
	}
	if s.current == nil && len(s.sources) > 0 {
		s.current = s.sources[0]
	}
}

func (s *sourceSelector) findSource(device model.DeviceID) *source {
	for _, candidate := range s.sources {
		if candidate.peer.Device == device {
			return candidate
		}
	}
	return nil
}

func (s *sourceSelector) recordStatus(device model.DeviceID, message status) {
	if sender := s.findSource(device); sender != nil {
		sender.status, sender.validUntil = message, s.pollCount+silencePolls
		if sender == s.current && s.isInBacklog() {
			sender.validUntil = s.pollCount + silencePolls*backlogStride
		}
	}
}

func (s *sourceSelector) isInBacklog() bool {
	return s.pollCount-max(s.chunkPoll, s.selectedPoll) >= backlogPolls && s.current.status.state >= stateSupplied
}

// shouldPollCurrent reports whether this poll goes to the current source.
func (s *sourceSelector) shouldPollCurrent() bool {
	return !s.isInBacklog() || s.pollCount%backlogStride == 0 || s.current.validUntil-s.pollCount <= silencePolls
}

// recordChunk notes a new chunk from the current source.
func (s *sourceSelector) recordChunk() {
	s.periodChunkCount++
	s.chunkPoll, s.suppliedPoll = s.pollCount, s.pollCount
	s.stalledPollCount, s.hasStalled, s.current.status.isStalled, s.current.avoidedUntil = 0, false, false, 0
	s.current.validUntil = s.pollCount + silencePolls
	s.current.status.state = max(s.current.status.state, stateSupplied)
}

func (s *sourceSelector) getState(candidate *source) sourceState {
	if s.pollCount >= candidate.validUntil || s.pollCount < candidate.avoidedUntil {
		return stateAbsent
	}
	return candidate.status.state
}

func (s *sourceSelector) isUsable(candidate *source) bool {
	state := s.getState(candidate)
	return state >= stateSupplied || state == stateSearching && s.pollCount-s.suppliedPoll < searchPolls
}

// advance runs once per poll, interval after the previous one, and may change the current source.
func (s *sourceSelector) advance(missingCount int, interval time.Duration) {
	s.pollCount++
	s.periodDuration += interval
	if s.current.status.isStalled && s.getState(s.current) != stateAbsent {
		s.stalledPollCount++
	}
	if s.stalledPollCount == stalledPolls {
		s.current.avoidedUntil, s.stalledPollCount, s.hasStalled = s.pollCount+avoidedPolls, 0, true
	}
	if s.getState(s.current) >= stateSupplied {
		s.suppliedPoll = s.pollCount
	}
	age := s.pollCount - s.selectedPoll
	if !s.isUsable(s.current) && age >= silencePolls {
		if index := slices.IndexFunc(s.sources, s.isUsable); index >= 0 {
			s.selectSource(s.sources[index])
			return
		}
	}
	if s.isQueued() {
		if index := slices.IndexFunc(s.sources, s.hasShorterQueue); index >= 0 {
			s.selectSource(s.sources[index])
			return
		}
	}
	if age%ratePolls == 0 {
		s.finishPeriod(missingCount)
	}
}

// isQueued reports whether a background download waits for a slot of a complete source.
func (s *sourceSelector) isQueued() bool {
	return s.isBackground && !s.keepsSource && s.isInBacklog() && s.getState(s.current) == stateComplete && s.current.status.uploadCount > maxSendingLarge
}

// hasShorterQueue requires a factor of 2, so that the receivers that move at once do not all move back.
func (s *sourceSelector) hasShorterQueue(candidate *source) bool {
	return s.getState(candidate) == stateComplete && 2*int(candidate.status.uploadCount) < int(s.current.status.uploadCount)
}

func (s *sourceSelector) selectSource(selected *source) {
	s.current, s.selectedPoll = selected, s.pollCount
	s.periodChunkCount, s.periodDuration, s.slowPeriodCount, s.trial = 0, 0, 0, nil
}

// selectNext moves on from a source that delivered corrupt data.
func (s *sourceSelector) selectNext() {
	s.selectSource(s.sources[(slices.Index(s.sources, s.current)+1)%len(s.sources)])
}

// finishPeriod starts and judges trials. A slow link slows every receiver behind
// it, so a receiver waits while its source reports a trial of its own.
func (s *sourceSelector) finishPeriod(missingCount int) {
	chunkCount := int(time.Duration(s.periodChunkCount) * ratePolls * pollInterval / s.periodDuration)
	s.periodChunkCount, s.periodDuration = 0, 0
	if s.trial != nil {
		s.judgeTrial(chunkCount)
		return
	}
	isBottleneck := s.hasData(s.current) && chunkCount < maxBottleneckChunks && missingCount > chunkCount*minBottleneckPeriods
	if isBottleneck && s.slowPeriodCount == 0 {
		s.bestSlowChunkCount = 0
	}
	s.rate = rateFast
	if chunkCount < minChunksPerPeriod {
		s.rate, s.bestSlowChunkCount = rateSlow, max(s.bestSlowChunkCount, chunkCount)
		// A forwarder that has sent nothing yet is waiting, like this device, for the head of the chain.
		isWaiting := missingCount == 0 && s.getState(s.current) != stateComplete
		isNearlyDone := missingCount > 0 && missingCount < chunkCount*2*trialPeriods
		if !s.keepsSource && !isWaiting && !isNearlyDone && (isBottleneck || s.failedTrialCount < maxFailedTrials) && s.pollCount >= s.nextTrialPoll {
			s.rate = rateRerouting
		}
	}
	if s.rate != rateRerouting || s.current.status.rate == rateRerouting {
		s.slowPeriodCount = 0
	} else {
		s.slowPeriodCount++
		if s.slowPeriodCount >= trialPeriods {
			s.startTrial(isBottleneck)
		}
	}
}

// hasData reports whether candidate is complete, or receiving fast itself.
func (s *sourceSelector) hasData(candidate *source) bool {
	state := s.getState(candidate)
	return state == stateComplete || state == stateSupplied && candidate.status.rate == rateFast
}

// startTrial selects a source that could be faster: one that has data and, unless isBottleneck, serves at most one other receiver.
func (s *sourceSelector) startTrial(isBottleneck bool) {
	index := slices.IndexFunc(s.sources, func(candidate *source) bool {
		return s.hasData(candidate) && candidate != s.current && !candidate.wasTried && (isBottleneck || candidate.status.uploadCount <= 1)
	})
	if index < 0 {
		s.slowPeriodCount, s.rate, s.nextTrialPoll = 0, rateSlow, 2*s.pollCount
		if isBottleneck {
			s.nextTrialPoll = min(s.nextTrialPoll, s.pollCount+maxTrialPausePolls)
			for _, candidate := range s.sources {
				candidate.wasTried = false
			}
		}
		return
	}
	previous := s.current
	s.selectSource(s.sources[index])
	previous.wasTried, s.current.wasTried = true, true
	s.trial = &trial{previous: previous, isBottleneck: isBottleneck}
}

func (s *sourceSelector) judgeTrial(chunkCount int) {
	s.trial.periodCount++
	s.trial.chunkCount += chunkCount
	if s.trial.periodCount < trialPeriods {
		return
	}
	// The last period shows a source that starts slowly, and the mean one whose rate has dropped briefly.
	chunkCount = max(chunkCount, s.trial.chunkCount/trialPeriods)
	if chunkCount <= min(minTrialGain*s.bestSlowChunkCount, minChunksPerPeriod) {
		s.failedTrialCount++
		if !s.trial.isBottleneck || chunkCount <= s.bestSlowChunkCount {
			s.selectSource(s.trial.previous)
		}
	}
	s.trial, s.rate = nil, rateSlow
}

// needsAlternatives reports whether the other sources should be polled too.
func (s *sourceSelector) needsAlternatives() bool {
	isCurrentQuiet := s.current.validUntil-s.pollCount <= silencePolls-probePolls
	return isCurrentQuiet || s.pollCount-s.suppliedPoll >= probePolls || s.slowPeriodCount > 0 || s.isQueued() && s.pollCount%backlogPolls == 0
}

// checkAvailability returns an error if a fetch that began at firstPoll has timed out.
func (s *sourceSelector) checkAvailability(firstPoll int) error {
	if s.pollCount-max(s.suppliedPoll, firstPoll) >= unavailablePolls {
		return fmt.Errorf("%w: none of %d sources had or was receiving it for %v", ErrUnavailable, len(s.sources), unavailablePolls*pollInterval)
	}
	if s.pollCount-max(s.chunkPoll, firstPoll) >= queuedPolls {
		return fmt.Errorf("%w: no data from device %s for %v", ErrUnavailable, s.current.peer.Device, queuedPolls*pollInterval)
	}
	return nil
}

// describeUpstream fills in the status for requester. The path keeps receivers
// from waiting for each other in a cycle.
func (s *sourceSelector) describeUpstream(reply *status, requester model.DeviceID) {
	upstreamState := s.getState(s.current)
	reply.path = []uint32{abbreviateDevice(s.current.peer.Device)}
	if upstreamState != stateAbsent {
		reply.path = append(reply.path, s.current.status.path...)
	}
	if s.rate != rateRerouting || s.failedTrialCount == 0 {
		reply.rate = s.rate // successors wait for the first trial only
	}
	switch {
	case s.hasStalled || slices.Contains(reply.path, abbreviateDevice(requester)) || len(reply.path) > maxPathLength:
		reply.state, reply.path = stateAbsent, nil
	case upstreamState >= stateSupplied:
		reply.state = stateSupplied
	default:
		reply.state = stateSearching
	}
}

func abbreviateDevice(device model.DeviceID) uint32 { return byteOrder.Uint32(device[:]) }
