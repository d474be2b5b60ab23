# The ID of a queued delivery named another day's delivery

**Found by** an independent test of the fix for [equal deliveries](sheet-equal-after-assignment.md). A correction with the printed ID changed yesterday's complete sum.

**Cause.** The sheet was saved under a derived fingerprint, which a device that is cut off cannot predict. The printed one found the assigned sheet.

**Fix.** The log of the assigned sheet links the printed ID to the copy, which it then names. If both sheets have that ID, a queued correction is saved without a day, and `correct`, `confirm`, `withdraw` and `assign` are refused, except through a device that has withdrawn the copy. The same holds for equal sheets without a day.

The refusal first ended with any decision about the copy. Another independent test had headquarters confirm it, and the sender's correction then changed yesterday's sum again.

**Test.** Three cases of `TestSheetsThatHaveWaited`.

**Cost.** One record per such copy. Only the first copy of an ID is linked.

**Reads** of the shared ID showed the assigned sheet as counted. They now fail, and name the copy, until that is settled. The page takes the copy's ID from the outbox (`TestQueuedIDDoesNotReadAsTheAssignedSheet`, `TestWebPageShowsTheQuestionOfAQueuedCopy`, and three real nodes). Returning the copy was rejected on paper: the card of the assigned sheet would offer to withdraw another one.

## One rule for the shared ID

**Found by** an independent test of the clients. `undo` did not check the ID, and cancelled the assignment. The check passed if the copy had first arrived under another file name, or was still in the outbox. Its advice to withdraw the copy and undo that restored one that another device had withdrawn.

**Fix.** No command accepts an ID that was printed for two sheets, whatever has become of the copy, and the exception for a device that has withdrawn it is gone. The error names both unambiguous IDs: the copy's, and `ID/moved`. The page's sum uses the latter. A device also refuses the ID of an assigned sheet while its own outbox has an unsent sheet with that ID.

**Test.** `moved_test.go`. On three real nodes the ID was refused in each case, and each command worked with `ID/moved`.

**Rejected on paper.** A random ID for each queued sheet would differ from the one that the sheet gets, which clients of 0.2.0 rely on.

**Printed commands** still had the refused ID, and `confirm` stored the suffix of another sheet literally, as an independent test of this fix showed. A sheet now reports `shared_id`, and the commands then print the suffix (`TestSumNamesTheCommandIDOfASheetWithASharedID`, `TestPrintedCommandsNameASharedIDWithItsSuffix`, and three real nodes). As the other sheet of `replace` or `confirm`, the plain ID names the assigned one.

## Commands before the flush

Another device cannot know of the copy before it has left the outbox. On three real nodes, a correction that headquarters sent under the printed ID changed yesterday's sum, and both sums were complete after the copy was confirmed. That request equals an ordinary correction of the assigned sheet, so refusing it would refuse those too.

**Fix.** The flush that links the copy stores a question about each correction that follows the assignment and precedes the link, except the queueing device's own earlier ones. 0.2.0 reads that record too.

**Test.** `TestCorrectionOnAnotherDeviceOvertakesAQueuedCopy`. On three real nodes, f466d58 had a wrong complete sum. It now asks, also on a node of 0.2.0, and both answers give the right sums.

**Cost.** A correction that was meant for the assigned sheet needs one `confirm` if an equal sheet is queued, even later.

**Four gaps** gave a wrong complete sum in an independent test of that fix. Each case now asks on real nodes.

- The correction and the flush overlapped, and neither saw the other. The flush now rereads the log after its link, and a correction that finds the link before its own write stays undecided (`TestCorrectionOverlapsTheFlushOfAQueuedCopy`). If that correction is queued, its outbox may then also save it without a day, which needs another answer (`TestKnownBugQueuedCorrectionThatOverlapsAFlushIsSavedTwice`).
- The earlier sheet had its day as a correction of an assigned one, and no assignment in its own log. Any entry with a day now counts (`TestQuestionOfAQueuedCopyNeedsItsOwnAnswer`).
- An answer to another question ended this one. The question now raises `decision_count`, and earlier confirmations do not answer it (the same test).
- 0.2.0 missed the question after a second correction. Each later version now has its own record (`TestQuestionOfAQueuedCopyIsStoredForEachVersion`). A later correction copies it, unless it is sent through 0.2.0. On real nodes, a sum on 0.2.0 then gave 457 instead of 507 and exited with 0, while an upgraded node asked. That is open, and no fix was tried (`TestKnownBugCorrectionThroughAnEarlierReleaseLacksTheQuestion`, which models the records of 0.2.0).

**Three more cases** showed on real nodes in an independent test of those fixes.

- A regression: each retry of the outbox asked every later version, also one that followed the confirmation, so a complete sum became incomplete without a command. The flush now asks the first correction last, and skips one that has the question (`TestRetryOfAQueuedCopyRepeatsNoAnsweredQuestion`).
- A correction that was undecided at the flush had replaced nothing, and so was not asked. Its printed `replace` gave a complete sum of 457 instead of 507. The flush now also follows the link that a correction writes first (`TestReplacementDoesNotAnswerTheQuestionOfAQueuedCopy`).
- A correction that restored an earlier file cleared that version's question, with the same sum. A replacement now keeps the stored question (the same test).

They cost one `confirm` after such a `replace`, and one for a restored version, even if a later one was confirmed. By its source, 0.2.0 still clears the question at a replacement. That is open, and no fix was tried (`TestKnownBugReplacementEndsTheQuestionInAnEarlierRelease`, which checks the records). It would need another record after each replacement.

**A confirmed addition** ended the question too, in an independent test on real nodes. A second correction lacked an item, and was confirmed beside the first before the flush. The flush followed only replacements, so it did not ask that sheet. After `replace`, the earlier confirmation passed for the answer, and the sum was complete with 457 instead of 507.

The flush now also asks the corrections that have replaced nothing (`TestConfirmedAdditionDoesNotAnswerTheQuestionOfAQueuedCopy`). One that is sent after the flush copies the question even if it replaces nothing, so its confirmation follows the question (`TestUndecidedCorrectionCopiesTheQuestionOfAQueuedCopy`). That costs one `confirm` for each such sheet. Copying the question during `replace` was tried and dropped: the command refused its own record as a decision that the sender had not seen.

**Open.** `withdraw`, `assign` and `undo` still change the assigned sheet unasked (`TestKnownBugWithdrawalOnAnotherDeviceOvertakesAQueuedCopy`). The stored question has no effect on a withdrawn sheet, and after an `undo` the entry is a repetition, so no copy is linked.

**Failed attempt.** The flush cancelled each withdrawal since the assignment, and stored the question. On the in-memory mesh the test then passed. But an intended withdrawal is cancelled too, and after a second queued copy a withdrawn delivery counted unasked. A token for each question might prevent the latter, but not the former. Asking without cancelling needs a question about a withdrawn sheet, which no release has.
