# An equal delivery was dropped after the first had left its day

**Found by** an independent test of the clients. Yesterday's waybill was sent today and assigned to yesterday. Today's equal one then counted nowhere, even with `--again`, and both sums were complete.

**Cause.** A day has one log for each content, and an assigned sheet keeps it. An undated sheet with a decision likewise absorbed every later entry with its date, name and content.

**Fix.** The content becomes another sheet of the day, under a derived fingerprint, if the request has `--again` or another file name, or was queued after the assignment. It is undecided even with `--again`, because a late repetition of an earlier request looks the same. An assigned undated sheet absorbs only the entry that saved it.

**Limit.** A direct request with the same name and no `--again` is a repetition, and is told the sheet's day. Asking about every such delivery was tried: a repeated request then changes the sums, which the random histories forbid, and the two requests are equal. `TestKnownBugEqualDeliveryAfterAnAssignmentIsARepetition` shows it. A queued delivery is a repetition only if its own device has made the assignment since.

**Test.** Five cases of `TestSheetsThatHaveWaited`.
