# An export called a day complete without a member's outbox

**Found by** an independent test of the operator's tools, in two forms. The directory of a device that had left stood in for a cut-off member. After a 2/2 cut, where no view evicts anybody, the other side counted as reachable. Both exports exited with 0 and lacked a queued sheet.

**Cause.** The export subtracted the number of directories from the field size, and took the last view's present members for reachable.

**Fix.** The export builds the same `OutboxSurvey` as a live sum. Its only evidence about a device is that device's directory.

**Cost.** Half of the directories still prove the jobs, but the sum then exits with 10.

**Test.** `TestExportNeedsTheDirectoryOfEveryMemberForASum`.
