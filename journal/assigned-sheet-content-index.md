# An assigned delivery counted again on another day

**Found by** an independent test of the web page. A queued delivery was saved without a day, assigned, and sent again on the next day. Both sums were complete with it.

**Cause.** Only a sheet that was sent with a day entered the content index.

**Fix.** A sheet without a day records its fingerprint. An assignment indexes it first, and raises `other_day` if another sheet has the content.

**Test.** Two cases of `TestScenarios`, one for each order.

**Wrong guess.** Indexing the sheet when it is saved. Sending the file again, which is one way to settle it, then raised a question.

## Jobs with their own IDs

These and the sheets of the first two releases have no fingerprint, and the mesh does not keep their input. So the same file still counted on a second day.

**Fix.** The index also has the first sheet of each input digest. A sender and an assignment both write there, and the later one is asked. The question lapses while both are in one day, where one is a duplicate.

**Test.** `TestAssignedJobWithOwnIDCountsOnOneDay`. Three real nodes asked in both orders, and 80fbd92 counted twice.

**Cost.** One more small job for each sheet.

## Other line endings, and data of 0.2.0

The index compares bytes, and has only what this release has sent or assigned.

**Fix.** Every day's sum lists the jobs whose IDs name no day, so it compares the assigned ones with its sheets, and stores the question. A sheet records the digests of eight forms of its file: LF or CRLF, with or without a byte-order mark and a final line ending.

**Test.** `TestAssignedJobCountsOnceWithOtherLineEndings`, `TestJobAssignedByEarlierReleaseCountsOnce`. Three real nodes asked, and counted twice without the fix.

**Cost.** About 130 bytes and eight hashes of the file for each sheet. Only the sum asks, not the sender.

**Limits.** Empty lines have no bounded list of forms, a sheet of 0.2.0 has recorded none, and a job under another day's prefix was not always listed.

**The job's own day** did not compare line endings, as an independent test of this fix showed. Its sum now compares the job with the sheets of all days that it lists (`TestSumOfAnAssignedJobFindsThePreviousDaysSheet`).

## Empty lines, UTF-16 and unlisted days

**Fix.** One file has one output, so an assigned job and a sheet of another day are also asked about if the digests of their totals are equal. Each sum first lists the jobs of all days without outputs, and then lists in full the days that have such a digest.

**Test.** `TestAssignedJobCountsOnceWithOtherEmptyLines`, `TestSumOfAnAssignedJobFindsTheSheetOfAnAuditedDay`, `TestSumOfASheetFindsTheAssignedJobOfAnAuditedDay`. Three real nodes asked in each case, and 31a1dc3 counted twice.

**Cost.** One assigned job questions every day of a regular delivery with exactly its totals. `--again` answers in advance, and correcting the job with its own file ends the comparison. With 3,000 sheets of 30 days on three nodes, a sum took 0.88 to 1.06 s instead of 0.57 to 0.73 s (five sums each, on a shared machine). On emulated field links, an independent test measured 7.5 to 8.0 s instead of 3.7 s for a repeated sum with 3,000 sheets, on a loaded machine. The bytes doubled, and tripled with 6,000 sheets.

**Rejected on paper.** Equal sizes with other digests do not prove another file, because empty lines can take the place of carriage returns.

## A sheet that repeats a withdrawn one

**Found by** an independent test of this fix. A sheet that had been asked about an earlier one was not compared with jobs, because the earlier one would be. A withdrawn one is not, so the file counted on two days.

**Fix.** The job is asked about such a sheet, unless the sheet is later than the job and repeats a live one.

**Test.** `TestAssignedJobIsComparedWithASheetThatRepeatsAnother`. Three real nodes now ask.
