# Queueing a job over its damaged file stored nothing

**Found** by an independent test of storage. After a bit flip in a queued job and a queued sheet, both were queued again with exit code 9, and both were rejected when the mesh returned.

**Cause.** A repetition was compared with the entry in memory. The outbox's copy of a program was trusted in the same way.

**Fix.** A repetition compares the files too, writes those that differ, and ends a rejection for damage. The entry keeps its order, time and resolved digests. A program copy is verified before a new job relies on it.

**Test.** `TestQueueingAgainRepairsFiles`.

**Cost.** Each queued job hashes its program once.
