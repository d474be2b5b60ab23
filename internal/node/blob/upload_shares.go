package blob

import "slices"

// Large background uploads send in parallel, because the bottleneck may be a receiver or the round trip. If it is this
// device's uplink, equal shares would keep them all unfinished, and the loss of this device would waste them all. So the
// oldest gets most of the queue, and with it most of a shared link. When it has sent its last chunk, each of the
// others takes over the window of its predecessor, which keeps the link busy. journal/outputs-copied-in-any-order.md has the measurements.

// backgroundShares holds the shares of targetQueuedChunks by the position in Exchange.backgroundSenders.
var backgroundShares = [maxSendingLarge]float64{12.0 / 16, 3.0 / 16, 0.5 / 16, 0.5 / 16}

const (
	// maxWindowJump bounds the factor by which a window grows at once, because the new window is untested on that path.
	maxWindowJump = 4
	// An upload whose queueing delay exceeds its predecessor's by ownQueueDelay has a bottleneck of its own.
	ownQueueDelay = 2 * minQueueDelay
)

// getQueueShare returns the share of targetQueuedChunks that u keeps in the bottleneck's queue.
func (e *Exchange) getQueueShare(u *upload) float64 {
	flowCount := float64(max(1, e.sendingCount))
	position := slices.Index(e.backgroundSenders, u)
	if position < 0 {
		return 1 / flowCount
	}
	total := 0.0
	for _, share := range backgroundShares[:len(e.backgroundSenders)] {
		total += share
	}
	return backgroundShares[position] / total * min(1, float64(len(e.backgroundSenders)+1)/flowCount)
}

// addBackgroundSender gives u, which is about to send its first chunk, the last position.
func (e *Exchange) addBackgroundSender(u *upload) {
	position := len(e.backgroundSenders)
	if position == maxSendingLarge {
		return
	}
	if position > 0 {
		last := e.backgroundSenders[position-1]
		window := last.controller.window
		if !last.controller.hasLeftStartup || last.controller.queueDelay >= minQueueDelay && position < 3 {
			window *= backgroundShares[position] / backgroundShares[position-1]
		}
		u.controller.setWindow(min(window, maxInitialWindow))
	}
	e.backgroundSenders = append(e.backgroundSenders, u)
}

// removeBackgroundSender moves the uploads behind u forward.
func (e *Exchange) removeBackgroundSender(u *upload) {
	position := slices.Index(e.backgroundSenders, u)
	if position < 0 {
		return
	}
	predecessor := u.controller
	e.backgroundSenders = slices.Delete(e.backgroundSenders, position, position+1)
	for _, next := range e.backgroundSenders[position:] {
		own := next.controller
		if own.queueDelay < predecessor.queueDelay+ownQueueDelay && own.window < predecessor.window {
			next.controller.setWindow(min(predecessor.window, maxWindowJump*max(own.window, minFlightSize)))
		}
		predecessor = own
	}
}
