# One unreadable outbox file blocked the others

**Found** by an independent test of storage. With EIO on one of four queued sheets, none was saved in 65 s, and only the debug log had the error.

**Cause.** Any unexpected error canceled the whole flush.

**Fix.** Only an unavailable mesh does. Any other error is that entry's `Failure`, which `ceres outbox` and the log show. The entry stays queued, because the error may pass.

**Test.** `TestReadErrorAffectsOnlyItsEntry`.
