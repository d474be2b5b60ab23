# An export took an old backup for a missing device's directory

**Found by** an independent test of the operator's tools. A device was backed up, and later queued a delivery while it was cut off. An export with the backup exited with 0 at 1 of 101 kg.

**Cause.** A departed device's directory counted as its latest if the incarnation matched. A device that never restarts keeps its incarnation.

**Fix.** The list of missing devices has the epoch of each departure, and the directory must have one of the four views before it.

**Cost.** If a device's eviction took more views, its real directory counts as a backup, and the day is incomplete. A backup from those four views stays undetectable.

**Test.** `TestOldBackupProvesNoEmptyOutbox`.
