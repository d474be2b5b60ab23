package store

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lock is the exclusive right to a directory. It ends with Close or with the process.
type Lock = pebble.Lock

// LockDirectory locks an existing directory, or fails with ErrLocked if it is locked already.
func LockDirectory(directory string) (*Lock, error) { return lockDirectory(vfs.Default, directory) }

func lockDirectory(fileSystem vfs.FS, directory string) (*Lock, error) {
	lock, err := pebble.LockDirectory(directory, fileSystem)
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, fmt.Errorf("create lock file: %w", err)
	} else if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno && !isLockConflict(errno) {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	} else if err != nil { // Pebble reports a lock of this process without an errno.
		return nil, fmt.Errorf("%w: %s", ErrLocked, directory)
	}
	return lock, nil
}

func isLockConflict(errno syscall.Errno) bool {
	const windowsSharingViolation = 32
	return errno == syscall.EAGAIN || errno == syscall.EACCES || runtime.GOOS == "windows" && errno == windowsSharingViolation
}
