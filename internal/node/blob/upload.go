package blob

import (
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxUploadCount bounds the subscriptions that a device tracks.
	maxUploadCount = 1024
	// maxSendingLarge bounds the uploads of large blobs that send at once, and
	// maxSendingSmall those of small blobs. The others wait in the order of enqueueUpload.
	maxSendingLarge = 4
	maxSendingSmall = 64
	// While a size class has a foreground upload, its background uploads occupy at most
	// one slot in backgroundSlotDivisor. They keep that share, so that they do not starve.
	backgroundSlotDivisor = 4
	// maxSendingLargePerReceiver keeps one slow receiver from occupying every slot.
	maxSendingLargePerReceiver = 2
	// maxSmallInFlight bounds the chunks in flight of all small blobs, whose
	// uploads end before their congestion control has converged.
	maxSmallInFlight = 128
	// canceledHistoryLength is the number of ended subscriptions that are remembered,
	// so that a reordered request does not restart one.
	canceledHistoryLength = 64
	// uploadTimeout ends a subscription whose receiver is silent.
	uploadTimeout = 2 * time.Second
	// maxOpeningTime is how long verifying and compressing a blob may take before the disk counts as hung.
	maxOpeningTime = 8 * time.Second
	// maxDrainTime bounds the pause in which the bottleneck's queue empties.
	maxDrainTime = 100 * time.Millisecond
	// pacingQuantum is the sending time that one burst stands for. It bounds the timer wake-ups.
	pacingQuantum = 2 * time.Millisecond
	// acksPerWindow is how often per window the sender asks for an acknowledgement.
	acksPerWindow = 8
	// maxForwardingBacklog is the number of chunks by which a slow receiver may trail
	// its source and still count as keeping up.
	maxForwardingBacklog = 64
	// maxBackoffExponent bounds the doubling of the retransmission timeout.
	maxBackoffExponent = 3
)

type uploadKey struct {
	device model.DeviceID
	id     transferID
}

// upload is the sender's state of one subscription. It is soft state: the
// receiver's next request recreates it.
type upload struct {
	key          uploadKey
	peer         *model.Peer
	path         *receiverPath
	ref          model.BlobRef
	expiresAt    time.Duration
	isBackground bool
	// Until deferredUntil, enqueueUpload lets background uploads of a lower order overtake this one.
	order         int
	deferredUntil time.Duration

	source   *sharedStream // nil until the upload has had a slot and there is a stream
	streamID streamID      // the stream that acked and covered refer to
	acked    chunkSet
	covered  chunkSet    // acknowledged or in flight
	inFlight []sentChunk // oldest first

	controller         delayController
	baseDelayExpiresAt time.Duration
	nextSendTime       time.Duration // set by pacing and by probeBaseDelay
	isPaced            bool          // has chunks to send at nextSendTime
	timerStart         time.Duration // of the retransmission timer
	ackedSentAt        time.Duration // when the latest acknowledged chunk was sent
	timeoutCount       int           // consecutive retransmission timeouts
	chunksSinceAckNow  int
	// With usesSharedWindow, latestQueueDelay is that of the latest acknowledged chunk. The other uploads have not had ownQueueDelay of it.
	latestQueueDelay, ownQueueDelay time.Duration
}

type sentChunk struct {
	index  int
	sentAt time.Duration
}

func (e *Exchange) handleRequest(from *model.Peer, message *request) {
	if message.flags&flagSubscribe != 0 {
		e.updateUpload(from, message)
	}
	if message.flags&flagPoll != 0 {
		reply := e.makeStatus(from, message)
		e.send(from, reply.appendTo(e.sendBuffer))
		e.recordUploadProgress(e.uploads[uploadKey{from.Device, message.id}])
	}
}

func (e *Exchange) recordUploadProgress(u *upload) {
	if u == nil || u.streamID.size == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.uploadProgress[u] = min(1, float64(u.acked.countNotIn(&chunkSet{}))/float64(countChunks(u.streamID.size)))
}

