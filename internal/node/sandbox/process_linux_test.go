package sandbox

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

func hasExited(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || bytes.Contains(status, []byte("State:\tZ")) && bytes.Contains(status, []byte("Threads:\t1\n"))
}

// waitUntilComputing returns once process pid has used another 20 ms of CPU time.
func waitUntilComputing(t *testing.T, pid int) {
	t.Helper()
	startTime, err := readCPUClock(pid)
	requireNoError(t, err)
	waitUntil(t, "the executor computes", func() bool {
		now, err := readCPUClock(pid)
		requireNoError(t, err)
		return now > startTime+20*time.Millisecond
	})
}

func TestSignalledExecutorGivesAnError(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGQUIT} {
		waitForResult := startJob(t.Context(), t, pool, makeBehaviorRequest(t, behaviorLoop, 0))
		executor := listExecutors(pool)[0]
		waitUntilComputing(t, executor.Pid)
		requireNoError(t, executor.Signal(signal))
		if result, err := waitForResult(); err == nil || errors.Is(err, ErrStalled) != (signal == syscall.SIGSTOP) {
			t.Errorf("%v gave %+v, %v", signal, result, err)
		}
		if !hasExited(executor.Pid) {
			t.Errorf("executor is alive after %v", signal)
		}
	}
}

func TestExecutorFrozenWhileIdleStalls(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	module := loadModule(t, "checksum")
	requireChecksum(t, pool, module)
	requireNoError(t, listExecutors(pool)[0].Signal(syscall.SIGSTOP))
	// The input exceeds the capacity of the pipe, so the write blocks.
	if _, err := pool.Run(t.Context(), makeRequest(t, module, make([]byte, 4<<20))); !errors.Is(err, ErrStalled) {
		t.Errorf("error is %v; expected ErrStalled", err)
	}
	requireChecksum(t, pool, module)
}

func TestExecutorKilledWhileIdleIsReplaced(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	requireChecksum(t, pool, loadModule(t, "checksum"))
	executor := listExecutors(pool)[0]
	requireNoError(t, executor.Kill())
	waitUntil(t, "the executor exits", func() bool { return hasExited(executor.Pid) })
	requireChecksum(t, pool, loadModule(t, "checksum"))
	if count := pool.GetStats().Executions; count != 2 {
		t.Errorf("%d executions; expected 2", count)
	}
}

