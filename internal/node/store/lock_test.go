package store

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type failingLockFileSystem struct {
	vfs.FS
	err error
}

func (f failingLockFileSystem) Lock(string) (io.Closer, error) { return nil, f.err }

func TestOnlyLockConflictIsErrLocked(t *testing.T) {
	for cause, expected := range map[error]error{syscall.EAGAIN: ErrLocked, syscall.EACCES: ErrLocked, syscall.ENOLCK: syscall.ENOLCK} {
		if _, err := lockDirectory(failingLockFileSystem{vfs.NewMem(), cause}, testDirectory); !errors.Is(err, expected) {
			t.Errorf("a lock that fails with %q returned %q; expected %q", cause, err, expected)
		}
	}
}
