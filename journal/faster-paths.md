# The three faster paths

## Problem

The baseline needs about 13 round trips per job. The floor on field links is 3: the two-level barrier, with the lease and the accept hidden inside it.

## Each path's own gain

Commit `d6079e6` has one switch per path. Simulator, seed 1, one run each: `ceres-sim run headline --duration 30s --tune HasSingleBallot=true,...` (1,000 devices, 2,000 jobs/s).

| Paths | p50 | p90 | p99 | Missed | Messages per job |
| --- | --- | --- | --- | --- | --- |
| none | 844 ms | 1,044 ms | 9.8 s | 2.6% | 104 |
| 1: one ballot | 327 | 401 | 498 ms | 0.002% | 61 |
| 2: early barrier | 490 | 761 | 10.2 s | 2.7% | 105 |
| 3: carried barrier | 841 | 1,028 | 10.7 s | 2.5% | 104 |
| 1 and 2 | 205 | 292 | 419 ms | 0.010% | 62 |
| all | 204 | 267 | 405 ms | 0.017% | 62 |

Path 1 removes the misses, because a quick job's input never leaves the submitter (see baseline.md). Path 3 gains only 25 ms at p90 and 14 ms at p99. I had expected the target to depend on it. Most of that gain is had without it: the runner keeps unanswered requests across a view change and restarts them in the new epoch, and the decision travels with that epoch's first rounds.

With real processes (100 nodes, field links and churn, 100 jobs/s, three alternating runs) the three together took p50 from 645 to 757 ms down to 208 to 215 ms, and p99 from 904 to 1,050 ms down to 352 to 429 ms.

At first they *lowered* the saturated rate of 5 nodes, from 5,897 to 3,553 jobs/s in adjacent runs. throughput.md has the cause.

## What "never" costs

Commit `f9af522` replaces the barrier of an unmarked write by a timed lease: a device confirms if it has seen a quorum within 6 s.

| | p50 | p90 | p99 | Confirmations on the minority side |
| --- | --- | --- | --- | --- |
| barrier | 205 ms | 263 ms | 393 ms | 0 |
| timed lease | 121 ms | 193 ms | 379 ms | 148 |

The last column is from `ceres-sim run partitions --devices 200 --duration 20s --rate 2000` for the lease, and from every partition run for the barrier. The barrier costs 84 ms at the median and almost nothing at p99, which is set by groups with a dead member; those need a barrier for their marks either way. The lease breaks P4 and does not ship.
