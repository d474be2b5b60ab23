//go:build unix

package datadir

import (
	"os"
	"syscall"
)

func readInodeNumber(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Ino, nil
}
