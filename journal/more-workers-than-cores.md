# More workers than cores delayed saved jobs to 98 s

**Found by** an independent test of the core, with `--workers 6` on one core.

**Cause.** Permits follow the number of workers, and the speed score counts CPU time, so sharing a core was invisible.

**Fix.** A node runs at most one worker per core that its affinity mask and CPU quota allow, and logs a reduction. Fewer permits alone would not do, because unsaved runs slow the saved ones as much. Go rounds a quota up, to at least two cores.

**Test.** `TestWorkersDoNotExceedTheCores`. A quota was not tested.
