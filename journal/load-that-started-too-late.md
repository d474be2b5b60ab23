# A short load sent no job on a busy machine

**Found by** a run of all checks at a load of 60 to 80. Under the race detector, `TestEveryCorruptedFieldIsAViolation` saw 0 operations in two cases.

**Cause.** The open loop began its schedule when its goroutine first ran, which was after the test's 200 ms had passed.

**Fix.** The schedule begins in `Start`, so late jobs are sent and count as late. The test is unchanged.
