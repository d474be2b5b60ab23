# An undecided correction was asked about on the wrong day

Found by an independent test of the fixes to sheets.

**Symptom.** The target's day was complete with the old total, and the printed `ceres replace` was refused.

**Cause.** Days were compared only for replacements in effect.

**Fix.** Versions that still need an answer about each other are compared too, so both days ask for `ceres assign`.

**Test.** `TestScenarios`: "an undecided correction in another day is asked about on both".
