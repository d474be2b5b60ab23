# Polls and marks by site

## Problem

With sites, every job waited for the leader's barrier round: six one-way delays beside the job's own four. p99 at 42 jobs/s was 259 ms, and the death of a site slowed the others for seconds. At 2,000 jobs/s on backhauls of 10 Mbit/s, the simulated mesh was already collapsing when its leader died (p99 above 3.5 s in every second).

Figures are simulated, with eight sites and field churn, unless stated.

## Showing the majority

A sample ([sampled-polls.md](sampled-polls.md)) crosses a backhaul once per member. Instead, each site's poller sends one datagram to each other site's poller, which counts its own members and returns one. The counts are of disjoint sets in one view, and are all taken after the request, so the proof is exact. One local poll serves all pollers that wait, so a member answers at most 20 a second. Each site is asked for enough members that the two largest others may be missing.

`ceres-sim run backhaul --rate 42`, 1,000 devices, one run each:

| | p50, p90, p99 in ms | Mbit/s per backhaul: mean, busiest |
| --- | --- | --- |
| The leader's rounds | 148, 188, 225 | 0.34, 0.57 |
| Site polls | 120, 184, 227 | 0.33, 0.44 |
| And second copies of `Accept` and `Accepted` | 119, 122, 190 (156 on an earlier base) | 0.39, 0.57 |
| The same without early witnessed marks | 119, 122, 207 to 213 | 0.41, 0.48 to 0.62 |

I expected the polls to lower p99. They lower only the median: with 1% loss, one job in nine still repeats an `Accept`.

With 1,000 processes on one 32-core machine and a RAM disk, alternated with `1a7c791`, and with copies allowed up to 16 jobs/s per site:

| | p50 | p99 | Mbit/s per backhaul | Datagrams per job |
| --- | --- | --- | --- | --- |
| Rounds | 187, 167, 164 | 598, 289, 272 | 0.41, 0.39, 0.39 | 778, 763, 748 |
| Site polls and copies | 130, 126, 125 | 284, 189, 177 | 0.46, 0.47, 0.48 | 942, 866, 865 |

The host was busy in the first three of the six runs. The extra datagrams are mostly local polls.

## When copies may cross a backhaul

Copies hurt where the load can fill the backhaul. The congestion tests, with 64 devices on 1 Mbit/s, showed it:

| Rule | Result |
| --- | --- |
| Up to 16 jobs/s per site | With 15% loss, 4 of 16 seeds refused jobs, against 0 |
| Up to 8 | That passes, but 42 jobs/s with readers lose their copies: p99 210 |
| Also stop for 20 s after a queue of 8 ms | Behind a queue of 5 s, goodput in a burst fell from 193 to 175 jobs/s |
| Also stop on a device whose demand rises | 205 against 172: no help |
| Also stop on a device with over one job a second | Bursty loss and longer routes failed 9 of 32 seeds, against 3 |
| **Up to 0.1 jobs/s per member** | Chosen. Those tests are above it and get no copies. A large, quiet mesh on such thin backhauls does, and was not tested. |

## The death of a site

Six groups in ten lose a member. Marks for single writes then flooded the mesh, and a fifth of the witness sets lacked three members. A poller now probes four members of a site whose count is late. If a later poll succeeds without any reply from there, it has one barrier mark the whole site. No timer decides that, so a poller that stalls marks nobody.

Highest p99 of any second, in ms, with 504 devices, 2,000 jobs/s and 20 Mbit/s. The second seed kills the leader's site. Each row adds to those above.

| | A site dies | The leader dies | A poller dies |
| --- | --- | --- | --- |
| The leader's rounds | 1,176, 3,742, 1,037 | 499, 479, 554 | |
| Site polls | 1,104, over 9,000, 1,189 | | |
| Site marks, and barrier requests avoid a marked leader | 591, 3,449, 679 | | |
| Paced catch-ups after the evictions | 579, 499, 323 | 261, 253, 226 | 255, 241, 230 |
| Groups spread over sites, and one probe a second | 497, 486, 467 | | |

Pacing delays repair: on busy backhauls, a group that still has a spare voter may wait up to 50 s longer for its new members.

With 1,000 devices (`ceres-sim run site-failover --backhaul 20`), seeds 1 to 3 give 220, 213 and 243 for the leader, 223, 228 and 223 for a poller, and 456, 417 and 552 for a site. Two seconds are slow: the one of the death, and the one of the evictions, in which most groups change. On 10 Mbit/s that load is at the capacity, and a site's death overloaded the others for over 8 s in the one run, made before groups were spread.

## What is left

Unlimited probes took a fifth of a backhaul of 1 Mbit/s behind a queue, so each site gets one a second. But a poller also probes as soon as the next poll has succeeded, to save 36 ms, and these needless probes use up that allowance. Three changes gave 327, 373 and 333 ms for a site's death, against the table's last row: probing only after the timeout, allowing two probes at once, and not waiting for witnesses that have site marks. At first they were not merged: two congestion tests failed one of their seeds, and stalled devices once caused site marks. They were merged with the changes for [starved processors](congestion-control.md#starved-processors), after stalled devices had caused no marks on 24 seeds. With 1,000 devices, seeds 1 to 3 now give 222, 221 and 229 ms for the leader, 221, 228 and 225 for a poller, and 312, 318 and 369 for a site.

Those congestion tests are near their bounds. With longer routes, a limit starts in 10 of 32 seeds without site polls and in 12 with them, and the test fails 1 and 4. Not repeating a poll that all sites have ignored, which that run included, did not help.

## The slow flag

A starved device asked for the flag, withdrew the request when its sync time dipped before a view listed it, and both requests could be admitted. It now keeps a requested flag for the hold time. With round trips of 1.2 s and a fifth of the syncs slow, 7 of 40 seeds sent such a request before, and none afterwards.
