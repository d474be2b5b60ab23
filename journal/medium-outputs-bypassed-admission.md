# Outputs of 32 to 256 KiB bypassed admission

**Found by** an independent test of the protocol. Without any fault, 1,000 jobs with 250 KB of output were saved in 9 s, and the last committed 131 s later.

**Cause.** Only outputs of 256 KiB or more were counted. Their estimate also began at 20 Mbit/s, and forgot an upload that had timed out, so a slow link looked both fast and empty.

**Fix.** Every output from 512 bytes counts until it is confirmed. Saving rests on the latest measured transfer, or on 1 Mbit/s without one. Unsaved outputs leave the uplink to a saved one that is overdue.

A sweep then showed that the first jobs on each worker were still saved, because compiling outlasted the save delay of 50 ms while the output's size was unknown. They now wait a second.

**Wrong guess.** Dividing the budget by all workers of the view saved no job of 8 MiB in a mesh where five of seven were paused. Workers that report a pause no longer count.

**Cost.** Fewer jobs are saved before they commit. The first job of a program on a worker is saved a second later.

**Tests.** `TestBatchOfMediumOutputsCommitsInTimeAndRunsOnce`, `TestFirstJobOfAProgramIsSavedAfterTheFirstRunSaveDelay`.
