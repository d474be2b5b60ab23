# An export was complete without the jobs of an interrupted merge

**Found by** an independent test of the operator's tools. Power failed just after the losing side of a fork had joined. An export from the other side's three directories exited with 0, with 1 of 301 confirmed jobs.

**Cause.** The export saw a fork only if one of its directories had the other history.

**Fix.** If the latest view records a fork, every shard is a gap unless the directories of all members and missing devices are there. An independent test then got past that with a side that had run `resize` before the meeting, and so named no device of the other. Shards are now also gaps until a resize follows the fork, as sums are incomplete until then.

**Cost.** No store shows that a merge has ended, so this holds for the rest of that mesh's life. Without that resize, even all directories of a finished merge do not suffice; the same test reported this as a false alarm, and I kept it. The export still writes every job, and exits with 6.

**Tests.** `TestRecordedForkNeedsEveryDevice`, `TestRecordedForkWithUnknownDevicesIsAGap`.
