# A job within the time limit committed as over it

The project's own records had this as a known defect, and an independent test saw `tally` fail one of five runs on a busy host.

**Cause.** The limit was scaled by the fastest of three samples of 1 ms, without a margin. Interrupts and cache misses count as the guest's CPU time, and the best millisecond escapes them. Even a finished run had its result replaced by the limit.

**Fix.**

- A finished run keeps its result.
- A run gets twice the time that the score implies. The save permits count that time, so a worker still holds at most 20 s of saved work (P4).
- The score that judges a run is the mean of 150 ms. The margin alone still [failed a job](partition-wrong-result.md).
- The margin ends at 20 s on a device that announced itself as fast. Deciding that by the current score would let a drop from 125 to 124 double the time of its saved jobs.

**Tests.** `TestCoreAtHalfItsScoreGetsEnoughTime`, `TestSustainedScoreIgnoresABurstOfSpeed`, `TestCPUTimeLimit` and `TestTimeLimit`. The simulator, whose endless jobs now run to the new limit, had no failure in 3,000 seeds from 913020000.

**Cost.** At a score of 500, an endless job runs for 10 s instead of 5, and a worker has two save permits instead of four. Each check of a limit takes 150 ms of CPU time.

**Left.** The margin falls from 2 at a score of 250 to 1 at 125 (`TestWeakCoreAtHalfItsScoreGetsEnoughTime`, expected to fail). A full margin there would let two saved jobs take 80 s. Classing those devices as slow would stop them from saving any job. No clock can tell a core that slowed by more than the margin, between samples, from a longer job.

**Missed at first.** An independent test found that the simulator's `burst` still ran jobs of 5 s, which were no longer the worst case; they now run to the limit. It also saw `ceres check` pass a job at 143% of the limit without comment. The command now says that the job may fail on other devices (`TestCheckWarnsOfARunAboveTheTimeLimit`).
