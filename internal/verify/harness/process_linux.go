package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// sharedLoopbackHost is empty because Linux routes all of 127.0.0.0/8 to loopback.
const sharedLoopbackHost = ""

// clockTick is the unit of the CPU times in /proc/PID/stat (USER_HZ is 100).
const clockTick = 10 * time.Millisecond

// makeProcessAttributes keeps the terminal's SIGINT from the node, and has the
// kernel kill it when the spawning thread exits. Go ends a thread only with the
// process, or with a goroutine that is locked to it, and the harness has none.
func makeProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func listChildIDs(processID int) []int {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID))
	var childIDs []int
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread that has exited has no children.
		for field := range strings.FieldsSeq(string(content)) {
			if childID, err := strconv.Atoi(field); err == nil {
				childIDs = append(childIDs, childID)
			}
		}
	}
	return childIDs
}

// listChildren returns pidfd handles, which cannot signal a later process with the same ID.
func listChildren(processID int) []*os.Process {
	var children []*os.Process
	for _, childID := range listChildIDs(processID) {
		if child, err := os.FindProcess(childID); err == nil {
			children = append(children, child)
		}
	}
	return children
}

func setSuspended(processes []*os.Process, isSuspended bool) error {
	signal := syscall.SIGCONT
	if isSuspended {
		signal = syscall.SIGSTOP
	}
	for _, process := range processes {
		if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return err
		}
	}
	return nil
}

func readStat(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// readResources returns the CPU time and memory of a node process and its executors.
func readResources(processID int) (Usage, error) {
	stat, err := readStat(processID)
	if err != nil {
		return Usage{}, err
	}
	usage := Usage{
		NodeCPUTime:     time.Duration(stat.UTime+stat.STime) * clockTick,
		NodeKernelTime:  time.Duration(stat.STime) * clockTick,
		RunQueueTime:    readRunQueueTime(processID),
		ExecutorCPUTime: time.Duration(stat.CUTime+stat.CSTime) * clockTick,
		NodeRSS:         int64(stat.ResidentMemory()),
		MaxNodeRSS:      int64(stat.ResidentMemory()),
		ProcessCount:    1,
	}
	if process, err := procfs.NewProc(processID); err == nil {
		status, _ := process.NewStatus() // A process that has just exited has no peak.
		usage.PeakNodeRSS = int64(status.VmHWM)
	}
	for _, childID := range listChildIDs(processID) {
		if stat, err := readStat(childID); err == nil {
			usage.ExecutorCPUTime += time.Duration(stat.UTime+stat.STime) * clockTick
			usage.ExecutorRSS += int64(stat.ResidentMemory())
		}
	}
	return usage, nil
}

func readRunQueueTime(processID int) (total time.Duration) {
	threads, _ := procfs.AllThreads(processID) // A process that has exited has none.
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			total += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return total
}

// MeasureCoreTimes returns the totals of all cores of the machine since its boot.
func MeasureCoreTimes() CoreTimes {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return CoreTimes{}
	}
	stat, _ := fileSystem.Stat() // The report omits a machine without times.
	total := stat.CPUTotal
	return CoreTimes{User: total.User + total.Nice, Kernel: total.System, Interrupts: total.IRQ + total.SoftIRQ, DiskWait: total.Iowait, Stolen: total.Steal, Idle: total.Idle}
}

// MeasureOwnCPUTime returns the CPU time of the calling process.
func MeasureOwnCPUTime() time.Duration {
	stat, _ := readStat(os.Getpid())
	return time.Duration(stat.UTime+stat.STime) * clockTick
}

// makeNamespaceAttributes starts a process in a new network namespace that it may configure.
func makeNamespaceAttributes() (*syscall.SysProcAttr, error) { //nolint:unparam // Other systems return an error.
	attributes := makeProcessAttributes()
	attributes.Cloneflags = syscall.CLONE_NEWNET
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attributes, nil
}
