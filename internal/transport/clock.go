package transport

import "time"

// clock is monotonic. Its origin lies an hour before its creation, so that a
// zero timestamp is older than every timeout.
type clock struct{ origin time.Time }

func newClock() clock { return clock{origin: time.Now().Add(-time.Hour)} }

func (c clock) now() time.Duration { return time.Since(c.origin) }

// deadlineTimer runs callback at the earliest deadline scheduled since the last
// stop. The callback calls stop first. The owner's mutex guards it.
type deadlineTimer struct {
	callback func()
	timer    *time.Timer
	deadline time.Duration // zero while stopped
}

func (d *deadlineTimer) schedule(now, deadline time.Duration) {
	if d.deadline != 0 && d.deadline <= deadline {
		return
	}
	d.deadline = deadline
	if d.timer == nil {
		d.timer = time.AfterFunc(deadline-now, d.callback)
	} else {
		d.timer.Reset(deadline - now)
	}
}

func (d *deadlineTimer) stop() {
	if d.deadline != 0 {
		d.deadline = 0
		d.timer.Stop()
	}
}
