# A slow backup had the current marker beside an old store

**Found by** an independent test of the [commit marker](restore-in-place-after-a-crash.md). `cp -a` read the store, a job committed, and `cp` then read the new marker. Restored in place after a crash, three such backups formed a quorum, and the job committed a second outcome: 4 of 4 runs on tmpfs.

**Cause.** Nothing tied the marker to the store's content.

**Fix.** The marker also holds the number of synced commits. A store with fewer counts as restored.

A second independent test restarted such a copy twice. It had committed to its store while it waited, so its count reached the marker's, and it passed for the original. A start that finds a restored directory now deletes the stamp.

**Tests.** `TestStoreBehindItsCommitMarkerIsRestored`, `TestStoreBehindItsCommitMarkerStaysRestored`.
