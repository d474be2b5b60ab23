# The record of an earlier fork made an export ignore a new one

**Found by** an independent test of the fix for a [short contact](export-after-a-short-contact.md). A mesh had merged one fork. It forked again, the larger side resized, the sides met briefly, and all nodes stopped. An export of that side's directories exited with 0 without the other side's 10 jobs.

**Cause.** The export ignored `fork-reported` if the view had any fork record, because the file also outlasted a completed merge.

**Fix.** The export always honours the file. The node deletes it at the first resize after a fork's record, and writes it again at the next contact with another history. Comparing the report's epoch with the record's would not do: members also report a fork after its record.

**Tests.** `TestReportedForkWithoutARecordIsAGap`, `TestOnlyAResizeAfterARecordResolvesTheReportOfAFork`, `TestResolvedForkLeavesNoReport`. On 7 real nodes the export now exits with 6, with or without restarts between the forks. After a merge and a resize without restarts, it exits with 0.

**Cost.** If a device of a merged fork returns only after the resize, exports from directories are incomplete until the nodes that met it restart, as live exports on them are.
