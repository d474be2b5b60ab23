// Package datadir locks a data directory, names its entries, and decides which device it is.
// Package node describes the stored formats.
//
// # Recognizing a copy
//
// The store records its location: the directory's real path, /etc/machine-id, the board's serial number
// on a Raspberry Pi, and the host name on Windows. A machine ID that is a mount point, or lies in
// memory or on an overlay as on a read-only root, does not count as another machine. It also records a
// stamp: an empty file, replaced at each start and stop and once a minute, with its birth time (the
// inode number on macOS, Android and Btrfs). Each kind of backup is recognized by the following:
//
//   - Copied files: The stamp's other birth time or, without birth times, its other inode generation.
//     Without both, as on exFAT through FUSE, status and doctor warn with restore_undetectable.
//   - Files of a running node, copied over its directory after a crash: The commit marker,
//     replica/marker/commits, which holds its own birth time and the store's commit count. If a program has
//     opened it, it is replaced before the next commit is acknowledged, and otherwise within 0.5 s. On Btrfs,
//     and without inotify as on macOS, each commit replaces it. Not on Windows, which gives a replaced file's
//     birth time to its successor; there the backup must be a minute old.
//   - Hard links, as from cp -al: The byte that a stamp gains when it is replaced. Not if an earlier
//     release replaced it.
//   - A Btrfs snapshot: Its subvolume, in store format 3.
//   - Copied files of 0.1.0, which has no stamp: Birth times that differ from the modification times,
//     on Linux and Windows. The copy must keep the latter, as cp -a, rsync -a and tar do.
//   - Any other snapshot, or an image of the disk: Nothing; see docs/failures.md.
package datadir
