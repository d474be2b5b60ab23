# Deliveries that were equal by chance were refused

**Found by** an independent test of the fixes to the built-in programs. The demo's log of 200 random deliveries failed about 6 times in 10. Its workload had been given waybills, which hid that. No release had this.

**Cause.** Two equal adjacent rows, or a repeated pair, were taken for a copy, however usual equal rows were in the sheet.

**Fix.** For rows without a date or an identifier, the sheet supplies the evidence. Such repeats add if at least 4 rows recur singly and outnumber them. A repeated block of 5 rows is always refused. The demo has its original workload again.

**Test.** `TestDeliveriesThatAreEqualByChanceAdd`

**Cost and wrong guesses.** In such a log, a row that was entered twice adds, as in the releases: the file equals one with two equal deliveries.
