# A fresh backup that was copied over its directory went unrecognized

**Found by** an independent test of the operator's tools. 0.2.0 has it too.

**Symptom.** Three running nodes were copied with `cp -a`, committed a job and lost power. With the backups copied over their directories, they formed a quorum and committed a second outcome.

**Cause.** The stamp changes once a minute. A younger backup has the current one, so the restore kept that file's birth time, and rolled back the log and `COMMITS` together.

**Fix.** Each stamp has a commit marker: a file that holds its own birth time, and is replaced by a new file after a commit, at most every 0.5 s. A restore writes an earlier file's birth time into it, or into a new file.

| Alternative | Why not |
| --- | --- |
| The commit count in a file name | `rsync --delete` removes it. |
| Replace or rename the stamp after each commit | `cp` and `rsync` of a busy node would fail on a file that has vanished. |
| The change time of the log | `chown -R` and hard links change it too. |

Btrfs lost a new file's birth time in the replay of its log until the kernel's commit "btrfs: populate otime when logging an inode item". A marker is always new, so on Btrfs both files are identified by inode number and generation.

**Tests.** `TestRestoreInPlaceAfterACommitIsRecognized`, `TestIncompleteCommitMarkerIsNoRestore`. Real nodes recognize `cp -a`, `cp -r` and `rsync -a --delete`, also with `--inplace`.

**Cost.** Up to four more syncs a second while the store commits, outside a job's path.

**Limits.** A backup that lacks only the last 0.5 s before the crash is an image, as a truncated log is. `TestKnownBugCommitIsAcknowledgedBeforeItsMarker` shows that. Replacing the marker before each acknowledgement would put two more syncs into every commit, and was not tried. For `rsync`, which compares whole seconds, that can be 1.5 s. Windows gives a replaced file's creation time to its successor, so the minute should remain there; that was not tested.
