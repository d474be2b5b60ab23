# An export applied a decision that a recovery had given up

**Found by** an independent test of upgrades and recovery. The severe step gave up a confirmation, and a later withdrawal reused its record's ID. An export with the abandoned directories gave 101 kg for 1 kg, with exit code 0.

**Cause.** The sum received the first outcome of a job, whatever its state, and kept it. Hidden records were skipped before their conflict was counted.

**Fix.** A sum receives only a committed outcome. Any other job is pending for it, so the day is incomplete. A conflicting outcome is exported even if its job is hidden, which gives exit code 7.

**Test.** `TestSumUsesOnlyTheCommittedOutcomeOfADecision`.
