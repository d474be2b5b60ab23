# A correction left its target counted

Found by an independent test of the fixes to sheets.

**Symptom.** `ceres correct` exited with 0 and the sum had both versions, 800 kg for 500, if the file differed from a rejected sheet only in an empty line.

**Cause.** Running the file again made it a correction of the rejected sheet, in place of the named one. A rejection by an older `tally` took the same path.

**Fix.** A correction keeps its target. The rejected sheet stays until it is withdrawn or corrected, like any other. Replacing it too was rejected on paper: it may itself correct a third sheet, which would leave the sum.

**Test.** `TestScenarios`: "a correction keeps its target if a rejected sheet has its fingerprint", "a correction keeps its target if an older tally has rejected its file".
