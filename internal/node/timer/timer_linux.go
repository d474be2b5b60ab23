package timer

import (
	"errors"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// platformTimer uses raw system calls, which never block here. Ordinary ones wake the runtime's monitor thread.
type platformTimer struct {
	file *os.File

	mutex      sync.Mutex // keeps set from using a closed descriptor
	descriptor uintptr
	isClosed   bool
}

func (t *platformTimer) open(callback func()) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	t.descriptor = uintptr(descriptor)
	t.file = os.NewFile(t.descriptor, "timerfd")
	raw, err := t.file.SyscallConn()
	// A deadline can be set only if the runtime's poller accepted the descriptor.
	err = errors.Join(err, t.file.SetReadDeadline(time.Time{}))
	if err != nil {
		return errors.Join(err, t.file.Close())
	}
	go func() {
		var expirationCount uint64
		// Returning false waits for the next expiration. Read returns when the file is closed.
		_ = raw.Read(func(descriptor uintptr) bool {
			if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirationCount)), 8); errno == 0 {
				callback()
			}
			return false
		})
	}()
	return nil
}

// set stops the timer if delay is zero.
func (t *platformTimer) set(delay time.Duration) {
	const maxDelay = (1<<31 - 1) * time.Second // the seconds field has 32 bits on some platforms
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(delay, maxDelay)))}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno)) // fails only on invalid arguments
	}
}

func (t *platformTimer) close() error {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	return t.file.Close()
}
