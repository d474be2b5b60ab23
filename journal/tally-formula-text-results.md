# A formula's text result counted as saved

**Found by** a review of the recorded limits. A stale `nil`, empty text or item name counted, although its cells contradicted it. An independent test also saw `IFERROR` over two text cells refused.

**Cause.** Only numeric results were recalculated. An error was an infinity, and the difference of two is NaN.

**Fix.** The evaluator keeps a hash of text, and checks references, literals, `IF`, `IFERROR` and an exact `VLOOKUP`. A quantity that is the text of any other function is refused. Each operator propagates an error. Empty text in arithmetic may be an error or 0, as spreadsheets differ.

**Test.** `TestTextResultOfAQuantityIsChecked`, `TestTextResultOfANameIsChecked`, `TestLookupOfANameIsChecked`, `TestErrorPropagatesToIFERROR`

**Open.** A name, a status or empty text from another function counts as saved, as does text after the first 30,000 cells: `TestKnownBugStaleNameOfAnUnknownFunctionCounts`. Refusing it would refuse ordinary workbooks with `INDEX` or a named range.

**Regression.** The check reads a worksheet twice. An independent test saw the CPU time double, and a workbook near the XML limit refused. In a workbook of over 1 MiB of XML, every text result now counts as saved again, also that of a quantity: `TestTextFormulasNearTheXMLLimitAreCounted`, `TestKnownBugStaleTextOfALargeWorkbookCounts`.

**Cost.** The fixes of this batch needed about 50 KB more module than the largest input left. Reading ZIP entries without `zip.File.Open` saved 80 KB, so 4.15 MB still fit. Turning off inlining per package saved 14 KB at most.
