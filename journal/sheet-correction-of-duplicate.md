# The correction of a duplicate counted beside the original

Found by an independent test of the clients.

**Symptom.** A file was sent as a sheet and under its own ID. Correcting the site's name under that ID gave a complete sum with both sites.

**Cause.** Nothing related a replaced copy to its original.

**Fix.** A sheet that is meant to replace a copy is meant to replace its original too. The resolver derives that, so stored corrections, revisions and an original that arrives later are asked about. `correct` and `replace` replace both, unless totals would leave the sum unasked.

**Test.** `TestReplacementOfACopyAnswersForItsOriginal`.

**Cost.** A request about the replacement of a job with its own ID also reads the sheets of that job's sites.
