# A correction dropped the question about another day

Found by an independent test of sheets and sums.

**Symptom.** Yesterday's waybill was sent again and asked about. After one row was corrected, it counted on both days.

**Cause.** Only the latest version was checked for repeated content.

**Fix.** The question is open while any version has it unanswered (`findUnanswered`).

**Test.** `TestScenarios`: "a correction keeps the question about another day".
