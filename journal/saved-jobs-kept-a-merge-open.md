# Saved jobs of a fork kept listings incomplete

**Found by** an independent test of [the report of unmerged jobs](merge-fills-small-disks.md), which had caused it.

**Symptom.** While all workers were paused, listings and sums exited with 6 for as long as a saved job of the losing side waited, although every job was listed. The shards were reported as `timeout`, with advice to run `ceres recover`.

**Cause.** A holder looked for the new receipt in its own record, but one outside the job's new group never gets that write. A failed shard had only an error code, and a merge has none of its own.

**Fix.** Such a holder asks the group every 5 s, until a majority of voters has the record and one has the receipt. A failed shard has the field `merging`, for which the commands advise waiting. An export gives such a shard the cause `fork`.

**Tests.** `TestListingIsCompleteWhileMergedJobsWaitForAWorker`, `TestMergingShardsAreNoReasonToRecover`. On 7 real nodes the listing was complete 6 s after the merge's pause.

**Cost.** One read per holder and waiting job.
