package node

import (
	"sync/atomic"
	"time"
)

const (
	// minSuspendTime is far above the drift between the two clocks from one batch to the next.
	minSuspendTime = 50 * time.Millisecond
	// maxSuspendTime exceeds the age up to which the register trusts an early barrier. It
	// bounds the effect of a wall clock that is set forward to that of a short pause.
	maxSuspendTime = 1100 * time.Millisecond
)

// suspendClock measures the time for which the machine was suspended. Go's monotonic clock stops
// meanwhile on Linux and macOS, so a barrier from before a partition would look fresh after waking.
type suspendClock struct {
	// wallLeads are those of the wall clock over the monotonic one at the last two updates. time.Now
	// reads the wall clock first, so one of them is too low if the thread was preempted in between.
	wallLeads [2]time.Duration
	total     atomic.Int64
}

// update takes the time since the start on both clocks, and reports whether the total has grown.
func (c *suspendClock) update(wallTime, monotonicTime time.Duration) bool {
	lead := wallTime - monotonicTime
	gap := lead - max(c.wallLeads[0], c.wallLeads[1])
	c.wallLeads = [2]time.Duration{c.wallLeads[1], lead}
	if gap < minSuspendTime {
		return false
	}
	c.total.Add(int64(min(gap, maxSuspendTime)))
	return true
}

func (d *driver) getTime() time.Duration {
	return time.Since(d.node.startTime) + time.Duration(d.suspended.total.Load())
}

// accountForSuspend runs at the start of a batch.
func (d *driver) accountForSuspend() {
	now, start := time.Now(), d.node.startTime
	if d.suspended.update(now.Round(0).Sub(start), now.Sub(start)) {
		d.timerDeadline = 0 // makes the batch set the timer again
	}
}
