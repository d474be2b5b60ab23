//go:build !android

package node

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/node/android"
)

func isIdentityBirthTime() bool { return !android.IsHost() }

// readFileIdentity returns the birth time, which no call can set. Unlike the change time
// it survives chown, and unlike the inode number it is not reused and is stable on FAT.
func readFileIdentity(path string) (uint64, error) {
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

// readSubvolumeID returns 0 outside Btrfs, whose f_fsid combines the file system's UUID with the number of the subvolume.
func readSubvolumeID(path string) uint64 {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	if err != nil || uint32(status.Type) != unix.BTRFS_SUPER_MAGIC {
		return 0
	}
	return uint64(uint32(status.Fsid.Val[0]))<<32 | uint64(uint32(status.Fsid.Val[1]))
}
