package cli

import (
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
