# A withdrawn copy hid the counted one

Found by an independent test of the fixes to sheets.

**Symptom.** Two identical jobs were in one day, their original in another, and one of the two was withdrawn. The upgrade took the day from 100 kg to 0, complete both times.

**Cause.** The [fix for assigned copies](sheet-assignment-of-copies.md) chose a new original in each day, even a withdrawn one.

**Fix.** That choice is removed. Copies whose original is in another day are in conflict, as in the release, also if an earlier release has stored them.

**Test.** `TestScenarios`: "a withdrawn copy does not hide the counted one", "an assignment leaves an equal job".

**Cost.** Two such copies need one answer.

## Assigning a withdrawn sheet

A lead from an independent test of the clients. The assignment made an equal job of the new day a duplicate, which left that sum unasked, and let one of the old day count again. A withdrawal now covers the copies of the day in which it was made (`TestAssigningAWithdrawnSheetChangesNoSum`).
