# A fresh backup that was copied over its directory went unrecognized

**Found by** an independent test of the operator's tools. 0.2.0 has it too.

**Symptom.** Three running nodes were copied with `cp -a`, committed a job and lost power. With the backups copied over their directories, they formed a quorum and committed a second outcome.

**Cause.** The stamp changes once a minute. A younger backup has the current one, so the restore kept that file's birth time, and rolled back the log and `COMMITS` together.

**Fix.** A commit marker holds its own birth time and the store's commit count. A restore writes an earlier file's birth time into it, or into a new file. Between the sync of a commit and its acknowledgement, the node writes the count into the file, and replaces the file durably if inotify says that a program has opened it. So a backup that lacks an acknowledged commit has either a replaced marker, or a store that is behind its marker.

| Alternative | Why not |
| --- | --- |
| Replace the marker within 0.5 s of a commit, as the first fix did | A node that was killed just after a commit committed a second outcome in 12 of 12 restores. That replacement stays, for copies that are read from a volume's snapshot or on a file server. |
| Replace it in every commit | It doubles the latency (below). It is used on Btrfs, whose snapshots cause no event, and without inotify. |
| The commit count in a file name | `rsync --delete` removes it. |
| Replace or rename the stamp after each commit | `cp` and `rsync` of a busy node would fail on a file that has vanished. |
| The change time of the log | `chown -R` and hard links change it too. |

Btrfs lost a new file's birth time in the replay of its log until the kernel's commit "btrfs: populate otime when logging an inode item". A marker is always new, so on Btrfs both files are identified by inode number and generation.

**Tests.** `TestCommitIsAcknowledgedAfterItsMarker`, `TestBackupWithoutTheLastCommitIsRestored`, `TestRestoreInPlaceAfterACommitIsRecognized`, `TestIncompleteCommitMarkerIsNoRestore`. A real node that was killed at once recognized 12 of 12 restores by `cp -a`, `cp -r` and `rsync -a`, with `--delete` or `--inplace`. After emulated power cuts under load on ext4, XFS and Btrfs it recognized 6 of 6, and took none of 9 originals for a copy.

**Cost.** One inotify instance, two system calls per commit, and up to four more syncs a second outside a job's path. The median latency of `ceres bench --nodes 3 --concurrency 1 --duration 4s`, in three alternating runs on a busy machine:

| Marker | ext4 | Btrfs on a loop device |
| --- | --- | --- |
| Replaced within 0.5 s | 3.4 to 3.6 ms | not measured |
| Also after it was opened | **3.8 to 4.1 ms** | 9 to 11 ms |
| Replaced in every commit | 5.8 to 8.2 ms | **19 to 24 ms** |

With a replacement in every commit and up to 200 jobs a second, 1 of 60 runs of `cp -a` reported the vanished temporary file.

**Limits.** Files that are read from another snapshot than one of Btrfs, or on the server of a network file system, are an image if they lack only the last 0.5 s. If the marker cannot be written, the node logs that and goes on. Windows gives a replaced file's creation time to its successor, so the minute should remain there; that was not tested.
