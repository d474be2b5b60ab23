package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// These constants follow package blob.
const (
	// blobFetchTimeout is the time after which a fetch without a usable source fails.
	blobFetchTimeout = 2 * time.Second
	// sourceTrialDelay is the time without data after which a receiver looks for another source.
	sourceTrialDelay = time.Second
	// maxForegroundRunLength leaves background transfers a quarter of a contended uplink.
	maxForegroundRunLength = 3
	// maxDeferralTime is how long later background transfers may overtake one of a higher rank.
	maxDeferralTime = 60 * time.Second
)

var errBlobUnavailable = errors.New("no reachable source holds the blob")

func (d *device) hasBlob(ref model.BlobRef) bool {
	_, isPresent := d.blobs[ref.Digest]
	return isPresent
}

func (p *process) HasBlob(ref model.BlobRef) bool {
	_, isUnverified := p.unverifiedBlobs[ref.Digest]
	return p.HasBlobFile(ref) && !isUnverified
}

func (p *process) HasBlobFile(ref model.BlobRef) bool {
	return p.device.hasBlob(ref) && !p.unreadableBlobs[ref.Digest]
}

// storeBlob adds a blob and makes sure that a collection is scheduled.
func (p *process) storeBlob(ref model.BlobRef) {
	p.device.blobs[ref.Digest] = p.now
	delete(p.device.damagedBlobs, ref.Digest)
	delete(p.unverifiedBlobs, ref.Digest)
	delete(p.unreadableBlobs, ref.Digest)
	p.scheduleCollector()
}

func (p *process) scheduleCollector() {
	if s := p.simulation; s.blobGracePeriod > 0 && p.attachment == nil && !p.isCollectorScheduled {
		p.isCollectorScheduled = true
		p.scheduleCallback(s.blobGracePeriod/2, p.collectBlobs)
	}
}

// collectBlobs deletes the blobs that the core has not referenced for the grace period.
func (p *process) collectBlobs() {
	s, blobs := p.simulation, p.device.blobs
	referenced := p.core.ListReferencedBlobs()
	for digest, lastUse := range blobs {
		if _, isReferenced := referenced[digest]; isReferenced {
			blobs[digest] = p.now
		} else if p.now-lastUse >= s.blobGracePeriod && p.countUnsyncedSteps() == 0 {
			delete(blobs, digest)
		}
	}
	p.isCollectorScheduled = len(blobs) > 0
	if p.isCollectorScheduled {
		p.Sync(func() {}) // The write that ended a reference must be durable before the next pass.
		p.scheduleCallback(s.blobGracePeriod/2, p.collectBlobs)
	}
}

// blobFetch is one call of FetchBlobs.
type blobFetch struct {
	refs         []model.BlobRef
	sources      []model.Peer
	done         func(error)
	isCanceled   bool
	hasFailed    bool // a blob has had no source, and was removed from refs
	isBackground bool
	rank         int
}

// blobTransfer copies one blob. Concurrent fetches of that blob share it.
type blobTransfer struct {
	source   *device
	receiver *process
	ref      model.BlobRef
	fetches  []*blobFetch
	queuedAt time.Duration
	// startedAt and endsAt are set once the source sends.
	startedAt, endsAt time.Duration
}

func (p *process) GetUploadProgress(ref model.BlobRef) float64 {
	queue := p.device.slot.blobQueue
	if len(queue) == 0 || queue[0].ref != ref || queue[0].endsAt <= queue[0].startedAt {
		return 0
	}
	return min(1, float64(p.now-queue[0].startedAt)/float64(queue[0].endsAt-queue[0].startedAt))
}

// FetchBlobs fails a canceled fetch when its transfer ends or is skipped.
func (p *process) FetchBlobs(refs []model.BlobRef, sources []model.Peer, done func(error)) (cancel func()) {
	return p.startFetch(&blobFetch{refs: refs, sources: sources, done: done})
}

func (p *process) FetchBlobsInBackground(refs []model.BlobRef, sources []model.Peer, rank int, done func(error)) (cancel func()) {
	return p.startFetch(&blobFetch{refs: refs, sources: sources, done: done, isBackground: true, rank: rank})
}

// FetchRelayedBlob skips the sources that are still fetching, because simulated transfers are not pipelined.
func (p *process) FetchRelayedBlob(ref model.BlobRef, sources []model.Peer, done func(error)) {
	p.FetchBlobs([]model.BlobRef{ref}, sources, done)
}

