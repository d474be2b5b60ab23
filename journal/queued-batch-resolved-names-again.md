# A batch with `--queue` resolved shared names on each attempt

**Found by** an independent test of the clients, from the code; a scripted transport showed it. If the batch's own lookup had failed and the mesh then returned, each attempt resolved the names anew, and the outbox did once more. A publication in between gave one job ID two specs, so a saved job could be reported as a mismatch or a rejected entry.

**Fix.** Each job of such a batch resolves its names once, before its first attempt, and passes the digests to the outbox too.

**Test.** `TestQueuedSubmissionResolvesNamesOnce`.
