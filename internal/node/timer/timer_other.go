//go:build !linux

package timer

import (
	"math"
	"time"
)

type platformTimer struct{ timer *time.Timer }

func (t *platformTimer) open(callback func()) error {
	t.timer = time.AfterFunc(math.MaxInt64, callback)
	t.timer.Stop()
	return nil
}

// set stops the timer if delay is zero.
func (t *platformTimer) set(delay time.Duration) {
	if delay == 0 {
		t.timer.Stop()
	} else {
		t.timer.Reset(delay)
	}
}

func (t *platformTimer) close() error {
	t.timer.Stop()
	return nil
}
