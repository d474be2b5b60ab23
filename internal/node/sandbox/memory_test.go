package sandbox

import (
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

// newSmallDevicePool returns a pool whose budget leaves executorMemory bytes beside this
// process. Its tests are not parallel, because other tests would change that size.
func newSmallDevicePool(t *testing.T, executorMemory int64) *Pool {
	t.Helper()
	if isRaceDetectorEnabled {
		t.Skip("there is no memory budget under the race detector")
	}
	debug.FreeOSMemory()
	return newTestPool(t, Config{Workers: 4, DeviceMemory: (readPrivateMemory(os.Getpid()) + executorMemory) / 3 * 4})
}

func TestJobsThatExceedTheBudgetTogetherKeepTheirOutcomes(t *testing.T) {
	const executorMemory = 240 << 20 // one overflowing call stack fits, and two do not
	pool := newSmallDevicePool(t, executorMemory)
	request := makeBehaviorRequest(t, behaviorRecurse, 0)
	var jobs sync.WaitGroup
	for range 4 {
		jobs.Go(func() {
			result, err := pool.Run(t.Context(), request)
			if err != nil || result.Limit != model.LimitNone || result.FailureSource != FailureSourceEngine {
				t.Errorf("limit %q, stderr %.100q, error %v; expected a stack overflow", result.Limit, result.Stderr, err)
			}
		})
	}
	jobs.Wait()
	if _, size, _ := pool.sampleExecutors(); size > executorMemory*5/4 {
		t.Errorf("executors hold %d MiB; expected about %d MiB at most", size>>20, executorMemory>>20)
	}
}

func TestMemoryShortageIsNoOutcome(t *testing.T) {
	requests := map[string]Request{
		"run":         makeBehaviorRequest(t, behaviorRecurse, 0),
		"compilation": makeRequest(t, loadModule(t, "tally"), nil),
	}
	pool := newSmallDevicePool(t, 24<<20)
	for name, request := range requests {
		result, err := pool.Run(t.Context(), request)
		if !errors.Is(err, errMemoryShortage) {
			t.Errorf("%s gave limit %q, exit code %d, error %v; expected errMemoryShortage", name, result.Limit, result.ExitCode, err)
		}
	}
	requireChecksum(t, pool, loadModule(t, "checksum"))
}

func TestGrowingNodeEvictsIdleExecutors(t *testing.T) {
	pool := newSmallDevicePool(t, 32<<20)
	pool.config.IdleTimeout *= 1000
	requireChecksum(t, pool, loadModule(t, "checksum"))
	ballast := makeRandomBytes(48 << 20)
	waitUntil(t, "the idle executor is evicted", func() bool { return len(listExecutors(pool)) == 0 })
	runtime.KeepAlive(ballast)
}

func TestBudgetFollowsTheDevice(t *testing.T) {
	for _, test := range []struct {
		deviceMebibytes               int64
		workerCount, expectedRunCount int
	}{{64, 4, 1}, {256, 4, 2}, {512, 16, 5}, {4096, 8, 12}} {
		budget, runCount := newMemoryBudget(test.deviceMebibytes<<20, test.workerCount, func() {}), 0
		for budget.tryReserveMemory(runReservation) {
			runCount++
		}
		if runCount != test.expectedRunCount {
			t.Errorf("%+v: %d runs have a reservation", test, runCount)
		}
	}
}
