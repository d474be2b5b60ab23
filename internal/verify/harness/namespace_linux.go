package harness

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// namespace is a network namespace, which exists while its file is open. nil is the namespace of this process.
type namespace struct{ file *os.File }

func createNamespace() (*namespace, error) {
	created := &namespace{}
	return created, runOnMovedThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		created.file, err = os.Open(threadNamespacePath)
		return err
	})
}

// runInside calls action, whose sockets and child processes then belong to n.
func (n *namespace) runInside(action func() error) error {
	if n == nil {
		return action()
	}
	return runOnMovedThread(func() error { return unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET) }, action)
}

func runOnMovedThread(moveThread, action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer original.Close()
	if err := moveThread(); err != nil {
		return fmt.Errorf("enter a network namespace: %w", err)
	}
	defer func() {
		if err := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(err) // Other goroutines would use the thread in the wrong namespace.
		}
	}()
	return action()
}

// getPath returns the name of n for ip(8).
func (n *namespace) getPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }
