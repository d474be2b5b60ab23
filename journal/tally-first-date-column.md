# An expired row counted if its first date was that of manufacture

**Found by** an independent test of the fixes to the built-in programs, which also saw `09Jan2027` refused beside an expiry date. 0.2.0 had summed that sheet.

**Cause.** Only the first date column and the first expiry column were compared. A date without separators was one word.

**Fix.** Each expiry, including `Best before`, is compared with the first date of the row that is not titled as a future one, with each date of counting or receipt, and with [a date in a title row](tally-title-date.md). That date has its earlier reading, because refusing `09/01/2027` above the expiry `06/2027` would refuse many ordinary counts. Letters are separated from digits.

**Regression.** The first fix compared every date, except those with a word from a list. A second independent test saw valid stock refused beside a `Project end date` or an `Expiry alert date`, and an expired row counted because its only date was a `Review date`. A later date with an unknown title is now read only in a row that has no other.

**Test.** `TestOnlyTheDateOfTheCountIsCompared`, `TestEveryDateIsComparedWithEveryExpiry`, `TestCorrectReportsAreCounted`

**Cost.** A 4.15 MB sheet with both dates took 2.7 s instead of 2.0 s, in one run each on a loaded machine.
