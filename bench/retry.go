package main

import (
	"context"
	"fmt"
	"time"
)

const retryInterval = 50 * time.Millisecond

// retryOperation calls operation, at most once per retryInterval and for at most attemptTimeout each
// time, until it succeeds or timeout elapses.
func retryOperation[T any](ctx context.Context, timeout, attemptTimeout time.Duration, operation func(context.Context) (T, error)) (T, error) {
	deadline := time.Now().Add(timeout)
	for {
		start := time.Now()
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		result, err := operation(attemptContext)
		cancel()
		if err == nil {
			return result, nil
		}
		if sleepUntil(ctx, start.Add(retryInterval)) != nil || time.Now().After(deadline) {
			return result, fmt.Errorf("no success within timeout=%v: %w", timeout, err)
		}
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
