# A queued correction restored a withdrawn delivery

Found by an independent test of sheets and sums.

**Symptom.** A correction left an outbox after its sheet had been withdrawn, and counted.

**Cause.** Any sheet that was not live could be replaced.

**Fix.** The resolver asks about a later version of a withdrawn sheet (`withdrawn_version`). That needs no clock, and also covers a connected sender who does not know of the withdrawal.

**Test.** `TestScenarios`: "a correction of a withdrawn sheet is asked about".

**Cost.** Withdrawing and then correcting a sheet needs one `confirm`.
