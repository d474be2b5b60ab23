# An outbox saved a settled sheet again, without a day

**Found by** an independent test of the clients. A device with an entry for a sheet that was withdrawn elsewhere returned two days later, and the sum of that day asked about a new undated copy.

**Cause.** Each retry checked the day anew, and today was in doubt.

**Fix.** No doubt applies to a sheet that the entry has saved. The entry stores that sheet's ID, and the sheet's first record has the entry's device and time. Equal content alone is no proof: a clock that is behind would turn today's delivery into yesterday's.

**Test.** A case of `TestSheetsThatHaveWaited`; `TestQueuedSheetKeepsItsEpochAndItsSavedID`.
