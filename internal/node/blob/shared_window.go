package blob

import "time"

// Large background uploads send in parallel, because the bottleneck may be a receiver or the round trip. If it is this
// device's uplink, equal shares would keep them all unfinished, and the loss of this device would waste them all.
// So they also share one window, which they take in the order of the queue. Its controller sees the lowest queueing
// delay of them all, which is that of the links that they share. Each upload's own controller sees only the rest of its
// delay. journal/outputs-copied-in-any-order.md compares the alternatives.

const (
	// Each upload may have one chunk in flight, and one more per probeWindowDivisor of the shared window, up to minFlightSize.
	// Those measure the shared links while the first upload has a queue of its own.
	probeWindowDivisor = 128
	// ownQueueFactor lets an upload's own controller tolerate the error of the difference of two delays.
	ownQueueFactor = 2
	// Once the shared links have shown a queue, another upload's base delay may hide ownDelayTolerance of it. Taking that for an
	// upload's own would end its startup with a small window, and let the later uploads overtake it.
	ownDelayTolerance = startupQueueDelay
	// Chunks that leave within the round trip divided by simultaneityDivisor meet the same shared queue.
	simultaneityDivisor = 8
	delayHistoryLength  = 256
)

// sharedWindow limits all large background uploads together.
type sharedWindow struct {
	controller delayController
	// uploadCount uploads were sending in the latest pass of serviceUploads.
	uploadCount int
	// samples is a ring of the latest of sampleCount samples.
	samples     [delayHistoryLength]delaySample
	sampleCount uint
}

// delaySample is the queueing delay of a chunk of one upload.
type delaySample struct {
	key                uploadKey
	sentAt, queueDelay time.Duration
}

func (u *upload) usesSharedWindow() bool { return u.isBackground && getSizeClass(u.ref) == 1 }

// handleFeedback passes feedback for u to its own controller and to the shared one.
func (w *sharedWindow) handleFeedback(u *upload, f feedback) {
	own := &u.controller
	own.baseDelay.addSample(f.minDelay)
	u.latestQueueDelay = own.getQueueDelay(f.minDelay)
	u.ownQueueDelay = w.estimateOwnDelay(u, f.sentAt)
	w.samples[w.sampleCount%delayHistoryLength] = delaySample{u.key, f.sentAt, u.latestQueueDelay}
	w.sampleCount++

	ownFeedback, ownDelay := f, u.ownQueueDelay
	if w.uploadCount > 1 && w.controller.hasLeftStartup {
		ownDelay = max(0, ownDelay-ownDelayTolerance)
	}
	ownFeedback.minDelay, ownFeedback.queueShare = own.baseDelay.value+makeTimestamp(ownDelay), ownQueueFactor*f.queueShare
	// A window that earlier uploads keep from filling is untested. It must not grow, and has caused no queue that could end its startup.
	if len(u.inFlight)+f.ackedCount < int(own.window/2) {
		own.isWindowLimited = false
		if !own.hasLeftStartup {
			ownFeedback.minDelay = own.baseDelay.value
		}
	}
	own.handleFeedback(ownFeedback)

	f.minDelay, f.queueShare = makeTimestamp(u.latestQueueDelay), min(1, f.queueShare*float64(max(1, w.uploadCount)))
	w.controller.baseDelay = minimumFilter{isSet: true} // The delays are relative to each upload's own base.
	w.controller.handleFeedback(f)
	if w.controller.hasLeftStartup {
		own.window = min(own.window, w.controller.window) // Only the pacing of own enforces a window below minFlightSize.
	}
}

// estimateOwnDelay returns the part of u.latestQueueDelay, of a chunk that left at sentAt, which simultaneous or slightly
// later chunks of other uploads have not had. Earlier chunks prove nothing, because the shared queue may have grown since.
func (w *sharedWindow) estimateOwnDelay(u *upload, sentAt time.Duration) time.Duration {
	if w.uploadCount <= 1 {
		return u.latestQueueDelay
	}
	roundTrip := u.controller.roundTrip.minimum
	simultaneousDelay, laterDelay := noDeadline, time.Duration(-1)
	for _, sample := range w.samples[:min(w.sampleCount, delayHistoryLength)] {
		switch offset := sample.sentAt - sentAt; {
		case sample.key == u.key:
		case offset.Abs() <= roundTrip/simultaneityDivisor:
			simultaneousDelay = min(simultaneousDelay, sample.queueDelay)
		case offset > 0 && offset < roundTrip:
			laterDelay = max(laterDelay, sample.queueDelay)
		}
	}
	switch {
	case simultaneousDelay != noDeadline:
		return max(0, u.latestQueueDelay-simultaneousDelay)
	case laterDelay >= 0:
		return max(0, u.latestQueueDelay-laterDelay)
	}
	return min(u.ownQueueDelay, u.latestQueueDelay)
}

// getQueueDelay returns how long the chunks of u wait at the bottleneck.
func (w *sharedWindow) getQueueDelay(u *upload) time.Duration {
	if !u.usesSharedWindow() || w.uploadCount <= 1 {
		return u.controller.queueDelay
	}
	return max(u.controller.queueDelay+w.controller.queueDelay, u.latestQueueDelay)
}

// windowAllocation divides the shared window in one pass over the uploads.
type windowAllocation struct {
	controller *delayController
	// unclaimed is what the earlier uploads do not need, and unused what is not in flight.
	unclaimed, unused int
}

// startAllocation begins a pass over queue. Once no upload has begun, the next one starts with a new window.
func (w *sharedWindow) startAllocation(queue []*upload) windowAllocation {
	inFlightCount, isInUse, hasForeground := 0, false, false
	for _, u := range queue {
		if u.usesSharedWindow() && u.source != nil {
			inFlightCount, isInUse = inFlightCount+len(u.inFlight), true
		}
		hasForeground = hasForeground || !u.isBackground && getSizeClass(u.ref) == 1 && u.source != nil
	}
	if !isInUse {
		w.controller = delayController{window: 2 * minFlightSize}
	}
	allocation := windowAllocation{controller: &w.controller, unclaimed: w.controller.getWindow(), unused: w.controller.getWindow() - inFlightCount}
	if hasForeground {
		allocation.unclaimed /= 2 // Behind the queue of the whole window, a foreground upload would grow slowly.
	}
	return allocation
}

// getLimit returns the chunks that u may have in flight.
func (a *windowAllocation) getLimit(u *upload) int {
	probeCount := min(minFlightSize, 1+a.controller.getWindow()/probeWindowDivisor)
	return max(probeCount, min(a.unclaimed, len(u.inFlight)+a.unused))
}

// recordUpload follows the sending of u, which had previousCount chunks in flight.
func (a *windowAllocation) recordUpload(u *upload, previousCount int) {
	demand := len(u.inFlight)
	a.unused -= demand - previousCount
	if u.source != nil && u.source.stream != nil && u.timeoutCount == 0 {
		demand = max(demand, min(u.controller.getWindow(), demand+u.source.stream.present.countNotIn(&u.covered)))
	}
	a.unclaimed -= demand
	a.controller.isWindowLimited = a.controller.isWindowLimited || a.unused < a.controller.getWindow()/2
}