// GetUploadProgress returns the largest share of the blob, from 0 to 1, that a current receiver has acknowledged.
func (e *Exchange) GetUploadProgress(ref model.BlobRef) (progress float64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for u, share := range e.uploadProgress {
		if u.ref == ref {
			progress = max(progress, share)
		}
	}
	return progress
}

func (e *Exchange) makeStatus(requester *model.Peer, message *request) status {
	reply := status{id: message.id, uploadCount: uint8(min(len(e.uploads), math.MaxUint8))}
	if u := e.uploads[uploadKey{requester.Device, message.id}]; u != nil && u.source != nil {
		reply.isStalled = u.timeoutCount > 0 || u.path.isStalled || u.source.stream == nil && e.now-u.source.createdAt > maxOpeningTime
	}
	d := e.downloads[message.ref]
	switch {
	case e.isStored(message.ref), d != nil && d.phase == phaseStoring:
		reply.state = stateComplete
	case d != nil && d.phase == phaseReceiving && e.now >= e.stalls.receivesNothingUntil:
		d.selector.describeUpstream(&reply, requester.Device)
		// With a backlog, the requester is limited by its link from this device, whatever happens upstream.
		if reply.rate == rateRerouting && d.target != nil && d.target.stream.present.countNotIn(&message.received) > maxForwardingBacklog {
			reply.rate = rateSlow
		}
	}
	return reply
}

func (e *Exchange) isStored(ref model.BlobRef) bool {
	stored, isFound := e.store.Lookup(ref.Digest)
	return isFound && stored == ref
}

func (e *Exchange) updateUpload(from *model.Peer, message *request) {
	key := uploadKey{device: from.Device, id: message.id}
	u := e.uploads[key]
	if u == nil {
		if len(e.uploadQueue) >= maxUploadCount || slices.Contains(e.canceledUploads, key) {
			return
		}
		u = &upload{key: key, path: e.obtainReceiverPath(from.Device), ref: message.ref, controller: delayController{window: e.chooseInitialWindow(message.ref)}}
		e.uploads[key] = u
		u.isBackground = message.flags&flagBackground != 0
		e.enqueueUpload(u, int(message.flags>>rankShift))
	}
	if u.ref != message.ref {
		return
	}
	u.peer, u.expiresAt = from, e.now+max(uploadTimeout, 2*backlogStride*min(u.path.roundTrip.smoothed, maxPollInterval))
	u.isBackground = message.flags&flagBackground != 0
	if d := e.downloads[u.ref]; d != nil && !u.isBackground {
		d.priority = Foreground // A forwarder inherits the priority of its receiver.
	}
	if u.source == nil {
		u.setStreamID(message.stream)
	}
	if u.streamID == message.stream {
		e.processAck(u, message)
	}
}

// chooseInitialWindow starts a large blob slowly unless another upload has shown that the uplink is fast,
// because many devices may start at once behind one backhaul.
func (e *Exchange) chooseInitialWindow(ref model.BlobRef) float64 {
	if getSizeClass(ref) == 0 {
		return maxInitialWindow
	}
	window := float64(minFlightSize)
	for _, other := range e.uploadQueue {
		if getSizeClass(other.ref) == 1 {
			window = max(window, other.controller.window)
		}
	}
	return min(window, maxInitialWindow)
}

func (e *Exchange) handleCancel(from *model.Peer, message cancel) {
	key := uploadKey{device: from.Device, id: message.id}
	e.canceledUploads = append(e.canceledUploads[max(0, len(e.canceledUploads)-canceledHistoryLength+1):], key)
	if u := e.uploads[key]; u != nil {
		e.removeUpload(u)
	}
}

