# `assign` moved an unrelated sheet

Found by an independent test of sheets and sums.

**Symptom.** After `replace B A` was undone, assigning B also moved A, unannounced.

**Cause.** The command moved every sheet that the request had loaded.

**Fix.** It moves the sheets that are connected by replacements in effect or intended. The response lists them, and the command shows their totals.

**Test.** `TestScenarios`: "an assignment leaves a sheet whose replacement was undone".
