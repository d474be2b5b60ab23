# Why 20,000 members do not work

Measured at commit `83571f4`, before [attached devices](attached-devices.md). All figures are simulated unless stated, at 42 jobs/s under field churn, with backhauls of 10 Mbit/s: `ceres-sim run scale --devices N --sites S`.

## Problem

| Members / sites | Control B/s of a device | Busiest device, Mbit/s | Views a minute | Snapshot | p50, p99 ms |
| --- | --- | --- | --- | --- | --- |
| 1,000 / 5 | 3,129 | 1.9 | 56 | 82 KB | 118, 134 to 186 |
| 4,000 / 20 | 3,316 | 1.6 | 54 | 317 KB | 120, 172 to 183 |
| 10,000 / 40 | 5,508 | 6.9 | 42 | 788 KB | 129, 1,150 |
| 10,000 / 50 | 6,746 | 10.4 | 38 | 787 KB | 544, 1,504 to 2,227 |
| 20,000 / 100 | 6,399 | 17.9 | 10 | 1.56 MB | 1,543, 6,419 to 20,084 |
| 20,000 without backhauls | 6,078 | 11.8 | 34 | 1.57 MB | 165, 217 |

The leader's backhaul fails first. Both the size of a change and its number of copies grow with the mesh. Beyond 48 sites, barrier rounds also replaced the polls. The last two rows needed a patch, because a snapshot of over about 13,000 members exceeds the 1 MiB of a message.

## Each change alone

Three values are three seeds or runs.

| Change | Figure | Before | After | Verdict |
| --- | --- | --- | --- | --- |
| Sampled polls beyond 48 sites | p99 ms at 10,000 / 50 | 1,504, 2,227, 1,906 | 630, 309, 326 | Kept |
| No pass over all members for each view | Measured ms per view at 20,000 | 28, 25, 25 | 10, 9, 8 | Kept |
| An earlier election in a sealed epoch | p90 ms after the leader's site dies in a view change, mean of 10 seeds | 1,457 | 296 | Kept |
| A third level of the tree | p99 ms at 10,000 / 50 | 1,504, 2,227, 1,906 | 689, 804, 774 | Rejected as needless with two tiers, which was [wrong](region.md) |
| The first and the last together | p99 ms at 20,000 / 100 | 6,419, 8,195, 20,084 | 1,147, 8,019, 517 | Still never admits all devices |
| One view in 4 s | Control B/s at 4,000; median repair | 1,408, 1,490, 1,555; 4.3 s | 1,122, 1,357, 1,294; 5.6 s | Rejected |
| Samples of the whole view in place of site polls | Datagrams/s and p50 at 4,000 / 20 | 18; 120 ms | 5; 164 ms | Rejected |
| | Worst second after one of 8 sites dies | 299, 372, 272 | 913, 820, 803 | |

Fewer views were expected to save most of the traffic. They cannot, because every join still reaches every member once. The rejected designs are patches in commit `ec002749`.

## Samples of the sites

Site polls asked two thirds of the members 20 times a second, so no radio ever slept. A sample of the whole view is cheaper, but slower, and fails when a site dies. The chosen design keeps the site polls and lets each site ask a fraction of its members, with the same error bound of 2⁻⁸⁰.

| 4,000 members in 20 sites, median member | Exact counts | Samples of the sites |
| --- | --- | --- |
| Datagrams sent a second | 17.8 | 6.4 |
| B/s sent, received | 1,491, 2,225 | 734, 1,443 |
| p50, p99 ms | 120, 167 | the same |

The bound holds only if the sample is random. So a poller uses only a site's first count, and never asks its standby for a second one. Below about 2,000 members the samples would save less than half, and are not used.
