# A sum waited for its own record while all workers were paused

**Found by** an independent test of the sheets, 6 of 6 runs. After `ceres pause` on every device, the second sum exited with 8, although all sheets counted.

**Cause.** The first sum had saved the record of its index audit, or the announcement of a day with only own IDs. No worker could run it, and every uncommitted record made a sum incomplete.

**Fix.** A pending audit counts for nothing, and neither does the pending announcement of a day that the sum has listed.

**Test.** `TestPendingRecordsOfASumKeepNoSumIncomplete`.

**Entries of the site index.** An independent test of this fix showed the same for the entry that a sum adds for a stock count with its own ID. A pending entry of a listed day now counts for nothing either (`TestPendingIndexEntryOfAListedSheetKeepsNoSumIncomplete`, and three paused real nodes).
