# A formula's text result counted as saved

**Found by** a review of the recorded limits. A stale `nil`, empty text or item name counted, although its cells contradicted it. An independent test also saw `IFERROR` over two text cells refused.

**Cause.** Only numeric results were recalculated. An error was an infinity, and the difference of two is NaN.

**Fix.** The evaluator keeps a hash of text, and checks references, literals, `IF`, `IFERROR` and an exact `VLOOKUP`. A quantity that is the text of any other function is refused. Each operator propagates an error. Empty text in arithmetic may be an error or 0, as spreadsheets differ.

**Test.** `TestTextResultOfAQuantityIsChecked`, `TestTextResultOfANameIsChecked`, `TestLookupOfANameIsChecked`, `TestErrorPropagatesToIFERROR`

**Regression.** The check read a worksheet twice. An independent test saw the CPU time double, and a workbook near the XML limit refused, so text was no longer checked above 1 MiB of XML.

**Second fix.** Formulas are checked while the rows are counted. A large workbook keeps only 4,000 recent cells, and 12,000 hashes for catalogues; keeping 150,000 beside 20,000 totals exceeded the memory. A second pass follows only if a quantity is a formula and a number needs a discarded row. `XLOOKUP`, `INDEX` with `MATCH`, and `IFERROR` of an error cell are evaluated. Two workbooks with quantity formulas that had exceeded 16 MiB now take 13.

**Test.** `TestStaleTextOfALargeWorkbookIsRefused`, `TestLastRowOfALargeWorkbookIsChecked`, `TestNameFromINDEXOrAnErrorCellIsChecked`, `TestTextFormulasNearTheXMLLimitAreCounted`, `TestQuantityFormulasWithMostTotalsFitInMemory`

**Second regression.** An independent test saw a workbook of 32,000 rows with a `SUM` total exceed the memory, and others take 1.6 times the CPU time. The total read discarded rows, so a second pass followed, which now evaluated text too. A row that is not counted now causes that pass only if a counted one refers to it, and text is not checked above 4 MiB of XML. That workbook takes 13.5 MiB and 4.2 s, against 15 MiB and 6.0 s before both fixes (single runs at a load of about 50). A late formula that refers to an early row still needs the pass. 18 such workbooks fit, two of them in exactly 16 MiB; before both fixes they took at most 15.5. Test: `TestQuantityFormulasWithMostTotalsFitInMemory`, `TestStaleTotalThatAQuantityReadsIsRefused`.

**Open.** Above 4 MiB of XML, all saved text counts: `TestKnownBugStaleTextOfTheLargestWorkbooksCounts`. A name, a status or empty text from another function counts as saved: `TestKnownBugStaleNameOfAnUnknownFunctionCounts`. Refusing it would refuse ordinary workbooks, and the module has no room for a whole spreadsheet engine.

**Time.** In single runs at a load of 38 on 32 cores, 17,000 lookups took 2.7 s instead of 2.3, and with quantity formulas 2.7 instead of 3.6. A worksheet of 7.6 MB with three text formulas a row took 6.4 s instead of 4.1, and takes 4.5 s without its text checks.

**Cost.** The fixes of this batch needed about 50 KB more module than the largest input left. Reading ZIP entries without `zip.File.Open` saved 80 KB, so 4.15 MB still fit. Turning off inlining per package saved 14 KB at most. The second fix and those of dates and balances needed 80 KB more. Compiling the Go runtime package, and only that, without bounds checks saved 60 KB.
