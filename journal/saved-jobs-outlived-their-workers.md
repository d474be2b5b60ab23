# Saved jobs took 140 s after the largest worker stopped

**Found by** an independent test of the protocol, with devices of 8, 1 and 0 workers.

**Cause.** A device saved 20 s of work for each of its own workers, whatever capacity would survive it.

**Fix.** The mesh saves at most twice the permits of its weakest majority, divided among the devices by their own permits, and at least one each. Bounding a device by the sum of the others would have missed two large devices that go together. Equal workers keep all their permits.

**Cost.** With 8, 1 and 0 workers the first device saves 3 jobs at a time, not 16. The others still run, unsaved.

**Test.** `TestSavedJobsCommitAfterTheLargestWorkersStop`.
