package blob

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// A long reply delay stretches every timeout of the selector, which is right only if no other source answers sooner.
// So a download compares the reply delays of its sources, and changes without waiting for a poll.

const (
	// minDelayGain is the reply delay that a change of source must save. It is below maxSmallQueueDelay, which a full uplink adds.
	minDelayGain = toleratedReplyDelay * 3 / 4
	// comparisonInterval separates the probes of a source that could replace a congested one.
	comparisonInterval = 2 * time.Second
	// bypassLifetime keeps new downloads from filling a slow uplink again as soon as its queue has drained.
	bypassLifetime = 10 * time.Second
)

// getExpectedDelay returns the reply delay by which sources are compared.
func (p *sourcePath) getExpectedDelay(now time.Duration) time.Duration {
	if now < p.bypassedUntil {
		return max(p.getReplyDelay(), p.bypassedDelay)
	}
	return p.getReplyDelay()
}

// isMuchShorter also requires a third less delay, so that receivers do not alternate between two long queues.
func isMuchShorter(delay, other time.Duration) bool { return other-delay >= max(minDelayGain, other/3) }

// isMuchFasterThan compares the present delays, and the expected ones only if those are similar.
func (p *sourcePath) isMuchFasterThan(other *sourcePath, now time.Duration) bool {
	if p.isSilent() || isMuchShorter(other.getReplyDelay(), p.getReplyDelay()) {
		return false
	}
	return isMuchShorter(p.getReplyDelay(), other.getReplyDelay()) || isMuchShorter(p.getExpectedDelay(now), other.getExpectedDelay(now))
}

// findCongestedPath returns the path of d's source if its reply delay is a reason to leave it, or nil.
func (e *Exchange) findCongestedPath(d *download) *sourcePath {
	if path := e.sourcePaths[d.subscribedTo.Device]; path != nil && !d.selector.keepsSource && path.getExpectedDelay(e.now) > toleratedReplyDelay {
		return path
	}
	return nil
}

// pollAlternatives asks the other sources of d for a status: all if the selector needs them, and otherwise those that could replace a congested one.
func (e *Exchange) pollAlternatives(d *download) {
	needsAll, congested := d.selector.needsAlternatives(), e.findCongestedPath(d)
	if !needsAll && congested == nil {
		return
	}
	poll := request{id: d.id, flags: flagPoll, ref: d.ref}
	for _, candidate := range d.selector.sources {
		if candidate.peer == d.subscribedTo {
			continue
		}
		isFaster := congested != nil && e.probeAlternative(candidate.peer, d.ref).isMuchFasterThan(congested, e.now)
		if needsAll || isFaster {
			e.send(candidate.peer, poll.appendTo(e.sendBuffer))
		}
	}
}

// probeAlternative sends a probe to peer if one is due, and returns the path.
func (e *Exchange) probeAlternative(peer *model.Peer, ref model.BlobRef) *sourcePath {
	path := e.obtainSourcePath(peer.Device)
	if e.now-path.comparedAt >= comparisonInterval {
		path.comparedAt = e.now
		e.sendProbe(peer, path, ref)
	}
	return path
}

// bypassCongestedSource follows a status of device. It moves d there if that is much faster, and does not depend on the current source.
func (e *Exchange) bypassCongestedSource(d *download, device model.DeviceID) {
	congested, path, candidate := e.findCongestedPath(d), e.sourcePaths[device], d.selector.findSource(device)
	if congested == nil || candidate == nil || path == nil || path.replyDelay == 0 || !path.isMuchFasterThan(congested, e.now) {
		return
	}
	if d.selector.getState(candidate) >= stateSupplied && !slices.Contains(candidate.status.path, abbreviateDevice(d.subscribedTo.Device)) {
		if delay := congested.getReplyDelay(); delay >= congested.getExpectedDelay(e.now) {
			congested.bypassedDelay, congested.bypassedUntil = delay, e.now+bypassLifetime
		}
		d.selector.selectSource(candidate)
		e.subscribe(d)
	}
}
