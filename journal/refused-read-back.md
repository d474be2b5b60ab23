# 770 jobs that could not be read back

**Found by** a run of T21 on 49 machines with `--linger 8s`. The detail line was not kept, and stopped nodes were blamed.

**Reproduction.** Four `ceres bench` processes of `43c938f` shared a mesh of 33 nodes on one busy machine, with 1 Mbit/s field links, 10 jobs/s and a burst of 250 jobs/s until 10 s before the end. Each read 2,000 jobs back, in one run for each setting:

| `--linger` | Unreadable of 8,000 |
| --- | --- |
| 1 s | 1,814 |
| 8 s | 0 |
| 60 s | 0 |

**Cause there.** All four examples were a 429 of the congestion limit, not a stopped node or a missing job. `--linger` is also the read-back's deadline, after which a read has three attempts. The read-back is itself a burst, and the original run had up to 98,000 reads for its 8 s, behind backhauls. This is a smaller workload than the original, whose records are gone, so it shows a sufficient cause and not that run's.

**Fix.** The error counts the reads that were still refused, and quotes an example. The run fails as before.

**Test.** `TestErrorTellsRefusedReadsFromLostJobs`.
