// Package atomicfile replaces files so that a crash leaves the old or the new content.
package atomicfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that an interrupted Write left behind.
const TemporarySuffix = ".tmp"

// Write durably replaces path with content, with mode 0600.
func Write(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+TemporarySuffix)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.Write(content)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return SyncDirectory(filepath.Dir(path))
}
