package blob

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// minFileSize is the disk space that the program cache charges for a smaller file.
const minFileSize = 4096

// errWindowsDiskFull is ERROR_DISK_FULL.
const errWindowsDiskFull = syscall.Errno(112)

// wrapDiskError prefixes err with operation, and adds ErrDiskFull if that is the cause.
func wrapDiskError(operation string, err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		runtime.GOOS == "windows" && errors.Is(err, errWindowsDiskFull) {
		return fmt.Errorf("%s: %w: %w", operation, ErrDiskFull, err)
	}
	return fmt.Errorf("%s: %w", operation, err)
}

// syncFile opens path for writing, which Windows requires for a sync.
func syncFile(path string) error {
	file, err := os.OpenFile(filepath.Clean(path), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// discardFile closes and deletes a temporary file. OpenStore deletes it if this fails.
func discardFile(file *os.File) {
	_ = file.Close()
	_ = os.Remove(file.Name())
}
