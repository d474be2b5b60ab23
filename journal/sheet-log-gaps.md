# A decision after a recovery had no effect

Found by an independent test of the operator's tools.

**Symptom.** After the severe step, a withdrawal was confirmed, and the sum still counted the sheet.

**Cause.** A request took a lost entry for the end of the log and wrote there. The sum applied the older entries after it.

**Fix.** A request reads across up to four consecutive lost entries, and appends after the last. A longer gap still has the fault.

**Test.** `TestScenarios`: "a decision follows the entries behind a lost one".

**Cost.** Four more concurrent reads for each log of decisions or days that a request reads.
