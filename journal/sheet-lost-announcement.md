# An assigned sheet was in no sum after a recovery

Found by an independent test of the operator's tools.

**Symptom.** The sum of its new day was complete without it, also after the file was sent again.

**Cause.** One record told that day's sum where to look, and only `assign` wrote it.

**Fix.** Sending the file again restores it, and so does a sum that lists the sheet. The same test lost the last entry of a log, a withdrawal. That has [its own fix](sheet-lost-withdrawal.md).

**Test.** `TestLostAnnouncementOfAnAssignmentIsRestored`.
