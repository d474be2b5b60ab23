# A correction counted on another day

Found by an independent test of sheets and sums.

**Symptom.** The correction of a sheet that was assigned to yesterday counted today, if its file had been sent and withdrawn before.

**Cause.** The day was only in the first entry of the log, which the earlier sending had written.

**Fix.** The resolver asks on both days while a sheet and its replacement differ in their days. One `assign` answers.

**Test.** `TestScenarios`: "versions in different days are asked about".
