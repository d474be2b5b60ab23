# Queued sheets with their own IDs were not reported

**Found** by an independent test of the clients. While an outbox with `tally` jobs under `tally/DAY/` drained, another device summed 200 to 600 of 1,000 kg with exit code 0.

**Cause.** The flag for other devices covered only entries of `POST /v1/sheets`. The local sum had a rule of its own.

**Fix.** `Entry.IsUnsentSheet` is the only rule: whatever a sum may depend on, until the mesh has saved it. The flag is set before the queueing is acknowledged, and read from the directory before the node starts.

**Test.** `TestSheetIsUnsentUntilSavedWhateverItsID` and `TestQueuedSheetsAreReportedFromTheStart`.

**Cost.** An unsent sheet now keeps every day's sum incomplete on its own device, as it did on the others.
