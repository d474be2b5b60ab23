package blob

import (
	"maps"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxSmallQueueDelay is the growth of a receiver's round trip beyond which its window for small blobs shrinks, down to minSmallWindow.
	maxSmallQueueDelay = 250 * time.Millisecond
	minSmallWindow     = 2
	// pathLifetime is how long the measurements of a path outlive its last transfer.
	pathLifetime = 10 * time.Second
)

// receiverPath is what all uploads to one device share. The upload of a small blob ends before it could measure the path itself.
type receiverPath struct {
	roundTrip roundTripEstimator
	// smallWindow bounds smallInFlight, the chunks of small blobs that are neither acknowledged nor declared lost.
	smallWindow   float64
	smallInFlight int
	// hasSmallForeground means that a small upload has foreground priority.
	hasSmallForeground bool
	// isStalled means that a small upload has timed out since the last acknowledgement. It may hold up the others.
	isStalled       bool
	ackedAt, usedAt time.Duration
}

func (e *Exchange) obtainReceiverPath(device model.DeviceID) *receiverPath {
	if path := e.receiverPaths[device]; path == nil || e.now-path.usedAt > pathLifetime {
		maps.DeleteFunc(e.receiverPaths, func(_ model.DeviceID, path *receiverPath) bool { return e.now-path.usedAt > pathLifetime })
		e.receiverPaths[device] = &receiverPath{smallWindow: maxInitialWindow, usedAt: e.now}
	}
	return e.receiverPaths[device]
}

// addSample halves the window per round trip while the path has a long queue, and otherwise doubles it.
func (p *receiverPath) addSample(f feedback) {
	sample := max(f.now-f.sentAt, time.Microsecond)
	p.roundTrip.addSample(sample)
	change := float64(f.ackedCount)
	if sample-p.roundTrip.minimum > maxSmallQueueDelay {
		change /= -2
	}
	p.smallWindow, p.ackedAt = min(max(p.smallWindow+change, minSmallWindow), maxSmallInFlight), f.now
}

// updateReceiverPaths derives the paths' totals from their uploads, and returns the chunks in flight of all small blobs that have not timed out.
func (e *Exchange) updateReceiverPaths() (smallInFlight int) {
	for _, u := range e.uploadQueue {
		u.path.smallInFlight, u.path.hasSmallForeground, u.path.isStalled, u.path.usedAt = 0, false, false, e.now
	}
	for _, u := range e.uploadQueue {
		if path := u.path; getSizeClass(u.ref) == 0 {
			path.smallInFlight += len(u.inFlight)
			path.hasSmallForeground = path.hasSmallForeground || !u.isBackground
			path.isStalled = path.isStalled || u.timeoutCount > 0 && path.ackedAt < u.timerStart
			if u.timeoutCount <= 1 {
				smallInFlight += len(u.inFlight)
			}
		}
	}
	return smallInFlight
}

// getSmallLimit returns the number of chunks that u may have in flight, given smallInFlight of all receivers.
func (u *upload) getSmallLimit(smallInFlight int) int {
	window := int(u.path.smallWindow)
	if !u.isBackground {
		window = max(window, minFlightSize)
	} else if u.path.hasSmallForeground {
		window = max(1, window/backgroundSlotDivisor)
	}
	return len(u.inFlight) + min(window-u.path.smallInFlight, maxSmallInFlight-smallInFlight)
}

// getChunkInterval gives a small foreground blob at least minFlightSize chunks per round trip. Its controller alone would
// yield to the acknowledgements that this device sends as a receiver, and smallWindow still bounds the queue.
func (u *upload) getChunkInterval() time.Duration {
	interval := u.controller.getChunkInterval()
	if getSizeClass(u.ref) == 0 && !u.isBackground {
		return min(interval, u.path.roundTrip.smoothed/minFlightSize)
	}
	return interval
}
