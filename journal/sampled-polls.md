# Sampled polls and marks that need no leader

At `53b4c6b` the headline job took 243 ms at the median and 490 ms at p99, against a floor of 118. Two waits explained it. Every job needed a barrier round through the leader, which is six one-way delays beside the job's own four. And each job whose group had a dead member, about 4%, waited for a timeout and then for a second round. With slow disks on a sixth of the machines p99 was 870 ms, because a write waited for the slowest of seven.

Figures are p50/p99 in ms. They are simulated at 1,000 devices and 2,000 jobs/s unless stated, one run each unless a range is given, and come from the prototypes. [real-machine-latency.md](real-machine-latency.md) continues from there.

## Showing the majority

A write that the whole group has accepted is safe without a barrier. It needs one only so that a minority commits nothing, and that can be shown by a sample.

| Option | Headline | Eight sites, 42 jobs/s | Verdict |
| --- | --- | --- | --- |
| Rounds, as before | 206/424–433 | p99 419 | |
| Rounds with the marks below | 206/328 | p99 236–249 | Kept for sites |
| Ask a true majority directly | 189/252 | | Too many datagrams on one uplink |
| Always sample | 125–129/145–146 | p99 224–235, with 0.71 instead of 0.45 Mbit/s per backhaul; 307/1,024 against 166/357 on 2 Mbit/s | Overloads a thin backhaul |
| **Sample on uniform links, and use rounds with sites, on a LAN and under congestion** | 125–129/145–146 | as rounds | Chosen |

A smaller proof was not found: even without loss, 2⁻⁸⁰ takes about 75 members. Letting a sample record marks was rejected, because exactly-once would then depend on chance.

Each row adds one change to those above it. The share above 180 ms varies by 0.2 points between seeds.

| Change | Headline | Above 180 ms | p99 at 42 jobs/s | Datagrams per job there |
| --- | --- | --- | --- | --- |
| Send `Accept`, `Accepted` and barrier messages twice | 207/429 | 89% | 425 | 817 |
| Sampled poll | 127/421 | 5.3% | 479 | 382 |
| Opening marks | 125/148 | 0.79% | 381 | 344 |
| Probe the members that miss a poll (removed later) | 126/162 | 0.88% | 222 | 370 |
| Ballots and replies from adjacent epochs | 126/146 | 0.69% | 467 | 397 |
| Early retransmission to one straggler | 126/145 | 0.61% | 395 | 396 |
| A standby for the only poller | 126/145 | 0.68% | 237 | 372 |
| Site detection, and phase 1 on heartbeats | 126/149 | 0.90% | 236 | 339 |
| Decisions without their change | 126/146 | 0.74% | 191 | 345 |
| Marks on demand (removed later) | 126/147 | 0.79% | 217 | 279 |
| Replies in flight confirm after an interval ends | 126/145 | 0.69% | 217 | 288 |

Deleting the carried barrier saved 14 lines and added 16 to 43 ms with sites, so it stays. Views every 2 s saved under 1% of the datagrams.

## Slow and stalled members

With 15% slow devices and brief stalls, the design above gave 166/580–688. In that model the slow devices did not submit.

| Option | Unequal devices | Datagrams per job | Shards blocked by a 60/40 cut (calculated) | Verdict |
| --- | --- | --- | --- | --- |
| Confirm a write that lacks 1 of 7, without a mark | 147/412 | 90 | 1.9% | No single member can restore a shard any more |
| Lacking 2 of 7 | 143/204 | 83 | 9.6% | The same, worse |
| Lacking 1 or 2 of 9 | 152/436, 146/221 | 105, 99 | 0.38%, 2.5% | |
| Lacking 1 or 2 of 11 | 154/456, 146/232 | 123, 117 | 0.07%, 0.59% | 11 syncs a job |
| Start a marking round for every late member | 167/2,478 | 119 | 0.16% | Floods the mesh; 1.9% missed |
| Acknowledge before the sync | 148/440 | 93 | 0.16% | Voids the claims of C3, and does nothing for a stall |
| Keep slow members out of groups | 128/400 | 86 | 0.16% | Stalls remain |
| Witnessed marks | 170/344 | 110 | 0.16% | Slow disks remain |
| Both, with witnesses that stop at every seal | p99 215–285 | | 0.16% | Each view change delays the marks |
| **Both** | **127/190–205** | 80 | 0.16% | Chosen |

Using no witnesses with sites made a satellite site pass its test more often (3 failures of 40 against 20) and cost the other sites 30 ms. Instead, a barrier now starts beside the witnesses when round trips differ widely.

## The leader's death with sites

With sites a job still uses the leader's rounds. I expected its death to cost seconds, and built a poll that starts when a round is late (commit `78c21df`). `ceres-sim run site-failover --devices 400 --rate 800 --backhaul 20`, seeds 1 to 3, highest p99 of any second:

| | The leader dies | One of eight sites dies |
| --- | --- | --- |
| **Clients turn to the next rank** | 352, 382, 372 | 639, 3,497, 808 |
| They also poll | 339, 333, 327 | 3,601, 3,916, 694 |

The existing failover is nearly as quick, so the poll was removed. A site's death slows about four seconds, until the evictions. I did not trace that; six in ten groups then have a dead member, the opening marks cover only a thirty-second of the view, and some groups have no majority. [site-polls.md](site-polls.md) continues from there.
