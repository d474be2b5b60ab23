package blob

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// A reply delay beyond toleratedReplyDelay lengthens the interval of polls, up to maxPollInterval.
	toleratedReplyDelay = 200 * time.Millisecond
	maxPollInterval     = 3 * time.Second
	// probeStride polls separate the probes of a source that has answered all.
	probeStride   = 5
	maxProbeCount = 64
)

// sourcePath measures how long one source takes to answer. The timeouts of a download count polls, so a
// longer interval keeps a queue from failing it, and keeps the polls and their replies from filling a slow link.
type sourcePath struct {
	probes            []delayProbe // unanswered, oldest first
	replyDelay        time.Duration
	heardAt, probedAt time.Duration
	comparedAt        time.Duration // of the last probe by a download that has another source
	downloadCount     int           // as of probedAt
	silentProbeCount  int           // sent since heardAt
	// bypassedDelay is the reply delay for which a download left this source, and counts until bypassedUntil.
	bypassedDelay, bypassedUntil time.Duration
}

// delayProbe is a poll with an ID of its own.
type delayProbe struct {
	id     transferID
	sentAt time.Duration
}

// getReplyDelay counts an unanswered probe only while other datagrams arrive, so that a dead source times out soon.
func (p *sourcePath) getReplyDelay() time.Duration {
	if len(p.probes) > 1 { // The first may be lost.
		return max(p.replyDelay, p.heardAt-p.probes[1].sentAt)
	}
	return p.replyDelay
}

func (p *sourcePath) getPollInterval() time.Duration {
	return min(max((p.getReplyDelay()-toleratedReplyDelay)*time.Duration(1+p.downloadCount/2), pollInterval), maxPollInterval)
}

// isSilent reports whether only probes go to the source. Replies to further polls would lengthen the queue that may be the cause.
func (p *sourcePath) isSilent() bool { return p.silentProbeCount > silencePolls }

func (e *Exchange) obtainSourcePath(device model.DeviceID) *sourcePath {
	isExpired := func(_ model.DeviceID, path *sourcePath) bool {
		return e.now-max(path.probedAt, path.comparedAt) > pathLifetime
	}
	if path := e.sourcePaths[device]; path == nil || isExpired(device, path) {
		maps.DeleteFunc(e.sourcePaths, isExpired)
		e.sourcePaths[device] = &sourcePath{heardAt: e.now, probedAt: e.now - pathLifetime, comparedAt: e.now - pathLifetime}
	}
	return e.sourcePaths[device]
}

// probeSource sends a probe to the source of d if one is due, and returns the path.
func (e *Exchange) probeSource(d *download) *sourcePath {
	path := e.obtainSourcePath(d.subscribedTo.Device)
	interval := path.getPollInterval()
	isAnswering := len(path.probes) == 0 && e.now-path.heardAt < silencePolls*interval
	if isAnswering {
		interval = max(interval, probeStride*pollInterval)
	} else if path.isSilent() {
		interval = max(interval, silencePolls*pollInterval)
	}
	if e.now-path.probedAt < interval {
		return path
	}
	path.probedAt, path.downloadCount = e.now, 0
	for _, other := range e.subscriptions {
		if other.subscribedTo.Device == d.subscribedTo.Device {
			path.downloadCount++
		}
	}
	if isAnswering && path.downloadCount == 1 && path.replyDelay <= toleratedReplyDelay {
		return path // The polls of one download fill no link.
	}
	e.sendProbe(d.subscribedTo, path, d.ref)
	return path
}

func (e *Exchange) sendProbe(to *model.Peer, path *sourcePath, ref model.BlobRef) {
	probe := request{id: transferID(rand.Uint32()), flags: flagPoll, ref: ref} //nolint:gosec // the ID is not a secret
	path.probes = append(path.probes[max(0, len(path.probes)-maxProbeCount+1):], delayProbe{probe.id, e.now})
	path.silentProbeCount++
	e.send(to, probe.appendTo(e.sendBuffer))
}

// recordReply follows each status or chunk of source.
func (e *Exchange) recordReply(source model.DeviceID, id transferID) {
	path := e.sourcePaths[source]
	if path == nil {
		return
	}
	path.heardAt, path.silentProbeCount = e.now, 0
	if index := slices.IndexFunc(path.probes, func(probe delayProbe) bool { return probe.id == id }); index >= 0 {
		path.replyDelay, path.probes = e.now-path.probes[index].sentAt, path.probes[index+1:]
	}
}
