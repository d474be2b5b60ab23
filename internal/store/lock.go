package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lock is the exclusive right to a directory. It ends with Close or with the process.
type Lock = pebble.Lock

// LockDirectory locks an existing directory, or fails with ErrLocked.
func LockDirectory(directory string) (*Lock, error) { return lockDirectory(vfs.Default, directory) }

func lockDirectory(fileSystem vfs.FS, directory string) (*Lock, error) {
	lock, err := pebble.LockDirectory(directory, fileSystem)
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, fmt.Errorf("create lock file: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrLocked, directory)
	}
	return lock, nil
}
