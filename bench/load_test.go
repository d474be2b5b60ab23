package main

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newMemoryStore(allowsOverwrite bool) keyStore {
	var values sync.Map
	return keyStore{attemptTimeout: jobTimeout, tryCreate: func(_ context.Context, key string, value []byte) ([]byte, error) {
		time.Sleep(5 * time.Millisecond)
		if allowsOverwrite {
			return value, nil
		}
		stored, _ := values.LoadOrStore(key, value)
		return stored.([]byte), nil
	}}
}

func measureJobFunction(t *testing.T, benchmark benchmarkCase, runJob jobFunction) (measurement, []sample) {
	start := time.Now().Add(benchmark.Warmup)
	samples := generateLoad(t.Context(), benchmark, start, runJob)
	return summarizeSamples(samples, start, benchmark.Duration), samples
}

var closedLoop = benchmarkCase{Concurrency: 3, Warmup: time.Second, Duration: 2 * time.Second}

func TestClosedLoopExcludesWarmup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual, _ := measureJobFunction(t, closedLoop, newMemoryStore(false).runDirectJob)
		if expected := (measurement{JobsPerSecond: 300, P50Millis: 10, P99Millis: 10}); actual != expected {
			t.Errorf("measurement = %+v, expected %+v", actual, expected)
		}
	})
}

func TestOpenLoopCountsTimeoutsAsMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual, samples := measureJobFunction(t, benchmarkCase{Rate: 1000, Duration: time.Second},
			func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		if len(samples) < 700 || len(samples) > 1300 {
			t.Errorf("sent %d jobs in 1 s at Rate=1000", len(samples))
		}
		if expected := (measurement{P50Millis: 30000, P99Millis: 30000, Missed: len(samples)}); actual != expected {
			t.Errorf("measurement = %+v, expected %+v", actual, expected)
		}
	})
}

func TestOutcomeOfAnotherInputIsViolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore(false)
		actual, samples := measureJobFunction(t, closedLoop, func(ctx context.Context, id string, input []byte) ([]byte, error) {
			return store.runDirectJob(ctx, id, input[1:])
		})
		if actual.Violations == 0 || actual.Violations != len(samples) {
			t.Errorf("Violations = %d, expected %d", actual.Violations, len(samples))
		}
	})
}

func TestSecondCommitIsDetected(t *testing.T) {
	for _, allowsOverwrite := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := newMemoryStore(allowsOverwrite)
			_, samples := measureJobFunction(t, closedLoop, store.runDirectJob)
			changedCount, err := countChangedOutcomes(t.Context(), store, samples)
			if err != nil || (changedCount > 0) != allowsOverwrite {
				t.Errorf("allowsOverwrite=%v: changedCount=%d, err=%v", allowsOverwrite, changedCount, err)
			}
		})
	}
}
