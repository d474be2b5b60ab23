# An equal delivery was dropped after the first had left its day

**Found by** an independent test of the clients. Yesterday's waybill was sent today and assigned to yesterday. Today's equal one then counted nowhere, even with `--again`, and both sums were complete.

**Cause.** A day has one log for each content, and an assigned sheet keeps it. An undated sheet with a decision likewise absorbed every later entry with its date, name and content.

**Fix.** The content becomes another sheet of the day, under a derived fingerprint, if the request has `--again` or another file name, or was queued after the assignment. It is undecided even with `--again`, because a late repetition of an earlier request looks the same. An assigned undated sheet absorbs only the entry that saved it.

**The same name without `--again`.** Such a direct request equals a repetition. Asking about it was tried: a repeated request then changes the sums, which the random histories forbid. It is now refused, with the sheet's day and both ways to send another delivery. So a repetition after an assignment gets exit code 2, and changes nothing. A queued delivery is a repetition only if its own device has made the assignment since.

**Failed attempt.** Refusing at once skipped the repair of a [lost announcement](sheet-lost-announcement.md) (`TestRefusedDeliveryRestoresItsAnnouncement`).

**An entry that stays in the outbox.** An independent test saw an equal delivery absorbed by the entry of the first, which was saved but had an open question. Headquarters had assigned that one meanwhile, and on three real nodes both sums were complete without the second. The request now replaces a saved entry, and the sum asks (`TestSavedEntryDoesNotAbsorbAnEqualDelivery`, and the same nodes).

**An entry whose flush was interrupted** before its result absorbed it too, as a review of that fix found. An unsaved entry now stores its latest repetition. If its result shows an assigned sheet, the repetition is sent as its own request, and otherwise dropped (`TestInterruptedFlushAbsorbsNoEqualDelivery`, `TestResultEndsTheRepetitionOfAnEntry`). With a real node killed during its flush, f466d58 lost the delivery, and the sum now asks. Each repetition costs a write of the entry's file, and one that precedes another device's assignment is asked about too. A second entry was rejected on paper: removing the printed ID from the outbox would leave it.

**On a full disk** that write made a repetition fail with `disk_full`, although the sheet was queued, as an independent test of the fix showed. The write matters only if a flush may have saved the sheet. So its failure is ignored if the running process has added the entry and not flushed since (`TestRepetitionThatCannotBeStored`, and a real node with a full disk). After a flush or a restart, success could lose a delivery, so the request fails, and says that the sheet is still queued (`TestKnownBugRepetitionFailsOnAFullDiskAfterARestart`).

**Two more cases.** An independent test of that fix found them on real nodes. No design avoids the second.

- A correction's ID has its target's first day, so its entry absorbed an equal sheet of that day that had no options. Both sums were complete without it. Such a sheet now gets its own entry, and the mesh decides whether it is a repetition (`TestQueuedCorrectionAbsorbsNoEqualSheet`). `TestQueuedSheetsAndCorrectionsCountOnce` therefore has nine entries instead of eight, with the same totals.
- A repetition that replaces a saved entry before another device assigns the sheet becomes a second, undecided sheet (`TestKnownBugRepetitionBeforeAnAssignmentBecomesASecondSheet`). That is a regression. The fix stays, because a question is better than a lost delivery. Exempting delayed requests would drop a delivery that has waited in the browser.

**Test.** Five cases of `TestSheetsThatHaveWaited`, and `TestEqualDeliveryAfterAnAssignmentIsNotDropped`. On three real nodes, 31a1dc3 exited with 0 and dropped the delivery.

**Cost of the first fix.** An independent test queued a correction of an assigned sheet, the same file without options, and another correction. The file became a copy under the printed ID, so the last correction is ambiguous and both sums exit with 7. The fix stays, because it replaced a wrong complete sum (`TestKnownBugCorrectionOfAnIDThatWasQueuedTwiceWaits`). The same three requests can mean a correction of today's sheet, so applying the last to either sheet can make a complete sum wrong. Only another printed ID would avoid the question, and a cut-off device cannot know whether the mesh will make a copy.

## Why an early repetition must be asked about

Take two histories of a cut-off device. In one it queues a repetition, and then headquarters assigns the sheet. In the other headquarters assigns it, and then the device queues an equal delivery. No message passes between the two events, so only the two wall clocks order them, and with a clock that is wrong or was set in between, the entry and the records are equal. Dropping the request loses a delivery in the second history, and counting it doubles one in the first. Only asking is right in both.

Both ways to drop it were tried, and made that test pass. Comparing the two devices' clocks lost the delivery in `TestSheetsThatHaveWaited`, and keeping the saved entry lost it in `TestSavedEntryDoesNotAbsorbAnEqualDelivery`.