func (p *process) startFetch(fetch *blobFetch) (cancel func()) {
	if slices.ContainsFunc(fetch.refs, func(ref model.BlobRef) bool { return !p.HasBlob(ref) }) {
		p.runExclusively(func() { p.continueFetch(fetch) })
	} else {
		p.scheduleCallback(0, func() { fetch.done(nil) })
	}
	return func() { fetch.isCanceled = true }
}

// continueFetch transfers one missing blob at a time. Like the functions below, it must be called exclusively.
func (p *process) continueFetch(fetch *blobFetch) {
	s := p.simulation
	missingIndex := slices.IndexFunc(fetch.refs, func(ref model.BlobRef) bool { return !p.HasBlob(ref) && !p.openBlob(ref) })
	if missingIndex < 0 && fetch.hasFailed {
		p.scheduleExclusiveCallback(s.random.drawDuration(s.link.roundTripTime, blobFetchTimeout+s.link.roundTripTime), func() { fetch.done(errBlobUnavailable) })
		return
	}
	if missingIndex < 0 {
		p.scheduleExclusiveCallback(0, func() { fetch.done(nil) })
		return
	}
	ref := fetch.refs[missingIndex]
	if shared := p.blobTransfers[ref.Digest]; shared != nil {
		shared.fetches = append(shared.fetches, fetch)
		return
	}
	source := p.findBlobSource(ref, fetch.sources)
	if source == nil || !p.HasDiskSpace() {
		s.tracef("%s fails to fetch blob %x", p.device.name, ref.Digest[:4])
		fetch.refs, fetch.hasFailed = slices.Concat(fetch.refs[:missingIndex], fetch.refs[missingIndex+1:]), true
		p.continueFetch(fetch)
		return
	}
	transfer := &blobTransfer{source: source, receiver: p, ref: ref, fetches: []*blobFetch{fetch}}
	p.blobTransfers[ref.Digest] = transfer
	transfer.enqueue()
	if s.link.bitsPerSecond > 0 {
		transfer.scheduleSourceTrial(sourceTrialDelay)
	}
}

func (t *blobTransfer) overtakes(other *blobTransfer) bool {
	return t.isBackground() && other.isBackground() && t.fetches[0].rank < other.fetches[0].rank && t.queuedAt < other.queuedAt+maxDeferralTime
}

func (t *blobTransfer) enqueue() {
	sender := t.source.slot
	t.queuedAt = t.receiver.simulation.now
	index := len(sender.blobQueue)
	for index > 1 && t.overtakes(sender.blobQueue[index-1]) {
		index--
	}
	sender.blobQueue = slices.Insert(sender.blobQueue, index, t)
	if len(sender.blobQueue) == 1 {
		t.receiver.simulation.sendNextBlob(sender)
	}
}

// scheduleSourceTrial moves t, if it is still queued after delay, to a source that serves at most one receiver.
// Like a real receiver, it doubles the delay while there is none.
func (t *blobTransfer) scheduleSourceTrial(delay time.Duration) {
	p := t.receiver
	p.scheduleExclusiveCallback(delay, func() {
		previous := t.source.slot
		index := slices.Index(previous.blobQueue, t)
		if index <= 0 {
			return
		}
		for _, fetch := range t.fetches {
			for sourceIndex := range fetch.sources {
				if source := p.findBlobSource(t.ref, fetch.sources[sourceIndex:sourceIndex+1]); source != nil && len(source.slot.blobQueue) <= 1 {
					previous.blobQueue, t.source = slices.Delete(previous.blobQueue, index, index+1), source
					t.enqueue()
					return
				}
			}
		}
		t.scheduleSourceTrial(2 * delay)
	})
}

func (t *blobTransfer) isBackground() bool {
	return !slices.ContainsFunc(t.fetches, func(fetch *blobFetch) bool { return !fetch.isBackground })
}

// selectNextTransfer moves the transfer that sender serves next to the front of its queue, and returns it.
func (sender *slot) selectNextTransfer() *blobTransfer {
	queue, isBackgroundDue := sender.blobQueue, sender.foregroundRunLength >= maxForegroundRunLength
	index := max(0, slices.IndexFunc(queue, func(t *blobTransfer) bool { return t.isBackground() == isBackgroundDue }))
	selected := queue[index]
	copy(queue[1:], queue[:index])
	queue[0] = selected
	return selected
}

