# A backup extracted over a restored directory damages the store (open)

**Found by** an independent test of the operator's tools. Three devices were restored from Monday's backups and started three times. After Wednesday's were extracted over them, two stores were set aside as damaged, and the mesh did not return. The archives still open in empty directories.

**Cause.** A restored store uses the same file numbers again. The extraction overwrote one of its tables, but its own manifest marker stayed the newest.

**Tried and undone.** Each marker was tried with as few logs as possible, and the first state with every commit that `COMMITS` counts was kept. An independent test of that change lost confirmed jobs in 15 of 18 trials: `COMMITS` lags by 0.5 s, so the backup's own newest log was deleted. Keeping the most logs can instead replay one of the overwritten store, which has the same numbers. A refusal that loses nothing is safer than either guess.

**Tests.** `TestKnownBugBackupExtractedOverAnotherTimelineIsDamage` is expected to fail. `TestIncompleteBackupOverAnotherTimelineIsDamage`.
