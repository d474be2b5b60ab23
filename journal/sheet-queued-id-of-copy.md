# The ID of a queued delivery named another day's delivery

**Found by** an independent test of the fix for [equal deliveries](sheet-equal-after-assignment.md). A correction with the printed ID changed yesterday's complete sum.

**Cause.** The sheet was saved under a derived fingerprint, which a device that is cut off cannot predict. The printed one found the assigned sheet.

**Fix.** The log of the assigned sheet links the printed ID to the copy, which it then names. If both sheets have that ID, a queued correction is saved without a day, and `correct`, `confirm`, `withdraw` and `assign` are refused, except through a device that has withdrawn the copy. The same holds for equal sheets without a day.

The refusal first ended with any decision about the copy. Another independent test had headquarters confirm it, and the sender's correction then changed yesterday's sum again.

**Test.** Three cases of `TestSheetsThatHaveWaited`.

**Cost.** One record per such copy. Only the first copy of an ID is linked.

**Reads** of the shared ID showed the assigned sheet as counted. They now fail, and name the copy, until that is settled. The page takes the copy's ID from the outbox (`TestQueuedIDDoesNotReadAsTheAssignedSheet`, `TestWebPageShowsTheQuestionOfAQueuedCopy`, and three real nodes). Returning the copy was rejected on paper: the card of the assigned sheet would offer to withdraw another one.
