# A live export omitted a day's sum

**Found by** an independent test of the operator's tools. All sheets of a day had their own IDs and an open question. The export wrote no sum of that day, and exited with 0.

**Cause.** It took the days from the log of days, which only a sheet without an ID extends.

**Fix.** It adds the day of every exported ID.

**Test.** `TestExportSumsADayWhoseSheetsHaveTheirOwnIDs`.
