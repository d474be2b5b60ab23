package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"testing"
	"time"

	"cepheid.example/ceres/internal/programs"
)

// measureCPU reports the CPU time per job of this process and of the executors
// of pool, from now until the returned function is called.
func measureCPU(b *testing.B, pool *Pool) (report func()) {
	b.Helper()
	readExecutorClocks := func() (total time.Duration) {
		for _, process := range listExecutors(pool) {
			cpuTime, err := readCPUClock(process.Pid)
			requireNoError(b, err)
			total += cpuTime
		}
		return total
	}
	parentStart, executorStart := readOwnCPUClock(), readExecutorClocks()
	return func() {
		b.ReportMetric(float64((readOwnCPUClock()-parentStart).Microseconds())/float64(b.N), "parent-cpu-µs/op")
		b.ReportMetric(float64((readExecutorClocks()-executorStart).Microseconds())/float64(b.N), "executor-cpu-µs/op")
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", listExecutors(pool)[0].Pid))
		if match := regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status); match != nil {
			kibibytes, _ := strconv.ParseFloat(string(match[1]), 64)
			b.ReportMetric(kibibytes/1024, "executor-private-MiB")
		}
	}
}

func makeChecksumJob(b *testing.B, pool *Pool) (runJob func()) {
	b.Helper()
	request := makeRequest(b, loadModule(b, "checksum"), makeRandomBytes(1024))
	expected := programs.ComputeChecksumOutput(request.Input)
	runJob = func() {
		if result, err := pool.Run(b.Context(), request); err != nil || !bytes.Equal(result.Output, expected) {
			b.Errorf("output is %q, %v; expected %q", result.Output, err, expected)
		}
	}
	runJob()
	return runJob
}

// BenchmarkBackToBack is one worker of a saturated node.
func BenchmarkBackToBack(b *testing.B) {
	pool := newTestPool(b, Config{})
	runJob := makeChecksumJob(b, pool)
	defer measureCPU(b, pool)()
	b.ReportAllocs()
	for b.Loop() {
		runJob()
	}
}

// BenchmarkSparse is a node of a large mesh, whose executor sleeps between jobs.
// Its CPU figures count; its wall time does not.
func BenchmarkSparse(b *testing.B) {
	pool := newTestPool(b, Config{})
	runJob := makeChecksumJob(b, pool)
	defer measureCPU(b, pool)()
	for b.Loop() {
		time.Sleep(30 * time.Millisecond)
		runJob()
	}
}

func BenchmarkParallel(b *testing.B) {
	pool := newTestPool(b, Config{Workers: runtime.GOMAXPROCS(0)})
	runJob := makeChecksumJob(b, pool)
	defer measureCPU(b, pool)()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			runJob()
		}
	})
}

// BenchmarkColdStart is the first job of a new executor, with a warm cache.
func BenchmarkColdStart(b *testing.B) {
	for _, name := range []string{"checksum", "tally"} {
		b.Run(name, func(b *testing.B) {
			pool := newTestPool(b, Config{})
			request := makeRequest(b, loadModule(b, name), nil)
			runRequest(b, pool, request)
			for b.Loop() {
				pool.stopExecutor(pool.takeIdleExecutor(request.Program, runReservation))
				runRequest(b, pool, request)
			}
		})
	}
}

func BenchmarkGoGuest(b *testing.B) {
	pool := newTestPool(b, Config{})
	sample, err := programs.LoadSample("tally")
	requireNoError(b, err)
	request := makeRequest(b, loadModule(b, "tally"), sample)
	runRequest(b, pool, request)
	defer measureCPU(b, pool)()
	for b.Loop() {
		if result := runRequest(b, pool, request); result.ExitCode != 0 {
			b.Fatalf("exit code is %d: %s", result.ExitCode, result.Stderr)
		}
	}
}

// BenchmarkLoad is the part of BenchmarkColdStart that reads the cache.
func BenchmarkLoad(b *testing.B) {
	request, cache := makeRequest(b, loadModule(b, "tally"), nil), diskCache{b.TempDir()}
	requireNoError(b, compileProgram(cache, request.Program, request.ProgramPath))
	for b.Loop() {
		program, err := loadProgram(cache, request.Program)
		requireNoError(b, err)
		requireNoError(b, program.close())
	}
	b.ReportMetric(float64(measureEntry(cache.getEntryPath(request.Program.Digest)))/1e6, "entry-MB")
}
