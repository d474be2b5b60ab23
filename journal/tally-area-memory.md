# Deliveries with two area columns exceeded the memory

**Found by** an independent test of the fixes to the built-in programs. The sheet had 4.15 MB and 20,000 sites, within every documented limit. No release had this.

**Cause.** The set of row hashes was added, and each total grew from 80 to 96 bytes.

**Fix.** A total has 80 bytes again, and the output is written in chunks, because a full heap lacked 1 MiB of contiguous memory. Names of sites and areas are folded through a cache, which makes less garbage.

**Test.** `TestLargestSheetWithAreasFitsInMemory`

**Cost and wrong guesses.** The set of row hashes still costs time: 345,000 distinct rows took 3.1 to 3.3 s, and 2.8 s in the last release, at a load average near 20. Equal rows were slower only because of the test for ditto marks, which now rejects most names by their size.
