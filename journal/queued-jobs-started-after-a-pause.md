# Queued jobs started after `ceres pause` had returned

**Found by** an independent test, without a script.

**Cause.** A pause closed admission, but not the run queue. The request also returned before the event loop had applied it.

**Fix.** A paused executor starts nothing, and its queued jobs move at their next review. The request waits for the event loop.

**Cost.** If most workers pause, their saved jobs took 70 to 79 s on the last one, against 49 s in one run before. Undoing this fix still missed 60 s in `TestQueuedSavedJobsCommitInTimeAfterMostWorkersPause`, so it stays.

**Test.** `TestQueuedJobStartsOnlyAfterThePauseEnds`.
