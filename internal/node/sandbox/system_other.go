//go:build !linux

package sandbox

import (
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

const (
	parentPollInterval = 2 * time.Second
	// minSpeedRunTime is long against a tick of the CPU clock, which is 15.6 ms on Windows.
	minSpeedRunTime = 100 * time.Millisecond
)

func makeExecutorCommand(arguments []string) (*exec.Cmd, error) {
	path, err := os.Executable()
	return &exec.Cmd{Path: path, Args: arguments}, err
}

func startProcess(command *exec.Cmd, _ int) error { return command.Start() }

// limitProcess makes the calling executor exit after its parent, even while a
// guest occupies a thread. The parent's watchdog enforces the memory cap.
func limitProcess(int) error {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	parent := int32(os.Getppid())
	go func() {
		for range time.Tick(parentPollInterval) {
			if exists, err := process.PidExists(parent); err == nil && !exists {
				os.Exit(1)
			}
		}
	}()
	return nil
}

// probeMemory succeeds because no kernel cap is set.
func probeMemory(int) error { return nil }

// readPrivateMemory returns the resident size, including the shared binary, or 0 if process pid has exited.
func readPrivateMemory(pid int) int64 {
	memory, err := (&process.Process{Pid: int32(pid)}).MemoryInfo()
	if err != nil {
		return 0
	}
	return int64(memory.RSS)
}

func exceedsMemoryCap(pid, memoryCap int) bool {
	return readPrivateMemory(pid) > int64(memoryCap) && !isRaceDetectorEnabled
}

func readCPUClock(pid int) (time.Duration, error) {
	times, err := (&process.Process{Pid: int32(pid)}).Times()
	if err != nil {
		return 0, err
	}
	return time.Duration((times.User + times.System) * float64(time.Second)), nil
}

func readOwnCPUClock() time.Duration {
	now, err := readCPUClock(os.Getpid())
	if err != nil {
		// A wrong reading could become a false time limit.
		os.Stderr.WriteString("read the executor's CPU clock: " + err.Error())
		os.Exit(1)
	}
	return now
}

func reserveMemory(size int) ([]byte, error) { return make([]byte, size), nil }

func discardMemory(pages []byte) { clear(pages) }

func lowerPriority() {}

func restrictAccess(*executorSettings) Confinement { return Confinement{} }
