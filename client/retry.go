package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	initialRetryDelay = 100 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
	// longPollDuration is the wait of each request that Run and WaitForJob send.
	longPollDuration = 30 * time.Second
)

// Retry calls attempt until it succeeds, fails with an error that is not
// [IsRetryable], or ctx ends. It backs off exponentially with jitter and honours
// Retry-After. When ctx ends, it returns the last error that names a cause.
func Retry[T any](ctx context.Context, attempt func() (T, error)) (T, error) {
	var previousErr error
	for delay := initialRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		value, err := attempt()
		if !IsRetryable(err) {
			return value, err
		}
		if previousErr != nil && ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return value, previousErr
		}
		previousErr = err
		pause := delay/2 + rand.N(delay/2)
		if response, isResponse := errors.AsType[*Error](err); isResponse {
			pause += response.RetryAfter
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return value, err
		}
	}
}

// Run submits the job and waits for its outcome, retrying under the same ID
// until ctx ends. It resolves names once, and ignores submission.Wait.
func (c *Client) Run(ctx context.Context, submission Submission) (*Job, error) {
	submission.Wait = longPollDuration
	submission, err := Retry(ctx, func() (Submission, error) { return c.resolveForSubmit(ctx, submission) })
	if err != nil {
		return nil, err
	}
	isSaved := false
	return pollJob(ctx, func() (job *Job, err error) {
		if isSaved {
			job, err = c.GetJob(ctx, submission.ID, longPollDuration)
			isSaved = !errors.Is(err, CodePayloadLost) // Only a resubmission restores the payload.
		} else {
			job, err = c.Submit(ctx, submission)
			isSaved = err == nil
		}
		return job, err
	})
}

// WaitForJob returns the job once it is committed, retrying until ctx ends.
func (c *Client) WaitForJob(ctx context.Context, id string) (*Job, error) {
	return pollJob(ctx, func() (*Job, error) { return c.GetJob(ctx, id, longPollDuration) })
}

func pollJob(ctx context.Context, attempt func() (*Job, error)) (*Job, error) {
	for {
		job, err := Retry(ctx, attempt)
		if err != nil || job.State == StateCommitted {
			return job, err
		}
	}
}
