package cli

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a thread's sleep. It does not apply to the protocol's timerfd.
const timerSlack = time.Millisecond

// raiseTimerSlack slows the runtime's monitor thread, which each blocking system
// call wakes and which then polls every 20 µs. It suits a single thread only:
// with several, work stealing sleeps too.
func raiseTimerSlack() {
	// It fails in a binary with cgo, and the node then uses a little more CPU time.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// releaseExecutablePages unmaps the pages that the start and earlier requests have used. They stay in the page cache, which may evict them first.
func releaseExecutablePages() {
	path, _ := os.Executable()
	mappings, _ := os.ReadFile("/proc/self/smaps") // Without either, nothing is released.
	for _, pages := range listCleanMappings(string(mappings), path) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, pages[0], pages[1]-pages[0], unix.MADV_DONTNEED)
	}
}

// listCleanMappings returns the address ranges of path that are read-only and equal to the file, unlike relocated ones.
func listCleanMappings(smaps, path string) (ranges [][2]uintptr) {
	isCandidate := false
	for line := range strings.Lines(smaps) {
		name, value, _ := strings.Cut(line, " ")
		if !strings.HasSuffix(name, ":") {
			isCandidate = strings.HasPrefix(value, "r-") && strings.HasSuffix(value, " "+path+"\n")
			if isCandidate {
				var pages [2]uintptr
				_, _ = fmt.Sscanf(name, "%x-%x", &pages[0], &pages[1]) // The kernel's format is fixed.
				ranges = append(ranges, pages)
			}
		} else if isCandidate && (name == "Anonymous:" || name == "Swap:") && strings.TrimSpace(value) != "0 kB" {
			ranges, isCandidate = ranges[:len(ranges)-1], false
		}
	}
	return ranges
}
