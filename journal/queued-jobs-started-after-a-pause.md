# Queued jobs started after `ceres pause` had returned

**Found by** an independent test, without a script.

**Cause.** A pause closed admission, but not the run queue. The request also returned before the event loop had applied it.

**Fix.** A paused executor starts nothing, and its queued jobs move at their next review. The request waits for the event loop.

**Test.** `TestQueuedJobStartsOnlyAfterThePauseEnds`.
