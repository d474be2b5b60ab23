# Goods that expired before their delivery count

**Found by** an independent test of the fixes to the built-in programs. A row with the expiry 2026-09-30 counts beside 2027-01-08 under `Delivery date` or `Date delivered`, as in 0.2.0.

**Cause.** Such a column names a lot, so it is not the row's date, and its words are not among those of a receipt. A title's date is [not compared with deliveries](tally-title-date.md) either.

**Open.** No fix was tried for the columns. It needs two more words in a list that also decides for stock counts and titles, where `Delivery date` can be a planned one. Each earlier extension of these lists [caused a regression](tally-first-date-column.md). The column title `Date received` is compared.

**Test.** `TestKnownBugExpiredDeliveryCounts`