// runInFullExecutor runs request as if earlier jobs had used up the executor's memory.
func runInFullExecutor(t *testing.T, pool *Pool, request Request) Result {
	t.Helper()
	requireNoError(t, unix.Prlimit(listExecutors(pool)[0].Pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
	result, err := pool.Run(t.Context(), request)
	// With cgo, the stack of a new thread may be what exceeds the limit. That cannot be told
	// from a limit on processes, so it is an error of the device, and the node runs the job again.
	if errors.Is(err, errExited) && strings.Contains(err.Error(), "pthread_create failed") {
		result, err = pool.Run(t.Context(), request)
	}
	requireNoError(t, err)
	return result
}

func TestOutOfMemoryInAUsedExecutorIsRetried(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	runRequest(t, pool, makeBehaviorRequest(t, behaviorExit, 0))
	if isRaceDetectorEnabled {
		t.Skip("the race detector's allocator fails with its own message")
	}
	result := runInFullExecutor(t, pool, makeBehaviorRequest(t, behaviorRecurse, 0))
	if stats := pool.GetStats(); result.ExitCode != ExitCodeTrap || stats.Executions != 3 {
		t.Errorf("limit %q, exit code %d, stats %+v; expected a trap in the third execution", result.Limit, result.ExitCode, stats)
	}
}

func TestLoadingIntoAFullExecutorKeepsTheCacheEntry(t *testing.T) {
	t.Parallel()
	if isRaceDetectorEnabled {
		t.Skip("the race detector's allocator fails with its own message")
	}
	pool := newTestPool(t, Config{})
	// A deep recursion leaves enough free Go heap, so only mapping the machine code can fail.
	runRequest(t, pool, makeBehaviorRequest(t, behaviorRecurse, 0))
	input := []byte("water")
	result := runInFullExecutor(t, pool, makeRequest(t, loadModule(t, "checksum"), input))
	if expected := programs.ComputeChecksumOutput(input); string(result.Output) != string(expected) {
		t.Errorf("output is %q; expected %q", result.Output, expected)
	}
	if count := pool.GetStats().Compilations; count != 2 {
		t.Errorf("%d compilations; expected one for each program", count)
	}
}

func TestOutOfMemoryInANewExecutorIsAMemoryLimit(t *testing.T) {
	t.Parallel()
	if isRaceDetectorEnabled {
		t.Skip("executors have no memory cap under the race detector")
	}
	pool := newTestPool(t, Config{})
	pool.executorConfig.memoryCap = 32 << 20 // less than the deepest call stack
	result := runRequest(t, pool, makeBehaviorRequest(t, behaviorRecurse, 0))
	if result.Limit != model.LimitMemory {
		t.Errorf("limit %q, exit code %d, stderr %.200q; expected the memory limit", result.Limit, result.ExitCode, result.Stderr)
	}
}

const parentVariable = "CERES_SANDBOX_TEST_PARENT"

// TestParentProcess is the node of the tests below. It prints its executor's
// PID and then the result of a job that needs half of its time limit at most.
func TestParentProcess(t *testing.T) {
	directory := os.Getenv(parentVariable)
	if directory == "" {
		t.Skip("runs only as a subprocess")
	}
	pool := newTestPool(t, Config{CacheDirectory: directory})
	speed, err := pool.MeasureSpeed(t.Context())
	requireNoError(t, err)
	iterationCount := uint64(speed) * uint64(time.Second/time.Microsecond)
	waitForResult := startJob(t.Context(), t, pool, makeRequest(t, loadModule(t, "spin"), programs.BuildSpinInput(iterationCount, 1)))
	fmt.Println(listExecutors(pool)[0].Pid)
	result, err := waitForResult()
	fmt.Printf("limit=%q error=%v correct=%t\n", result.Limit, err, bytes.Equal(result.Output, programs.ComputeSpinOutput(iterationCount, 1)))
}

// startParent returns a process group leader whose executor is computing.
func startParent(t *testing.T) (parentPID, executorPID int, output *bufio.Reader) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^TestParentProcess$")
	command.Env = []string{parentVariable + "=" + t.TempDir(), "TMPDIR=" + t.TempDir()}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	stdout, err := command.StdoutPipe()
	requireNoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	output = bufio.NewReader(stdout)
	_, err = fmt.Fscanln(output, &executorPID)
	requireNoError(t, err)
	waitUntilComputing(t, executorPID)
	return command.Process.Pid, executorPID, output
}

func TestFreezeLongerThanTheTimeLimitIsHarmless(t *testing.T) {
	t.Parallel()
	parentAlone, _, parentOutput := startParent(t)
	requireNoError(t, syscall.Kill(parentAlone, syscall.SIGSTOP))
	group, _, groupOutput := startParent(t)
	requireNoError(t, syscall.Kill(-group, syscall.SIGSTOP))
	time.Sleep(8 * time.Second)
	requireNoError(t, errors.Join(syscall.Kill(parentAlone, syscall.SIGCONT), syscall.Kill(-group, syscall.SIGCONT)))
	for name, output := range map[string]*bufio.Reader{"parent alone": parentOutput, "both processes": groupOutput} {
		const expected = "limit=\"\" error=<nil> correct=true\n"
		if line, err := output.ReadString('\n'); line != expected {
			t.Errorf("freezing %s gave %q, %v; expected %q", name, line, err, expected)
		}
	}
}

func TestFrozenExecutorDiesWithItsParent(t *testing.T) {
	t.Parallel()
	parentPID, executorPID, _ := startParent(t)
	// A live member with its parent in this session keeps the process group from
	// being orphaned, which would make the kernel send SIGHUP to the executor.
	member := exec.CommandContext(t.Context(), "sleep", "100")
	member.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: parentPID}
	requireNoError(t, member.Start())
	t.Cleanup(func() { _ = member.Wait() })
	requireNoError(t, errors.Join(syscall.Kill(executorPID, syscall.SIGSTOP), syscall.Kill(parentPID, syscall.SIGKILL)))
	waitUntil(t, "the executor exits", func() bool { return hasExited(executorPID) })
}
