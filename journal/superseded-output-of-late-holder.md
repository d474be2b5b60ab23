# A superseded output is not saved if its holders start late (open)

**Found by** an independent test of [merges with overflow copies](merge-lost-overflow-outputs.md), too late to retest a change of the protocol. No fix was tried.

**Symptom.** Both sides of a fork had used 30 IDs. The losing side's two large disks were off at the meeting, and started 45 s later. 9 or 10 of the 30 replaced outputs were in no `superseded/` 80 s after that (2 of 2 runs), although several devices had each blob file. With the holders running, all 30 were saved.

**Cause.** `checkDisputes` saves a superseded record without its output once `hasSearchFailed`: an audit has found no copy, and 20 s have passed since the device's admission. `endDispute` then stops the search. The holders that return have overflow copies but no record, so they save nothing. The files remain and can be copied by hand, but only because [such copies are never deleted](superseded-overflow-copies-remain.md).

**Most promising fix.** Save the record and end the dispute as now, so that the merge does not wait, but keep a durable ledger entry for the missing output. Search for it again whenever a device joins, then fetch it and add it to `superseded/`. A longer `minSearchDuration` would only move the limit, and would pause every merge with a lost output for longer.

**Test.** `TestKnownBugSupersededOutputOfALateHolderIsNotSaved` is expected to fail. It also requires that each unsaved output is still on a device.
