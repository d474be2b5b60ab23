# Paused workers counted as surviving capacity

**Found by** an independent test with devices of 4, 4 and 1 workers, the second paused. The first saved 10 endless jobs and stopped, and the last committed after 89 s.

**Cause.** The limit on saved jobs followed the view, which does not record pauses.

**Fix.** A worker whose reply says that it accepts no jobs counts without permits until it reports otherwise. The same run saves 5 jobs, which commit within 40 s.

**Cost.** A worker that refuses jobs for another reason, such as a full disk, lowers the limit too.

**Test.** `TestPausedWorkerDoesNotCountAsSurvivingCapacity`.

**Second fix.** A device with a free worker asked nobody, and so missed the pause. A worker that is paused, suspended or out of disk space now sends its load to 48 workers at once, and then to 8 every 2 s. A report expires after five such cycles, so a lost resume lowers no limit for long. The message is the `LoadReply` of 0.2.0. On real nodes with 8, 8 and 1 workers, the last commit came after 25 s instead of 65 s. `TestUnreportedPauseDoesNotCountAsSurvivingCapacity` shows it.

**Left.** A device of 0.2.0 announces nothing. If one device pauses just after another has saved jobs, and that one then stops, the jobs can still miss 60 s: `TestKnownBugSavedJobsMissTheirDeadlineAfterAPauseAndACrash`. The pausing device holds none of them. Every pause would have to last 20 s, or each device could save only what the smallest worker can run.
