# Setting the clock put a queued sheet on the wrong day

Found by an independent test of sheets and sums.

**Symptom.** A node that knew its date to be a day behind queued a sheet. Once the clock was set, the sheet counted yesterday.

**Cause.** The outbox did not store the doubt.

**Fix.** It stores it, and the sheet is saved without a day unless the mesh confirms that same date as today. A later attempt of the outbox no longer gives such a sheet a day either.

**Test.** `TestQueuedSheetKeepsTheDoubtAboutItsDay`; `TestScenarios`: "a queued sheet keeps the doubt about its day".

**Cost.** A sheet that is queued two days after the last one that its node saw, and sent on a later date, needs `ceres assign`.
