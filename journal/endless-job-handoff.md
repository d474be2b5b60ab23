# Endless jobs on a shared core run twice

An independent test gave nine endless jobs to three nodes, each with three workers on one core. They ran 13 and 10 times, and 9 times on the release. Every outcome was right.

**Cause.** A run is offered to another worker 15 s after its time limit *without* the [margin](false-time-limit.md): after 20 s at a score of 500. With the margin, three endless jobs on one such core take 30 s. Jobs within the limit are handed off as before.

**Tried.** Adding the margin gives a timeout of 25 s. The simulated jobs still ran twice, and `TestStarvedRunsCommitInTime` failed, because a client got no outcome for its starved job. A timeout of 31 s ends the repetition, but two starved workers in a row would then exceed the 60 s of P4.

**Fix.** The sandbox's watchdog reports a run's CPU time. A run stays while its rate reaches the time limit within 35 s of the job's arrival on the worker. A frozen run still moves after 20 s, and a takeover gets no extension. The real nodes ran the nine jobs 9 times instead of 12.

**Cost.** A run that freezes just before its end moves up to 15 s later, which leaves time for one healthy worker but not for a second starved one. Four endless jobs on one core of score 500 still run twice, because they need 40 s: `TestKnownBugFourEndlessJobsOnOneCoreRunTwice`.

**Tests.** `TestEndlessJobsOnSharedCoresRunOnce`, `TestStarvedRunsCommitInTime`, `TestCPUTimeIsReportedOnlyWhileItsRequestRuns`.
