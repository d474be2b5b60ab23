# A backup extracted over a restored directory destroyed both stores

**Found by** an independent test of the operator's tools. Three devices were restored from Monday's backups and started three times. After Wednesday's were extracted over them, two stores were damaged, and the mesh did not return.

**Cause.** A restored store uses the same file numbers again. The extraction overwrote one of its tables, but its own manifest marker stayed the newest.

**Fix.** If a store fails its check and has several markers, each is tried read-only, with as few logs as possible. The first state that has no gap and every commit that `COMMITS` counts is kept, as a restored backup. Pebble deletes older markers when it opens, so plain damage does not take this path.

**Cost.** The rest of the overwritten store is deleted, as in [the simpler case](restore-over-directory.md).

**Tests.** `TestBackupExtractedOverAnotherTimelineOpens`, `TestIncompleteBackupOverAnotherTimelineIsDamage`.
