# An export was complete without the jobs of an interrupted merge

**Found by** an independent test of the operator's tools. Power failed just after the losing side of a fork had joined. An export from the other side's three directories exited with 0, with 1 of 301 confirmed jobs.

**Cause.** The export saw a fork only if one of its directories had the other history.

**Fix.** If the latest view records a fork, every shard is a gap unless the directories of all members and missing devices are there.

**Cost.** No store shows that a merge has ended, so this holds for the rest of that mesh's life. The export still writes every job, and exits with 6.

**Test.** `TestRecordedForkNeedsEveryDevice`.
