# An expired row counts if its first date is that of manufacture

**Found by** an independent test of the fixes to the built-in programs, which also saw `09Jan2027` refused beside an expiry date. 0.2.0 had summed that sheet.

**Cause.** Only the first readable date and the first expiry column were compared. `Date received`, `Best before` and [a title's date](tally-title-date.md) were not read.

**Tried and undone.** The first fix compared every date with every expiry, and refused valid stock beside a `Project end date`. The second ranked the columns by their titles. An independent test then saw expired rows counted that had been refused before: under `_submission_time` or `Week ending` beside a `Date received`, under `Scheduled count date`, and with `Batch expiry` after `Best before`. Valid stock was refused beside `Target delivery date` or `Price valid until`. No list of title words told these dates apart, so the earlier rule is back.

`09Jan2027` was then read if the only dates were an expiry and a column such as `Date`. An independent test saw expired rows counted in sheets that had been refused before: with an empty or ditto `Date`, or beside `Last updated` or `Best by`. That is undone too: `TestExpiredRowWithCompactDatesIsRefused`.

**Fix.** Each earlier attempt replaced the first date by a guess. The first date and the first expiry are now compared as before, and other dates only add refusals, if each word of their label is on a short list (`countdate.go`). An empty cell or a ditto mark has the date above it, and rows above a column's first date get that one. `09Jan2027` is read unless a date of unknown meaning could expire a row; then the sheet is refused as before.

**Regression, undone.** `Next count date` and `Contract expiry` at first yielded to a column that is understood. An independent test saw `Date filled out` yield to a `Month` without a date, and an expired row counted. Nothing replaces the first date or expiry now: `TestFirstDateIsComparedUnderAnyTitle`.

**Test.** `TestExpiredRowWithOtherDatesIsRefused`, `TestExpiredRowWithEmptyOrDittoDateIsRefused`, `TestCorrectReportsAreCounted`, `TestCompactDateBesideAnUnclearDateIsRefused`, `TestDateOfAnotherEventDoesNotExpireARow`

**Method.** The old and the new program ran on 15,702 files with known results: those of all tests and earlier finds, and generated sheets, workbooks and floods. That showed 50 regressions and a panic in drafts of these fixes. None is left. Sheets written by hand then showed new refusals of past rows in a ledger, of `PO 2045` as a year and of the placeholder 1970: `TestPastRowsOfALogDoNotExpire`.

**Cost.** Expired rows that 0.2.0 counted are refused, also under `Best before` and `Sell by`. A sheet whose first compact date is below row 1,000 is still refused.

**Open.** If the first date or expiry is of another event, valid stock is refused: `TestKnownBugOnlyDateOfALaterEventExpiresARow`, `TestKnownBugFirstDateOfAnotherEventExpiresARow`. Ignoring that date would count expired rows that it now stops. A date under an unknown title [cannot be compared](tally-indistinguishable-sheets.md).
