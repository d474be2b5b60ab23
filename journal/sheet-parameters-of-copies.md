# Jobs with different parameters were taken for copies

Found by an independent test of the clients.

**Symptom.** Three jobs of one program, with one input and three arguments, summed to 100 kg for 300.

**Cause.** Duplicates were found by their inputs alone.

**Fix.** Except for the releases of `tally`, a duplicate also has equal parameters and output.

**Test.** `TestJobsWithOtherParametersOrOutputsAreNoCopies`.