func (e *Exchange) removeUpload(u *upload) {
	e.releaseStream(u.source)
	delete(e.uploads, u.key)
	e.mutex.Lock()
	delete(e.uploadProgress, u)
	e.mutex.Unlock()
	index := slices.Index(e.uploadQueue, u)
	e.uploadQueue = slices.Delete(e.uploadQueue, index, index+1)
}

func (u *upload) setStreamID(id streamID) {
	if u.streamID != id {
		u.streamID, u.acked, u.covered, u.inFlight = id, chunkSet{}, chunkSet{}, nil
	}
}

// processAck removes the acknowledged chunks from inFlight, and declares lost
// those that a much later chunk has overtaken (RACK, RFC 8985).
func (e *Exchange) processAck(u *upload, message *request) {
	now := e.now
	u.acked.addAll(&message.received)
	u.covered.addAll(&message.received)
	age := time.Duration(makeTimestamp(now)-message.echo) * time.Microsecond
	hasSample := message.flags&flagSample != 0 && age < maxRoundTrip
	f := feedback{now: now, sentAt: now - age, minDelay: message.minDelay, queueShare: 1 / float64(max(e.sendingCount, 1))}
	lossCutoff := f.sentAt - u.controller.roundTrip.getReorderWindow()
	u.inFlight = slices.DeleteFunc(u.inFlight, func(sent sentChunk) bool {
		switch {
		case u.acked.has(sent.index):
			f.ackedCount++
		case hasSample && sent.sentAt < lossCutoff:
			f.lostCount++
			u.covered.remove(sent.index)
		default:
			return false
		}
		return true
	})
	if hasSample {
		u.timerStart, u.ackedSentAt, u.timeoutCount = now, f.sentAt, 0
		u.path.addSample(f)
		if u.usesSharedWindow() {
			e.sharedWindow.handleFeedback(u, f)
		} else {
			u.controller.handleFeedback(f)
		}
		if pause := u.controller.takeYieldTime(now); pause > 0 {
			u.nextSendTime = now + pause
		}
	}
}

// isOvertaken reports whether the end of a large stream has arrived, and a chunk that left no earlier than sent.
// Timestamps on the wire are rounded to microseconds.
func (u *upload) isOvertaken(sent sentChunk) bool {
	return getSizeClass(u.ref) == 1 && sent.sentAt <= u.ackedSentAt+time.Microsecond && u.acked.has(countChunks(u.streamID.size)-1)
}

func (u *upload) getRetransmitDeadline() time.Duration {
	if len(u.inFlight) == 0 {
		return noDeadline
	}
	if u.isOvertaken(u.inFlight[0]) {
		// At the end of a stream, no much later chunk reveals the loss.
		return u.timerStart + u.controller.roundTrip.getReorderWindow() + maxAckDelay
	}
	timeout := u.controller.roundTrip.getRetransmitTimeout()
	if u.path.roundTrip.smoothed != 0 {
		timeout = max(timeout, u.path.roundTrip.getRetransmitTimeout())
	}
	return u.timerStart + timeout<<min(u.timeoutCount, maxBackoffExponent)
}

// handleTimeout first retransmits a few chunks, whose acknowledgement reveals
// any other loss. A second timeout means that the path is down.
func (u *upload) handleTimeout(now time.Duration) {
	if u.isOvertaken(u.inFlight[0]) {
		for ; len(u.inFlight) > 0 && u.isOvertaken(u.inFlight[0]); u.inFlight = u.inFlight[1:] {
			u.covered.remove(u.inFlight[0].index)
		}
		return
	}
	lostCount := min(minFlightSize, len(u.inFlight))
	if u.timeoutCount > 0 {
		lostCount = len(u.inFlight)
		u.controller.restart()
		if u.path.ackedAt < u.timerStart {
			u.path.smallWindow = minSmallWindow
		}
	}
	for _, sent := range u.inFlight[:lostCount] {
		u.covered.remove(sent.index)
	}
	u.inFlight = u.inFlight[lostCount:]
	u.timerStart, u.nextSendTime = now, min(u.nextSendTime, now)
	u.timeoutCount++
}

