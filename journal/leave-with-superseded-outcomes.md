# `ceres leave` took the only copy of a superseded outcome

**Found by** an independent test of the operator's tools. After a fork, the two devices of the losing side ran `ceres leave` with exit code 0 and were erased. No copy remained of an outcome that a client had received, and `ceres export` went from exit code 6 to 0.

**Cause.** The departure hands over shards. `superseded/` belongs to none.

**Fix.** `leave` refuses until the operator has moved or deleted that directory.

**Test.** `TestLeaveIsRefusedBesideSupersededOutcomes`.
