//go:build !android

package datadir

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/node/android"
)

func IsIdentityBirthTime() bool { return !android.IsHost() }

// ReadFileIdentity returns the birth time, which no call can set. Unlike the change time
// it survives chown, and unlike the inode number it is not reused and is stable on FAT.
func ReadFileIdentity(path string) (uint64, error) {
	if android.IsHost() {
		return readInodeNumber(path)
	}
	var status unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM), err == nil && status.Mask&unix.STATX_BTIME == 0:
		return 0, nil // an old kernel, a seccomp filter, or a file system without birth times
	case err != nil:
		return 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec), nil
}

// getVersionRequest is FS_IOC_GETVERSION, whose encoding on each architecture differs from FS_IOC_GETFLAGS only in its type.
const getVersionRequest = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8

// readInodeGeneration returns the number that ext4, XFS, Btrfs and F2FS give each new inode, or 0. It needs no statx.
func readInodeGeneration(path string) uint32 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	// The request is declared with a long, which FUSE writes in full. IoctlGetInt has the space for it.
	generation, err := unix.IoctlGetInt(int(file.Fd()), getVersionRequest)
	if err != nil {
		return 0
	}
	return uint32(generation)
}

// readSubvolumeID returns 0 outside Btrfs, whose f_fsid combines the file system's UUID with the number of the subvolume.
func readSubvolumeID(path string) uint64 {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	if err != nil || uint32(status.Type) != unix.BTRFS_SUPER_MAGIC {
		return 0
	}
	return uint64(uint32(status.Fsid.Val[0]))<<32 | uint64(uint32(status.Fsid.Val[1]))
}
