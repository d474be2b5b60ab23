package transport

import (
	"time"

	"cepheid.example/ceres/internal/node/timer"
)

// clock is monotonic. Its origin lies an hour before its creation, so that a
// zero timestamp is older than every timeout.
type clock struct{ origin time.Time }

func newClock() clock { return clock{origin: time.Now().Add(-time.Hour)} }

func (c clock) now() time.Duration { return time.Since(c.origin) }

// deadlineTimer expires at the earliest deadline scheduled since the last
// expiration or stop. The owner's mutex guards it.
type deadlineTimer struct {
	*timer.Timer
	deadline time.Duration // the callback sets it to zero, which means stopped
}

func (d *deadlineTimer) schedule(now, deadline time.Duration) {
	if d.deadline == 0 || deadline < d.deadline {
		d.deadline = deadline
		d.Reset(deadline - now)
	}
}

func (d *deadlineTimer) stop() {
	if d.deadline != 0 {
		d.deadline = 0
		d.Stop()
	}
}
