# Dropping a mistaken correction removed another site's sheet

Found by an independent test of the clients.

**Symptom.** `correct` was given another site's counted file. The printed `withdraw` then removed 3,000 kg without showing them.

**Cause.** The file is that site's sheet, which the correction made undecided. `withdraw` showed totals only for counted sheets.

**Fix.** A correction that lacks totals of its target is refused, and stores nothing, if both sheets count. A queued one cannot be refused, so the commands show the totals of undecided sheets too, and the page those of undecided corrections.

**Test.** `TestCorrectionWithAnotherCountedSheetChangesNothing`, `TestWithdrawalShowsTheTotalsOfAnUndecidedSheet`.
