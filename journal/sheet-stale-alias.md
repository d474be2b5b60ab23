# An alias outlived its assignment

Found by an independent test of the fixes to sheets.

**Symptom.** Yesterday's waybill was assigned to today, today's identical one was sent, and the assignment was undone. Today was complete without it, and sending it again changed nothing.

**Cause.** The second file was stored as a permanent alias of the first.

**Fix.** The resolver applies such an alias only while the original is in its day and the alias has no decision of its own.

**Test.** `TestScenarios`: "an alias ends with the assignment that caused it".
