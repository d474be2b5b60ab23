# The outbox took an earlier release of a built-in program for another program

**Found by** an independent test of the operator's tools. After an upgrade, `submit --queue` called an unchanged file a mismatch, or left it rejected, which kept sums incomplete and stopped `ceres leave`.

**Cause.** The outbox compared the digests of programs, whereas the commands compare the names of built-in ones.

**Fix.** Releases of one built-in program count as equal when a job is queued again, and when its ID is saved already. A queued entry keeps its release.

**Test.** `TestEarlierReleaseOfABuiltinProgramIsNoMismatch`.
