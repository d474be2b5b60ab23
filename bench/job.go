package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	jobPrefix     = "job."
	claimPrefix   = "claim."
	outcomePrefix = "outcome."

	// maxRecheckCount is how many committed jobs are committed again after a run.
	maxRecheckCount = 500
)

// createFunction durably stores value under key unless key exists, and returns the stored value.
type createFunction func(ctx context.Context, key string, value []byte) ([]byte, error)

// keyStore is the one operation that an exactly-once job needs from a peer, with retries.
type keyStore struct {
	tryCreate      createFunction
	attemptTimeout time.Duration
}

func (s keyStore) createKey(ctx context.Context, key string, value []byte) ([]byte, error) {
	return retryOperation(ctx, jobTimeout, s.attemptTimeout, func(ctx context.Context) ([]byte, error) {
		return s.tryCreate(ctx, key, value)
	})
}

// jobFunction submits a job and returns its committed outcome.
type jobFunction func(ctx context.Context, id string, input []byte) ([]byte, error)

// runDirectJob is a jobFunction. The job record is also the submitter's claim.
func (s keyStore) runDirectJob(ctx context.Context, id string, input []byte) ([]byte, error) {
	savedInput, err := s.createKey(ctx, jobPrefix+id, input)
	if err != nil {
		return nil, err
	}
	return s.createKey(ctx, outcomePrefix+id, executeJob(savedInput))
}

// executeJob returns the SHA-256 of input followed by a random execution ID, which makes the
// outcomes of two executions differ.
func executeJob(input []byte) []byte {
	digest := sha256.Sum256(input)
	return append(digest[:], rand.Text()...)
}

func isCorrectOutcome(input, outcome []byte) bool {
	digest := sha256.Sum256(input)
	return bytes.HasPrefix(outcome, digest[:])
}

// countChangedOutcomes tries to commit another outcome for evenly spaced committed samples, and
// counts those for which store does not return the first one.
func countChangedOutcomes(ctx context.Context, store keyStore, samples []sample) (int, error) {
	var changedCount atomic.Int64
	var group errgroup.Group
	for index := 0; index < len(samples); index += 1 + len(samples)/maxRecheckCount {
		if committed := samples[index]; !committed.isMissed {
			group.Go(func() error {
				stored, err := store.createKey(ctx, outcomePrefix+committed.id, executeJob(nil))
				if err != nil {
					return fmt.Errorf("commit job %q again: %w", committed.id, err)
				}
				if !bytes.Equal(stored, committed.outcome) {
					changedCount.Add(1)
				}
				return nil
			})
		}
	}
	err := group.Wait()
	return int(changedCount.Load()), err
}
