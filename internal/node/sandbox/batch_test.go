package sandbox

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

type batchResult struct {
	index  int
	result Result
	err    error
}

func startBatch(ctx context.Context, pool *Pool, requests ...Request) <-chan batchResult {
	results := make(chan batchResult, len(requests))
	go pool.RunBatch(ctx, requests, func(index int, result Result, err error) { results <- batchResult{index, result, err} })
	return results
}

// runBatch returns the results in the order of requests.
func runBatch(t *testing.T, pool *Pool, requests ...Request) []batchResult {
	results, ordered := startBatch(t.Context(), pool, requests...), make([]batchResult, len(requests))
	for range requests {
		next := <-results
		ordered[next.index] = next
	}
	return ordered
}

func makeCopyRequest(t *testing.T, data []byte) Request {
	request := makeBehaviorRequest(t, behaviorCopy, 1)
	request.Input = append(request.Input, data...)
	return request
}

func TestBatchLargerThanThePipesKeepsItsJobsApart(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	var requests []Request
	var expectedOutputs [][]byte
	for index := range 16 {
		expectedOutputs = append(expectedOutputs, bytes.Repeat([]byte{byte(index)}, model.MaxInlineSize-100*index))
		requests = append(requests, makeCopyRequest(t, expectedOutputs[index]))
	}
	startedCount := 0
	for index, actual := range runBatch(t, pool, requests...) {
		if errors.Is(actual.err, ErrDeferred) { // a slow machine can exceed maxBatchCPUTime
			continue
		}
		requireNoError(t, actual.err)
		startedCount++
		if !bytes.Equal(actual.result.Output, expectedOutputs[index]) {
			t.Errorf("request %d has another output than its input", index)
		}
	}
	if executions := pool.GetStats().Executions; startedCount < 2 || executions != uint64(startedCount) {
		t.Errorf("%d results from %d executions; expected equal counts of at least 2", startedCount, executions)
	}
}

func TestBatchEndsAtALargeOutput(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{OutputDirectory: t.TempDir()})
	data := makeRandomBytes(model.MaxInlineSize + 1)
	results := runBatch(t, pool, makeCopyRequest(t, data), makeCopyRequest(t, make([]byte, len(data))))
	output, err := os.ReadFile(results[0].result.OutputPath)
	requireNoError(t, err)
	if !bytes.Equal(output, data) || !errors.Is(results[1].err, ErrDeferred) {
		t.Errorf("first output is intact: %v; second error is %v; expected true and ErrDeferred", bytes.Equal(output, data), results[1].err)
	}
}

func TestTimeLimitInABatchHitsOnlyItsJob(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	pool.runBudget.cpuTime = 100 * time.Millisecond
	short := makeBehaviorRequest(t, behaviorExit, 7)
	results := runBatch(t, pool, short, makeBehaviorRequest(t, behaviorLoop, 0), short)
	if results[0].result.ExitCode != 7 || results[1].result.Limit != model.LimitTime || !errors.Is(results[2].err, ErrDeferred) {
		t.Errorf("results are %+v; expected exit code 7, the time limit and ErrDeferred", results)
	}
}

func TestSlowJobReleasesTheRestOfItsBatchWhileItRuns(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	pool.runBudget.cpuTime = time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	results := startBatch(ctx, pool, makeBehaviorRequest(t, behaviorLoop, 0), makeBehaviorRequest(t, behaviorExit, 0))
	first := <-results
	cancel()
	if second := <-results; first.index != 1 || !errors.Is(first.err, ErrDeferred) || !errors.Is(second.err, context.Canceled) {
		t.Errorf("results are %+v, then %+v; expected ErrDeferred for index 1, then the cancellation", first, second)
	}
}