// isViable reports whether the receiver still awaits the blob and can fetch it from the source.
func (t *blobTransfer) isViable() bool {
	return t.receiver.canFetchFrom(t.source, t.ref) && slices.ContainsFunc(t.fetches, func(fetch *blobFetch) bool { return !fetch.isCanceled })
}

// sendNextBlob starts the next viable transfer of sender. Like a real sender, it spends no time on the others.
func (s *simulation) sendNextBlob(sender *slot) {
	for ; len(sender.blobQueue) > 0; sender.blobQueue = sender.blobQueue[1:] {
		t := sender.selectNextTransfer()
		if t.receiver.device.process != t.receiver {
			continue
		}
		if !t.isViable() || !t.source.process.openBlob(t.ref) {
			t.receiver.scheduleExclusiveCallback(0, func() { t.finish(false) })
			continue
		}
		sender.foregroundRunLength++
		if t.isBackground() {
			sender.foregroundRunLength = 0
		}
		s.statistics.BlobBytes += int64(getStreamSize(t.ref))
		duration := s.reserveBlobTime(sender, t.receiver.device.slot, getStreamSize(t.ref)) - s.now
		t.startedAt, t.endsAt = s.now, s.now+duration
		t.receiver.scheduleExclusiveCallback(duration+2*s.drawDelay(sender, t.receiver.device.slot), func() { t.finish(t.isViable()) })
		s.schedule(duration, func() {
			sender.blobQueue = sender.blobQueue[1:]
			s.sendNextBlob(sender)
		})
		return
	}
}

func (t *blobTransfer) finish(hasArrived bool) {
	p := t.receiver
	delete(p.blobTransfers, t.ref.Digest)
	if hasArrived {
		p.simulation.tracef("%s fetches blob %x from %s", p.device.name, t.ref.Digest[:4], t.source.name)
		p.storeBlob(t.ref)
	}
	for _, fetch := range t.fetches {
		if fetch.isCanceled {
			p.scheduleExclusiveCallback(0, func() { fetch.done(context.Canceled) })
		} else {
			p.continueFetch(fetch)
		}
	}
}

func (p *process) findBlobSource(ref model.BlobRef, sources []model.Peer) *device {
	for index := range sources {
		for _, peer := range [...]*model.Peer{&sources[index], p.learnedPeers[sources[index].Device]} {
			if peer == nil {
				continue
			}
			if source := p.simulation.findDestination(peer); source != nil && p.canFetchFrom(source, ref) {
				return source
			}
		}
		// With routing, an address may be a NAT's or a relay's, and the path decides whether the device is reachable.
		for _, source := range p.simulation.devicesByID[sources[index].Device] {
			if p.paths != nil && source != p.simulation.findDestination(&sources[index]) && p.canFetchFrom(source, ref) {
				return source
			}
		}
	}
	return nil
}

// maxSmallMessageSize is the largest message that passes a slot with a small MTU.
const maxSmallMessageSize = 1000

// reduceMTU makes the path of d drop large datagrams silently.
func (s *simulation) reduceMTU(d *device, duration time.Duration) {
	s.tracef("%s loses large datagrams for %v", d.name, duration)
	d.slot.smallMTUUntil = s.now + duration
	s.markImpaired(d.slot, d.slot.smallMTUUntil)
}

// exceedsMTU reports whether envelope is lost between p and receiver for its size.
func (p *process) exceedsMTU(receiver *slot, envelope wire.Envelope) bool {
	if p.now >= max(p.device.slot.smallMTUUntil, receiver.smallMTUUntil) {
		return false
	}
	switch message := envelope.Message.(type) {
	case *routingMessage:
		return false
	case *proxyFrame:
		return len(message.data) > maxSmallMessageSize
	}
	return len(wire.AppendEnvelope(nil, p.peer, envelope)) > maxSmallMessageSize
}

func (p *process) canFetchFrom(source *device, ref model.BlobRef) bool {
	s, local := p.simulation, p.device.slot
	if s.now < s.blobOutageUntil && !s.hasFaultsStopped && ref.Size == s.executor.blobSize || s.now < max(local.smallMTUUntil, source.slot.smallMTUUntil) {
		return false
	}
	if source.process == nil || source.process.isPaused() || !source.process.HasBlobFile(ref) {
		return false
	}
	if p.paths != nil && source.process.paths != nil && source.process != p {
		return p.paths.passesDatagram(source.process) && source.process.paths.passesDatagram(p)
	}
	return s.isConnected(source.slot, local) && s.isConnected(local, source.slot)
}
