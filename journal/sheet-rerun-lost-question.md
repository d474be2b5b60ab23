# Other line endings closed the question about another day

Found by an independent test of the fixes to sheets.

**Symptom.** Yesterday's stock count counted unasked once it was corrected with the same file in CRLF.

**Cause.** The correction runs under a derived fingerprint, which the content index does not have.

**Fix.** It takes over the open question. It still runs, because empty lines affect how `tally` reads subtotals, and the stored digest does not tell them from line endings.

**Test.** `TestScenarios`: "other line endings keep the question about another day".
