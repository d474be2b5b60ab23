# Open variants in `tally` and `route`

**Found by** an independent test of the second set of fixes to both programs. Fixed: the [repeated `Dispatch ref`](tally-document-numbers.md), [`WET:20`](tally-remark-as-code.md), [`IFERROR`](tally-formula-text-results.md) and the [diagonal polygon](route-area-radius.md). So are the [date of manufacture and `09Jan2027`](tally-first-date-column.md). [`Qty to order`](tally-closing-balance-and-order.md) is fixed in part.
