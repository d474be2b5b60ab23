# The outbox dropped a repair that it reported as queued

**Found by** an independent test of the clients. A file with an empty line was queued, repaired and queued again. Only the rejected file reached the mesh.

**Cause.** An entry with the same ID and options was taken for a repetition, but the ID's fingerprint ignores empty lines. A direct repair had the same fault while the first file was pending: it read "saved", and never ran.

**Fix.** A repetition has equal bytes too. A direct request with other bytes than the pending job waits for its outcome, or times out.

**Tests.** `TestQueuedRepairOfAnEmptyLineIsKept`, `TestRepairOfAPendingFileIsNotReportedAsSaved`. The second case was not run on real nodes.
