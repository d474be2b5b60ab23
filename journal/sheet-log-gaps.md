# A decision after a recovery had no effect

Found by an independent test of the operator's tools.

**Symptom.** After the severe step, a withdrawal was confirmed, and the sum still counted the sheet.

**Cause.** A request took a lost entry for the end of the log and wrote there. The sum applied the older entries after it.

**Fix.** A request reads across up to four consecutive lost entries, and appends after the last. Beyond a longer gap, an entry [overrides only decisions that it has read](restored-decisions.md#entries-whose-order-is-unknown).

**Test.** `TestScenarios`: "a decision follows the entries behind a lost one". `TestDecisionFollowsALongGap`.

**Cost.** Four more concurrent reads for each log of decisions or days that a request reads.
