//go:build !android

package datadir

import (
	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/node/android"
)

// isFileTransient reports whether the content of path may be new at each boot. On a read-only
// root, systemd mounts a generated machine ID over the file, or writes it to an overlay in memory.
func isFileTransient(path string) bool {
	if android.IsHost() {
		return false
	}
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return true
	}
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil {
		return false
	}
	magic := uint32(fileSystem.Type)
	return magic == unix.TMPFS_MAGIC || magic == unix.RAMFS_MAGIC || magic == unix.OVERLAYFS_SUPER_MAGIC
}
