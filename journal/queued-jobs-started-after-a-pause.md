# Queued jobs started after `ceres pause` had returned

**Found by** an independent test, without a script.

**Cause.** A pause closed admission, but not the run queue. The request also returned before the event loop had applied it.

**Fix.** A paused executor starts nothing, and its queued jobs move at their next review. The request waits for the event loop.

**Cost.** That fix moved the saved jobs of all pausing devices to the remaining workers. On real nodes with 2, 2, 2, 2 and 1 workers, 20 endless jobs took 87 s after four had paused.

**Second fix.** A pausing device takes no further job and grants no permit to a waiting one, but starts the jobs that hold its permits, unless another worker is sooner. `ceres pause` returns when the last has started, or after 20 s. The same run committed 24 jobs 7 s after the commands returned, which took 5 to 13 s. A stopping node does not wait.

**Wrong guesses.** Keeping only queued jobs missed those that were between two declined dispatches. Counting every job of a batch as started missed those that the sandbox returns.

**Tests.** `TestQueuedJobStartsOnlyAfterThePauseEnds`, `TestPauseCompletesOnceTheSavedJobsHaveStarted`, `TestQueuedSavedJobsCommitInTimeAfterMostWorkersPause`.
