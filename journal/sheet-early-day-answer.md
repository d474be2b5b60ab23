# The doubt about a device's clock had no answer

Found by an independent test of the fixes to sheets.

**Symptom.** After one sum on a clock that was a day behind, every later sheet of the day's first sender made two days incomplete.

**Cause.** The [stored question](sheet-early-day.md) covered that device for the whole day.

**Fix.** Assigning one of its sheets to the day that it chose ends the doubt. A sum stores each sheet that it asks about, so those keep their questions. Dropping the doubt altogether was rejected on paper: a clock that is still ahead would send later sheets to the wrong day unasked.

**Test.** `TestScenarios`: "an assignment to the sender's own day ends the doubt about its clock".

**Cost.** A device that really was ahead needs one more `ceres assign` when that day comes.
