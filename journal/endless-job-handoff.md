# Endless jobs on a shared core run twice

An independent test gave nine endless jobs to three nodes, each with three workers on one core. They ran 13 and 10 times, and 9 times on the release. Every outcome was right. This bug is open. Since `--workers` is at most the usable cores, it takes other processes on those cores.

**Cause.** A run is offered to another worker 15 s after its time limit *without* the [margin](false-time-limit.md): after 20 s at a score of 500. With the margin, three endless jobs on one such core take 30 s. Jobs within the limit are handed off as before.

**Tried.** Adding the margin gives a timeout of 25 s. The simulated jobs still ran twice, and `TestStarvedRunsCommitInTime` failed, because a client got no outcome for its starved job. A timeout of 31 s ends the repetition, but two starved workers in a row would then exceed the 60 s of P4.

Keeping a run that advances fast enough ran the nine jobs 9 times, but [made a saved job late](advancing-run-delayed-the-handoff.md), and was undone.

**Tests.** `TestKnownBugThreeEndlessJobsOnOneCoreRunTwice` and `TestKnownBugFourEndlessJobsOnOneCoreRunTwice`, expected to fail.
