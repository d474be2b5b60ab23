# An export trusted a restored store that had been started

**Found by** an independent test of the operator's tools. An export of two directories exited with 0 and 50 of 100 committed jobs. One was an old backup, or had a truncated log, and its node had run without being admitted.

**Cause.** The export recognized a backup by its old view, and a truncation by the count of commits. The start had fetched the latest view and reset that count.

**Fix.** A node that finds its directory restored or relocated leaves a marker file, which its admission deletes. The export takes the records of such a store, but does not count it as that member's complete copy.

**Test.** `TestExportDistrustsARestoredDirectoryThatHasBeenStarted`.
