//go:build unix && (!linux || android)

package node

import (
	"os"
	"syscall"
)

// readFileIdentity returns the inode number. On macOS a copy can keep the birth time, and Android before 11 kills a caller of statx.
func readFileIdentity(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Ino, nil
}
