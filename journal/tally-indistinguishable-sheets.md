# Wrong sheets that equal correct ones

**Found by** independent tests of the built-in programs, and a review of the recorded limits.

A job is a function of its bytes, and has no clock. Each of these files is also a correct sheet, so a rule that refuses the one refuses the other.

| Wrong sheet | Correct sheet with the same bytes | Test |
| --- | --- | --- |
| A total of 130, 210 and 260, miscalculated as 510, under an unknown label | Four sites, of which the last has 510 | `TestKnownBugMiscalculatedTotalUnderUnknownLabelCounts` |
| A row entered twice in an undated log in which equal rows are usual | Two equal deliveries. Refusing them [failed 6 logs in 10](tally-chance-repeats.md). | `TestKnownBugRowEnteredTwiceInUndatedLogCounts` |
| A count of `9-Jan`, made in 2027, with the expiry 2026-12-31 | The same count, made in 2026 | `TestKnownBugExpiredRowWithoutYearCounts` |

**Open.** The last two, and [an unknown word under `Category`](tally-unknown-title.md), are trade-offs and not limits: `tally` could refuse each, at the price of many ordinary sheets. A missing year can change the answer in every row with an expiry date, so a rule for it would refuse `28-Jan` beside 2027-06-30, which 0.2.0 sums. A `Year` column dates the rows.