// serviceUploads expires, retransmits and sends, and returns the next deadline.
// Only an upload that is using the link occupies a slot. One that waits for its
// own download does not, so two devices cannot deadlock on each other's slots.
func (e *Exchange) serviceUploads() time.Duration {
	deadline := noDeadline
	for _, u := range e.uploadQueue {
		if e.now >= u.getRetransmitDeadline() {
			u.handleTimeout(e.now)
		}
	}
	smallCount, sharingCount, smallInFlight := 0, 0, e.updateReceiverPaths()
	largeReceivers := make([]model.DeviceID, 0, maxSendingLarge)
	backgroundSlots, allocation := e.countBackgroundSlots(), e.sharedWindow.startAllocation(e.uploadQueue)
	for i := 0; i < len(e.uploadQueue); i++ {
		u := e.uploadQueue[i]
		var err error
		u.isPaced = false
		class := getSizeClass(u.ref)
		isSmall, isPreempted := class == 0, u.isBackground && backgroundSlots[class] == 0
		switch {
		case isPreempted:
		case isSmall && smallCount < maxSendingSmall:
			previousCount := len(u.inFlight)
			err = e.sendChunks(u, u.getSmallLimit(smallInFlight))
			smallInFlight += len(u.inFlight) - previousCount
			u.path.smallInFlight += len(u.inFlight) - previousCount
		case isSmall || !hasLargeSlot(largeReceivers, u.key.device):
		case u.isBackground:
			previousCount := len(u.inFlight)
			err = e.sendChunks(u, allocation.getLimit(u))
			allocation.recordUpload(u, previousCount)
		default:
			err = e.sendChunks(u, maxWindow)
		}
		if err != nil {
			e.logger.Warn("cannot serve a blob", "digest", u.ref.Digest, "error", err)
		}
		if err != nil || e.now >= u.expiresAt {
			e.removeUpload(u)
			i--
			continue
		}
		if u.isPaced {
			deadline = min(deadline, u.nextSendTime)
		}
		deadline = min(deadline, u.expiresAt, u.getRetransmitDeadline())
		isOpening := u.source != nil && u.source.stream == nil
		if isPreempted || u.timeoutCount > 1 || len(u.inFlight) == 0 && !isOpening && !u.isPaced {
			continue
		}
		if u.isBackground {
			backgroundSlots[class]--
		}
		if isSmall {
			smallCount++
		} else {
			largeReceivers = append(largeReceivers, u.key.device)
		}
		if u.usesSharedWindow() {
			sharingCount++
		}
	}
	e.sharedWindow.uploadCount = sharingCount
	e.sendingCount = smallCount + len(largeReceivers)
	e.uplinkRate.update(e.now, e.sendingCount > 0, e.sentBytes.Load())
	return deadline
}

// countBackgroundSlots returns, by size class, the number of background uploads that may send at once.
func (e *Exchange) countBackgroundSlots() [2]int {
	slotCounts := [2]int{maxSendingSmall, maxSendingLarge}
	available := slotCounts
	for _, u := range e.uploadQueue {
		if class := getSizeClass(u.ref); !u.isBackground {
			available[class] = slotCounts[class] / backgroundSlotDivisor
		}
	}
	return available
}

// hasLargeSlot reports whether receiver may get a slot, given the receivers of the occupied ones.
func hasLargeSlot(occupants []model.DeviceID, receiver model.DeviceID) bool {
	ownCount := 0
	for _, occupant := range occupants {
		if occupant == receiver {
			ownCount++
		}
	}
	return len(occupants) < maxSendingLarge && ownCount < maxSendingLargePerReceiver
}

