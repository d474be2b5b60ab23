# One run of the headline load refused 9% of its jobs

**Found by** a comparison with 0.2.0 on one machine. The first run of `22750b6` missed 3,729 of 40,000 jobs, and the other two none. 0.2.0 missed 0, 41 and 0. That run had waited longest for a busy host.

**Cause.** Not traced. Nine later runs of each build, alternated on quieter hosts, missed no job: six at `aea0c60` and three at `be21071`. A regression that shows only on starved processors is not ruled out; `TestSaturatedProcessorsKeepTheGoodputOnEverySeed` shows that weakness in the simulator.
