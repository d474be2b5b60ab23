# Pasted blocks and repeated waybills added up

**Found by** an independent test of the built-in programs. A file appended to itself gave twice its total, as did `WB-17` and `WB 17`.

**Cause.** Copies were found only if all rows of an item were equal. Identifiers were hashed as typed, together with the date.

**Fix.** One set has a hash of each waybill row without its date, each other dated row, and each pair of adjacent undated rows. Identifiers are hashed by their letters and numbers.

**Test.** `TestRepeatedRowsAreRefused`, `TestLargestDatedSheetFitsInMemory`

**Cost and wrong guesses.** Two equal deliveries of one day must be combined, or have waybills. The rule also refused [deliveries that are equal by chance](tally-chance-repeats.md). The densest input, 4.15 MB in 350,000 rows, took 13 MiB for 9.5, and 3.9 to 4.5 s for 3.3, at a load average near 40. Buckets that grew by copying, and folding each identifier to a string, doubled the time of a large sheet.
