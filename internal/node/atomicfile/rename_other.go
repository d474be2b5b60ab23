//go:build !windows

package atomicfile

import (
	"errors"
	"os"
)

// Rename replaces newPath atomically. The change is durable after SyncDirectory.
func Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
