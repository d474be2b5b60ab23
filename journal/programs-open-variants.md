# Open variants in `tally` and `route`

**Found by** an independent test of the second set of fixes to both programs. No fix has been tried.

| Symptom | Cause |
| --- | --- |
| A repeated `Dispatch ref` row adds | "ref" names a document only beside certain other words. |
| `WET:20` and `20 decayed` count | They are taken for a document number and a date. |
| An expired row counts | The first date column is taken for the row's date, even `Manufacture date`. |
| A closing balance beside `Qty to order` is refused | Any order column makes it a remainder, and a signed loss is negated. |
| `09Jan2027` and `IFERROR` over two text cells are refused | The date is not read, and the difference of two texts is NaN. |
| A diagonal polygon's `radius` is ignored | Its width is that of its bounding box. |

The first two were refused until `1be63b8` accepted more ordinary sheets. The refusals are new since 0.2.0.

**Tests.** `TestKnownBugUnrecognizableRowsCount`, `TestKnownBugCorrectReportsAreRefused` and `TestKnownBugRadiusOfADiagonalPolygonIsIgnored` are expected to fail. None has the `IFERROR` case.
