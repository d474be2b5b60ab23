# A fresh workbook was refused as stale

**Found by** an independent test of the third set of fixes to the built-in programs. LibreOffice had calculated `IFERROR(IF(C3/D3<1,"Low","Good"),"")` with an empty D3.

**Cause.** The evaluator compared an error as a number, took an empty cell for 0 in `MIN`, took a rounding error for true, and ignored spaces in a lookup.

**Fix.** It follows a spreadsheet in all four. A name or status that depends on an error cell counts as saved, because text such as `#1` is not told from one.

**Test.** `TestConditionsFollowASpreadsheet`, `TestLookupDoesNotIgnoreSpaces`, `TestTextResultOfAnErrorCellIsAccepted`
