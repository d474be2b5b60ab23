# Wrong sheets that equal correct ones

**Found by** independent tests of the built-in programs, and a review of the recorded limits.

A job is a function of its bytes, and has no clock. Each of these files is also a correct sheet, so a rule that refuses the one refuses the other.

| Wrong sheet | Correct sheet with the same bytes | Test |
| --- | --- | --- |
| A total of 130, 210 and 260, miscalculated as 510, under an unknown label | Four sites, of which the last has 510 | `TestKnownBugMiscalculatedTotalUnderUnknownLabelCounts` |
| A row entered twice in an undated log in which equal rows are usual | Two equal deliveries. Refusing them [failed 6 logs in 10](tally-chance-repeats.md). | `TestKnownBugRowEnteredTwiceInUndatedLogCounts` |

These pairs differ only in words that no list has. A list can grow, but the pair then exists in the next language.

| Wrong sheet | Correct sheet | Test |
| --- | --- | --- |
| `imeharibika` (spoiled) under `Hali` (condition) | `Morogoro` under `Mkoa` (region) | `TestKnownBugUnknownStatusUnderAnUnknownTitleCounts` |
| `mbovu` (rotten) under `Category` | `nafaka` (grain) under `Category` | `TestKnownBugUnknownStatusInADescriptiveColumnCounts` |
| 2026-06-30 under `Mwisho wa matumizi` (end of use), in a count of 2027 | The same under `Siku ya kufika` (day of arrival) | `TestKnownBugExpiredRowUnderAnUnknownTitleCounts` |

`tally` could refuse both files of a pair, but each correct one is ordinary: that [refused 64 of 102 usual titles](tally-unknown-title.md). No rule is right for both, so these are limits, which the manual states.

Two more were listed here, and a review showed that they are open bugs:

- A count of `9-Jan` is not compared with the expiry 2026-12-31: `TestKnownBugExpiredRowWithoutYearCounts`. The job has no clock, but the sum knows the sheet's day, and could compare it if `tally` reported the expiry. That was not tried. A `Year` column or a dated title dates the rows.
- The remarks `20mbovu` and `HS:20` (hors service) pass for codes: `TestKnownBugUnknownWordJoinedToANumberCounts`. Other unknown words in remarks are refused, and these could be too, with `20vidonge` (tablets) and the customs chapter `HS:20`. Accepting them is a trade-off.
