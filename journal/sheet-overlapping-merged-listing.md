# A merged listing that overlapped a correction had both versions

Found by an independent test of the clients.

**Symptom.** On a slow link, 1 of 12 runs of `list --format merged-csv` had 5,000 kg too much, and exited with 0.

**Cause.** The [fix of the sum](sheet-overlapping-sum.md) was in the node, and `list` resolves sheets in the client.

**Fix.** Both use `Records.CompleteLogs`. The client reads the incomplete logs by listing again.

**Test.** `TestMergedListingThatOverlapsACorrection`.

**Cost.** One more listing for each round of incomplete logs.
