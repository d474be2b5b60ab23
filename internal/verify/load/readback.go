package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	// ReadBackTimeout outlasts the commit deadline, so that a late commit is seen pending after it.
	ReadBackTimeout = history.CommitTimeout + 10*time.Second

	readersPerEndpoint = 16
	maxReaderCount     = 1024
	readTimeout        = 5 * time.Second
	// minReadAttemptCount applies to the IDs whose turn comes after the timeout.
	minReadAttemptCount = 3
	// maxFailedReadCount ends a read-back on a mesh that answers nothing.
	maxFailedReadCount = 2 * maxReaderCount
)

// ReadBack is the result of reading recorded jobs again.
type ReadBack struct {
	ReadCount int `json:"read"`
	// UnreadableCount counts the saved jobs for which no read returned the outcome.
	UnreadableCount   int    `json:"unreadable"`
	UnreadableExample string `json:"unreadable_example,omitempty"`
	// RefusedCount counts those of them whose last read got a 429, which says nothing about the job.
	RefusedCount int `json:"refused,omitempty"`
}

// ReadBack reads, through random nodes, every job that was saved and not seen
// committed, and up to maxSampleSize of the others. It retries a saved job until it
// is committed or timeout has elapsed.
func (d *Driver) ReadBack(ctx context.Context, maxSampleSize int, timeout time.Duration) ReadBack {
	statuses := map[string]history.Status{}
	for _, operation := range d.Recorder.ListOperations() {
		statuses[operation.JobID] = max(statuses[operation.JobID], operation.Status)
	}
	var ids, otherIDs []string
	for id, status := range statuses {
		if status == history.StatusSaved {
			ids = append(ids, id)
		} else {
			otherIDs = append(otherIDs, id)
		}
	}
	rand.Shuffle(len(otherIDs), func(i, j int) { otherIDs[i], otherIDs[j] = otherIDs[j], otherIDs[i] })
	ids = append(ids, otherIDs[:min(maxSampleSize, len(otherIDs))]...)

	deadline := d.Recorder.Now() + timeout
	result := ReadBack{ReadCount: len(ids)}
	var mutex sync.Mutex
	var nextIndex, failedCount atomic.Int64
	var readers sync.WaitGroup
	for range min(max(len(d.Endpoints.List()), 1)*readersPerEndpoint, maxReaderCount) {
		readers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(ids)); index = nextIndex.Add(1) - 1 {
				id := ids[index]
				var reply Reply
				isSaved := statuses[id] >= history.StatusSaved
				if failedCount.Load() < maxFailedReadCount {
					reply, isSaved = d.readUntilCommitted(ctx, id, isSaved, deadline)
				}
				if isSaved && reply.Status != history.StatusCommitted {
					failedCount.Add(1)
					mutex.Lock()
					result.UnreadableCount++
					if errors.Is(reply.Err, client.CodeOverloaded) {
						result.RefusedCount++
					}
					if result.UnreadableExample == "" {
						result.UnreadableExample = id + ": " + reply.String()
					}
					mutex.Unlock()
				}
			}
		})
	}
	readers.Wait()
	return result
}

// AwaitOutcome reads the saved job id, through nodes other than avoided, until it is committed.
func (d *Driver) AwaitOutcome(ctx context.Context, id string, avoided *harness.Endpoint) (*client.Outcome, error) {
	var reply Reply
	for deadline := d.Recorder.Now() + ReadBackTimeout; d.Recorder.Now() < deadline; {
		if endpoint := d.PickEndpoint(avoided); endpoint != nil {
			attemptContext, cancel := context.WithTimeout(ctx, 2*readTimeout)
			reply = d.Recorder.Read(attemptContext, endpoint, id, readTimeout)
			cancel()
		}
		if reply.Status == history.StatusCommitted {
			return reply.Job.Outcome, nil
		}
		if err := harness.Sleep(ctx, reconnectDelay); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("job %q is %v after %v; expected committed", id, &reply, ReadBackTimeout)
}

func (r *Reply) String() string {
	if r.Err == nil {
		return r.Status.String()
	}
	return r.Status.String() + ": " + r.Err.Error()
}

// readUntilCommitted returns the last reply, and whether the job is known to be saved.
func (d *Driver) readUntilCommitted(ctx context.Context, id string, isSaved bool, deadline time.Duration) (Reply, bool) {
	var reply Reply
	var endpoint *harness.Endpoint
	for attempt := 1; ; attempt++ {
		endpoint = d.PickEndpoint(endpoint)
		if endpoint != nil {
			attemptContext, cancel := context.WithTimeout(ctx, readTimeout)
			reply = d.Recorder.Read(attemptContext, endpoint, id, 0)
			cancel()
		}
		isSaved = isSaved || reply.Status >= history.StatusSaved
		isExhausted := attempt >= minReadAttemptCount && (!isSaved || d.Recorder.Now() > deadline)
		if reply.Status == history.StatusCommitted || reply.Status == history.StatusNotFound || isExhausted || harness.Sleep(ctx, pollDelay) != nil {
			return reply, isSaved
		}
	}
}
