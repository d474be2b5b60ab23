# Deleting an empty line did not repair a sheet

Found by an independent test of the API and the clients.

**Symptom.** `ceres correct` returned the old rejection for a file that `ceres check` accepted.

**Cause.** The fingerprint ignores all empty lines, and `tally` does not.

**Fix.** Stored IDs depend on the fingerprint, so it stays. A correction with the fingerprint of a rejected sheet or of its target, but other bytes, runs under a derived one, as after an upgrade of `tally`.

**Test.** `TestScenarios`: "a repair that only deletes an empty line is run".