// sendChunks sends until u has limit chunks or a full window in flight, or has
// sent all that its stream holds.
func (e *Exchange) sendChunks(u *upload, limit int) error {
	source, err := e.attachStream(u)
	if source == nil {
		return err
	}
	for {
		first, isFound := source.present.findFirstNotIn(&u.covered)
		if !isFound {
			return nil
		}
		if wasBackground := u.deferredUntil != 0; wasBackground && u.baseDelayExpiresAt == 0 {
			u.controller.window = e.chooseInitialWindow(u.ref) // It may have been queued before any upload had shown the link's speed.
		}
		if e.now >= u.baseDelayExpiresAt {
			e.probeBaseDelay(u)
		}
		room := min(min(limit, u.controller.getWindow())-len(u.inFlight), maxRunLength, countChunks(source.id.size)-first)
		u.isPaced = room > 0 && e.now < u.nextSendTime
		if u.isPaced || room <= 0 {
			u.controller.isWindowLimited = u.controller.isWindowLimited || len(u.inFlight) >= int(u.controller.window/2)
			return nil
		}
		interval := u.getChunkInterval()
		room = min(room, 1+int(pacingQuantum/max(interval, 1)))
		count := 1
		for count < room && source.present.has(first+count) && !u.covered.has(first+count) {
			count++
		}
		u.nextSendTime = max(u.nextSendTime, e.now-pacingQuantum) + time.Duration(count)*interval
		if err := e.sendRun(u, source, first, count); err != nil {
			return err
		}
		// Only a timeout would reveal the loss of the last chunk, or of a retransmission after it.
		if u.usesSharedWindow() && u.covered.has(countChunks(source.id.size)-1) {
			if err := e.sendRun(u, source, first+count-1, 1); err != nil {
				return err
			}
		}
	}
}

// probeBaseDelay lets u measure the delay of the empty path. The bottleneck is
// usually this device's uplink, so all uploads pause until their queue has
// drained, and u resumes first. Otherwise each new upload would add its queue to
// those of the earlier ones. The link stays busy during the pause.
func (e *Exchange) probeBaseDelay(u *upload) {
	u.baseDelayExpiresAt = e.now + baseDelayLifetime
	u.controller.resetBaseDelay()
	if getSizeClass(u.ref) == 0 {
		return
	}
	var drainTime time.Duration
	for _, other := range e.uploadQueue {
		if len(other.inFlight) > 0 {
			drainTime = max(drainTime, min(e.sharedWindow.getQueueDelay(other), maxDrainTime))
		}
	}
	if drainTime < minQueueDelay {
		return
	}
	for _, other := range e.uploadQueue {
		if len(other.inFlight) > 0 && getSizeClass(other.ref) == 1 {
			other.nextSendTime = e.now + drainTime + 2*minQueueDelay
		}
	}
	u.nextSendTime = e.now + drainTime + minQueueDelay
}

// sendRun sends count consecutive chunks, starting at index first.
func (e *Exchange) sendRun(u *upload, source *stream, first, count int) error {
	offset := first * chunkSize
	size := min(count*chunkSize, int(source.id.size)-offset)
	e.readBuffer = slices.Grow(e.readBuffer[:0], size)[:size]
	if _, err := source.file.ReadAt(e.readBuffer, int64(offset)); err != nil {
		return err
	}
	e.sentBytes.Add(uint64(size))
	if len(u.inFlight) == 0 {
		u.timerStart = e.now
	}
	message := chunk{id: u.key.id, stream: source.id, sentAt: makeTimestamp(e.now), index: first}
	for message.data = range slices.Chunk(e.readBuffer, chunkSize) {
		u.chunksSinceAckNow++
		message.shouldAckNow = u.chunksSinceAckNow >= max(2, u.controller.getWindow()/acksPerWindow)
		if message.shouldAckNow {
			u.chunksSinceAckNow = 0
		}
		e.send(u.peer, message.appendTo(e.sendBuffer))
		u.covered.add(message.index)
		u.inFlight = append(u.inFlight, sentChunk{index: message.index, sentAt: e.now})
		message.index++
	}
	return nil
}
