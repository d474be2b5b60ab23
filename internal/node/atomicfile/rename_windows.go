package atomicfile

import (
	"cmp"
	"os"

	"golang.org/x/sys/windows"
)

// Rename replaces newPath, and unlike os.Rename returns only once the change is on the disk.
func Rename(oldPath, newPath string) error {
	from, fromErr := windows.UTF16PtrFromString(oldPath)
	to, toErr := windows.UTF16PtrFromString(newPath)
	err := cmp.Or(fromErr, toErr)
	if err == nil {
		err = windows.MoveFileEx(from, to, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// SyncDirectory does nothing, because Windows cannot flush the handle that os.Open returns for a directory.
func SyncDirectory(string) error { return nil }
