package blob

import (
	"slices"
	"time"
)

const (
	// partialLifetime exceeds the longest pause between two attempts to restore a blob.
	partialLifetime = 11 * time.Minute
	// maxPartialSize bounds the bytes of the kept streams, and maxPartialCount their open files.
	maxPartialSize  = 2 * MaxSize
	maxPartialCount = 16
	// minPartialPolls is how long a foreground download must have received chunks for them to be kept.
	minPartialPolls = 10
)

// partialStream holds the chunks of a download that has timed out, so that a blob also crosses a link with repeated outages.
type partialStream struct {
	*sharedStream
	missingCount int
	expiresAt    time.Duration
}

// keepPartialStream takes over the target of d, unless the limits are reached.
func (e *Exchange) keepPartialStream(d *download) {
	isCheapToRepeat := !d.priority.isBackground() && !d.isResumed && d.selector.chunkPoll < minPartialPolls
	if d.target == nil || isCheapToRepeat || len(e.partials) == maxPartialCount {
		return
	}
	totalSize := int(d.target.stream.id.size)
	for _, partial := range e.partials {
		totalSize += int(partial.stream.id.size)
	}
	if totalSize <= maxPartialSize {
		e.withdrawStream(d.target)
		e.partials, d.target = append(e.partials, partialStream{d.target, d.missingCount, e.now + partialLifetime}), nil
	}
}

// resumePartialStream gives d the chunks of an earlier download of its blob.
func (e *Exchange) resumePartialStream(d *download) {
	if index := slices.IndexFunc(e.partials, func(partial partialStream) bool { return partial.ref == d.ref }); index >= 0 {
		d.target, d.missingCount = e.partials[index].sharedStream, e.partials[index].missingCount
		d.isResumed = true
		e.streams[d.ref], e.partials = d.target, slices.Delete(e.partials, index, index+1)
	}
}

// expirePartialStreams deletes the streams that expire by now, and returns the next deadline.
func (e *Exchange) expirePartialStreams(now time.Duration) time.Duration {
	for ; len(e.partials) > 0; e.partials = slices.Delete(e.partials, 0, 1) {
		if e.partials[0].expiresAt > now {
			return e.partials[0].expiresAt
		}
		e.releaseStream(e.partials[0].sharedStream)
	}
	return noDeadline
}
