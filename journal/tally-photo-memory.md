# A workbook with a photo exceeded the memory limit

**Found by** an independent test of the built-in programs. It had 18,000 totals in 3.99 MB.

**Cause.** The whole ZIP file stayed in memory.

**Fix.** Parts that are not XML are released. The collector's limit is 11 MiB instead of 12.

**Test.** `TestMostTotalsWithAPhotoFitInMemory`

**Cost and wrong guesses.** Releasing the photo alone left a peak of 15.5 to 16 MiB, because garbage filled the room. With the lower limit it is 14 to 15.5 MiB. At 10 MiB a large form export needed more, not less. A repeat group of 20,000 sites also exceeded the limit, so submissions now count towards the 3 MiB of names.
