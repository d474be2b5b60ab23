package sandbox

import "testing"

func TestRunUsesThePreloadedExecutor(t *testing.T) {
	t.Parallel()
	pool, module := newTestPool(t, Config{Workers: 2}), loadModule(t, "checksum")
	request := makeRequest(t, module, nil)
	requireNoError(t, pool.Prepare(t.Context(), request.Program, request.ProgramPath))
	initial := pool.GetStats()
	pool.Preload(request.Program)
	pool.waitForPreload(t.Context(), request.Program)
	if stats := pool.GetStats(); stats.Executions != 0 || stats.ExecutorStarts != initial.ExecutorStarts+1 {
		t.Errorf("stats are %+v after Preload; expected one more executor than in %+v, and no execution", stats, initial)
	}
	pool.stopExecutor(pool.takeIdleExecutor(request.Program, runReservation))
	pool.Preload(request.Program)
	requireChecksum(t, pool, module)
	if count := pool.GetStats().ExecutorStarts - initial.ExecutorStarts; count != 2 {
		t.Errorf("%d executors were started; expected 2, one per Preload", count)
	}
}
