# What slows the jobs of a discovery storm

## Problem

While 500 members join 500 in 30 s, p99 doubles. Three guesses had failed, all about placement. The first is kept for other reasons, and the others are patches in commit `ec002749`.

| Guess | p99 ms of 240 real processes, three runs | Simulated |
| --- | --- | --- |
| None | 576, 444, 372 | 367, 386, 366 |
| Views take too much processor time | 438, 419, 394 | |
| Joins should come in batches, 4 s apart | 504, 500, 1,111 | 402, 384, 383 |
| Joiners should hold no shard at first | 851, 786, 1,338 | 562, 577, 592 |

## Trace

The simulator now prints the mean phases of the slowest 2% of the jobs. `ceres-sim run join-storm --rate 500` showed that 162 of their 306 ms passed in the wait for the proof of a majority, and not in the groups.

A member stops answering polls once it has accepted a view that adds over 2% of the members, because the poll's quorum might be no majority of that view. Every view of the storm is that large. So once a second all jobs waited for the view to be decided and installed. That also explains why batches did not help: they make each such wait longer.

## Fix

A view that follows a large change announces that its own successor may change up to 12% of the members. Polls in it need half of that many more replies. It does not when the polls would then need over two thirds of the members that are not remote.

| Seeds 1 and 2, simulated | Before the storm | In the storm, before | After |
| --- | --- | --- | --- |
| p99 ms | 139, 137 | 306 (seed 1) | 187, 185 |

None is missed. That is 1.35 times the quiet figure. The first view of a storm still stops the polls. This has not been measured on real processes.

## The cold start

A view grew by at most a quarter, to bound the repair that it causes. A mesh without a confirmed job has nothing to repair, so from 64 members it now grows by three quarters. Without that threshold, the start of camps behind NATs exceeded its budget of messages and mappings. In the simulator 1,000 devices are ready after 17 s instead of 23, or 12 without the threshold.
