# An export was complete after a short contact with a fork

**Found by** an independent test of forks, as a lead. Two sides met for under a second, `ceres status` on one device reported the fork, and all nodes stopped. An export of that side's directories exited with 0 without the other side's 10 jobs.

**Cause.** A device reports a fork at the first message of another history, but a view records it only after an exchange of notices and a decision. The contact ended before that, so the report was only in memory. Other runs had a [pending resize](resize-during-a-merge.md).

**Fix.** The node writes `fork-reported` before it reports the fork, and deletes that file at its next start, which also ends the warning. If a recent directory [has it](earlier-fork-hid-a-report.md), every shard is a gap. So the directories are as complete as a live export on that node was.

**Tests.** `TestReportedForkWithoutARecordIsAGap`, `TestDirectoryKeepsTheReportOfAForkUntilTheNextStart`, `TestMessageOfAnotherBranchIsReportedToTheHostOnce`. On 7 real nodes with contacts of under 0.1 s and a resize, 2 of 2 exports exited with 0 before, and 15 of 15 exit with 6 now, as do 3 of 3 without a resize.

**Cost.** One synced file for each process that meets a fork. After a restart, an unrecorded fork is as unknown as one whose sides have never met.
