# A merged table omitted a queued sheet with exit code 0

**Found** by an independent test of the API.

**Cause.** `list --format merged-csv` did not read the outbox, as `sum --prefix` does.

**Fix.** It does, before the listing.

**Test.** `TestMergedTableReportsQueuedJobs`.
