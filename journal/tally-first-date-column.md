# An expired row counts if its first date is that of manufacture

**Found by** an independent test of the fixes to the built-in programs, which also saw `09Jan2027` refused beside an expiry date. 0.2.0 had summed that sheet.

**Cause.** Only the first readable date and the first expiry column are compared. `Date received`, `Best before` and [a title's date](tally-title-date.md) are not read.

**Tried and undone.** The first fix compared every date with every expiry, and refused valid stock beside a `Project end date`. The second ranked the columns by their titles. An independent test then saw expired rows counted that had been refused before: under `_submission_time` or `Week ending` beside a `Date received`, under `Scheduled count date`, and with `Batch expiry` after `Best before`. Valid stock was refused beside `Target delivery date` or `Price valid until`. No list of title words told these dates apart, so the earlier rule is back.

`09Jan2027` was then read if the only dates were an expiry and a column such as `Date`. An independent test saw expired rows counted in sheets that had been refused before: with an empty or ditto `Date`, or beside `Last updated` or `Best by`. That is undone too: `TestExpiredRowWithCompactDatesIsRefused`.

**Open.** `TestKnownBugExpiredRowWithOtherDatesCounts`. A row with an empty or ditto `Date` is not compared: `TestKnownBugExpiredRowWithEmptyOrDittoDateCounts`. `09Jan2027` is refused beside a valid expiry: `TestKnownBugCorrectReportsAreRefused`. `TestExpiredRowIsRefused` and `TestOtherDatesDoNotExpireARow` have the sheets that a fix must not change.
