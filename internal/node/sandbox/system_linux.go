package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/node/android"
)

// minSpeedRunTime is long against the cost of instantiating a guest.
const minSpeedRunTime = time.Millisecond

// makeExecutorCommand runs this very binary, even if an upgrade has replaced its file.
func makeExecutorCommand(arguments []string) (*exec.Cmd, error) {
	linkerArguments, _ := android.SplitArguments()
	arguments = slices.Insert(arguments, 1, linkerArguments...)
	return &exec.Cmd{Path: "/proc/self/exe", Args: arguments, SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}}, nil
}

// startProcess starts an executor. A single-threaded one inherits a large timer
// slack. It has no timer that matters, and the Go runtime's monitor thread
// otherwise wakes every 20 µs around each job; see journal/sandbox-overhead.md.
func startProcess(command *exec.Cmd, threadCount int) error {
	const timerSlack = 20 * time.Millisecond
	if threadCount == 1 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil {
			defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 is the thread's default
		}
	}
	return command.Start()
}

// limitProcess lets the calling executor map another memoryCap bytes.
func limitProcess(memoryCap int) error {
	// Both are advisory: the name in ps, and being the OOM killer's first choice.
	_ = os.WriteFile("/proc/self/comm", []byte("ceres-executor"), 0)
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	if isRaceDetectorEnabled {
		return nil // its shadow memory is far above the cap
	}
	// If the device cannot map this much, a later allocation failure would not
	// prove that the job exceeded the cap.
	if err := probeMemory(memoryCap); err != nil {
		return err
	}
	// The mappings at start-up depend on the binary, and are mostly untouched.
	_, dataSize, err := readMemorySizes("self")
	if err != nil {
		return err
	}
	limit := uint64(dataSize) + uint64(memoryCap)
	return unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit})
}

// readMemorySizes returns the anonymous resident size of a process, which is an entry of /proc, and the size that RLIMIT_DATA limits.
func readMemorySizes(process string) (privateSize, dataSize int64, err error) {
	path := "/proc/" + process + "/statm"
	statm, err := os.ReadFile(path)
	if err != nil {
		return 0, 0, err
	}
	var unused, residentPageCount, sharedPageCount, dataPageCount int64
	_, err = fmt.Sscan(string(statm), &unused, &residentPageCount, &sharedPageCount, &unused, &unused, &dataPageCount)
	if err != nil {
		return 0, 0, fmt.Errorf("parse %s: %w", path, err)
	}
	pageSize := int64(os.Getpagesize())
	return (residentPageCount - sharedPageCount) * pageSize, dataPageCount * pageSize, nil
}

// readPrivateMemory returns 0 if process pid has exited.
func readPrivateMemory(pid int) int64 {
	size, _, _ := readMemorySizes(strconv.Itoa(pid))
	return size
}

// lowerPriority gives the calling process about a tenth of a core that the node or a guest needs too.
// Niceness belongs to a thread, and new threads inherit it. A failure affects only speed.
func lowerPriority() {
	const niceness = 10
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, niceness)
		}
	}
}

// probeMemory returns an error unless the caller can map another size bytes.
func probeMemory(size int) error {
	probe, err := reserveMemory(size)
	if err != nil {
		return err
	}
	return unix.Munmap(probe)
}

// exceedsMemoryCap is false because the kernel enforces the cap.
func exceedsMemoryCap(_, _ int) bool { return false }

// readCPUClock returns the CPU time of all threads of process pid; 0 is the caller.
func readCPUClock(pid int) (time.Duration, error) {
	// The kernel's encoding of a process clock, as in clock_getcpuclockid(3).
	const cpuClockSched = 2
	var now unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|cpuClockSched, &now)
	return time.Duration(now.Nano()), err
}

func readOwnCPUClock() time.Duration {
	now, _ := readCPUClock(0) // cannot fail for the caller
	return now
}

// reserveMemory returns zeroed memory outside the Go heap, so that it neither
// delays garbage collection nor is resident before it is touched.
func reserveMemory(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
}

// discardMemory zeroes whole pages of reserved memory and returns them to the kernel.
func discardMemory(pages []byte) {
	if unix.Madvise(pages, unix.MADV_DONTNEED) != nil {
		clear(pages)
	}
}
