// Package timer provides a resettable one-shot timer that costs one thread
// wake-up when it fires in an otherwise idle process.
//
// A runtime timer costs about three: the poller's timeout is rounded to whole
// milliseconds, and the runtime's monitor thread wakes for the same deadline
// (journal/transport-system-calls.md). On Linux this package uses a timerfd.
package timer

import "time"

// Timer calls a function when it expires. It is safe for concurrent use. A call
// that is already due may still happen after Reset, Stop or Close, so the
// function checks its own state.
type Timer struct{ platformTimer }

// New returns a stopped timer. callback runs on a goroutine of the timer.
func New(callback func()) (*Timer, error) {
	t := &Timer{}
	if err := t.open(callback); err != nil {
		return nil, err
	}
	return t, nil
}

// Reset makes the timer expire after delay, replacing any earlier setting.
func (t *Timer) Reset(delay time.Duration) { t.set(max(delay, time.Nanosecond)) }

// Stop cancels the current setting.
func (t *Timer) Stop() { t.set(0) }

// Close releases the timer. It may wait for a running callback, so the callback
// must not call it, and the caller must not hold a lock that the callback takes.
func (t *Timer) Close() error { return t.close() }
