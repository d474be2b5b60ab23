package client

import (
	"context"
	"errors"
	"io"
	"time"
)

// stallTimeout ends a request that has neither sent a part of its body nor finished for this long.
// It exceeds longPollDuration, and also idleConnectionTimeout, so the retry gets no connection that was dropped with the stalled one.
const stallTimeout = 2 * time.Minute

// stallTimerKey is the context key of a *stallTimer, which each read of a request's body restarts.
type stallTimerKey struct{}

type stallTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

func (s *stallTimer) restart() { s.timer.Reset(s.timeout) }

// withStallTimeout returns a context that ends with the cause [context.DeadlineExceeded] after timeout without upload progress.
func withStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, stallTimerKey{}, &stallTimer{timer, timeout}), func() {
		timer.Stop()
		cancel(nil)
	}
}

// limitAttempts ends each attempt that stalls, as on a connection that a NAT or firewall has dropped.
// Each stall doubles the timeout, because a proxy's buffer can hide the progress of a slow upload.
func limitAttempts[T any](ctx context.Context, attempt func(context.Context) (T, error)) func() (T, error) {
	timeout := stallTimeout
	return func() (T, error) {
		attemptContext, cancel := withStallTimeout(ctx, timeout)
		defer cancel()
		value, err := attempt(attemptContext)
		if errors.Is(context.Cause(attemptContext), context.DeadlineExceeded) {
			timeout *= 2
		}
		return value, err
	}
}

type timerResettingBody struct {
	io.ReadCloser
	timer *stallTimer
}

func (b timerResettingBody) Read(buffer []byte) (int, error) {
	b.timer.restart()
	return b.ReadCloser.Read(buffer)
}
