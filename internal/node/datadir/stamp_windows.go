package datadir

import (
	"os"
	"syscall"
)

func IsIdentityBirthTime() bool { return true }

// ReadFileIdentity returns the creation time, which copying a file does not keep by default.
func ReadFileIdentity(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return uint64(info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()), nil
}

func readInodeNumber(string) (uint64, error) { return 0, nil }

func readInodeGeneration(string) uint32 { return 0 }

func readSubvolumeID(string) uint64 { return 0 }
