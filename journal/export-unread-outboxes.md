# An export called a day complete without a member's outbox

**Found by** an independent test of the operator's tools, in two forms. The directory of a device that had left stood in for a cut-off member. After a 2/2 cut, where no view evicts anybody, the other side counted as reachable. Both exports exited with 0 and lacked a queued sheet.

**Cause.** The export subtracted the number of directories from the field size, and took the last view's present members for reachable.

**Fix.** The export builds the same `OutboxSurvey` as a live sum. Its only evidence about a device is that device's directory.

An independent test of this fix passed an old backup, whose outbox was empty. A directory now counts only with a recent view or, for a departed device, with its last incarnation. A backup from that device's last run still passes.

**Cost.** Half of the directories still prove the jobs, but the sum then exits with 10.

**Tests.** `TestExportNeedsTheDirectoryOfEveryMemberForASum`, `TestOldBackupProvesNoEmptyOutbox`.
