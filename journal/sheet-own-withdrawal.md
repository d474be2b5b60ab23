# An old answer hid a later withdrawal

Found by an independent test of the fixes to sheets.

**Symptom.** B was confirmed as a later version of the withdrawn A, and then withdrawn itself. A queued correction of B counted unasked.

**Cause.** B's answer about A was taken as an answer about B. The model of `TestSumFollowsTheManual` had the same mistake, and three of its 100 histories failed after the fix until it was corrected.

**Fix.** Only a later version can answer for a withdrawal.

**Test.** `TestScenarios`: "a sheet's answer does not cover its own withdrawal".
