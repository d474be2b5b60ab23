# Paused workers counted as surviving capacity

**Found by** an independent test with devices of 4, 4 and 1 workers, the second paused. The first saved 10 endless jobs and stopped, and the last committed after 89 s.

**Cause.** The limit on saved jobs followed the view, which does not record pauses.

**Fix.** A worker whose reply says that it accepts no jobs counts without permits until it reports otherwise. The same run saves 5 jobs, which commit within 40 s.

**Cost.** A worker that refuses jobs for another reason, such as a full disk, lowers the limit too.

**Test.** `TestPausedWorkerDoesNotCountAsSurvivingCapacity`.

**Left.** Both tests are expected to fail.

- A device learns of a pause only when it looks for a remote worker: `TestUnreportedPauseDoesNotCountAsSurvivingCapacity`.
- A paused device starts no queued job, so its saved jobs move to the unpaused workers, however few. Nine endless jobs took 79 s on one worker: `TestQueuedSavedJobsCommitInTimeAfterMostWorkersPause`. Either `ceres pause` would have to wait until they have started, or no queued job could be saved.
