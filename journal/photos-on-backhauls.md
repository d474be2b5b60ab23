# Photos on shared backhauls

## Problem

The mixed day has 4.2 photos a second of 4.5 MB, or 151 Mbit/s. A group of seven spans about six sites besides the submitter's, so saving every photo would take about 116 Mbit/s of each of 8 backhauls. At 10 Mbit/s, photos must almost never be saved before their outcome.

An input was held back for a third of its upload time on one field link: 0.2 to 1.1 s. `triage` needs 0.4 s on a server and several times that on a small core, so many uploads began, and were cancelled when the job committed. A worker other than the submitter saved at once, and was chosen without regard to its site.

## Changes

Simulated with `ceres-sim run mixed-day --devices 500 --duration 2m`, seeds 1 to 3, on 10 Mbit/s. Five of 11 devices need 1 to 2.7 s for a photo, and one runs no jobs. The model charges a cancelled transfer in full, so it overstates the traffic of the first two rows.

| Variant | Blobs per backhaul, Mbit/s | Photos' p99, s | Missed, of about 5,000 |
| --- | --- | --- | --- |
| Before | 7.1, 7.1, 7.7 | 14.0, 8.5, 11.7 | 0, 2, 3 |
| Only a preference for workers at the submitter's site | 7.1, 5.4, 6.3 | 4.9, 4.7, 4.7 | 1, 0, 0 |
| Only holding the input back for as long as its copies would occupy the backhauls, at most 6 s | 1.2, 0.9, 1.1 | 6.9, 6.1, 6.9 | 1, 0, 1 |
| Both (chosen) | 0.08, 0.09, 0.12 | 4.0, 4.5, 3.7 | 0, 0, 1 |

The delay is proportional so that an input of 300 KB waits 0.7 s, not 6. It applies only to groups that span sites, so a mesh in one site saves 8 MiB as early as before. P1 is untouched: a held input has no receipt. The price is that a photo whose run unexpectedly outlasts 6 s is saved up to 5 s later than before, and that a client must resubmit if its device dies meanwhile.

Saving on a majority only, or within the submitter's site, was not built. The first still takes half of the 116 Mbit/s, and the second loses the job with one camp.

Reading the code for this showed that programs compiled in advance were not reported to the scheduler, which could then move a device's first job elsewhere. That fix was not measured by itself.

## The load

`ceres bench --program mixed` first had to fit 1,000 nodes on one machine. Private caches would take 47 GB and about 6,000 s of CPU time, so the initial nodes share one, and only nodes that join later compile for themselves. Churn killed stable nodes as often as others, unlike the plan's; `--stable-lifetime` corrects that.

## Real processes on a shared machine

Other work kept all 32 cores busy, and most trials measured that. None had a violation.

| Nodes, jobs/s | Code | Cores that the mesh used | Missed | Mbit/s per backhaul |
| --- | --- | --- | --- | --- |
| 160, 42 | Before | 6.8 | 4 of 2,498; photos' p99 15 s | 6.0 |
| 120, 42 | Before | 3.9 | 982 of 2,482 | 2.5 |
| 120, 42 | After, partly at the same time | 4.9 | 62 of 2,511 | 3.6 |
| 200, 42 | After | 5.0 | 1,138 of 3,855 | 2.2 |
| 96, 14, on 5 Mbit/s | After | 2.5 | 191 of 2,489 | 1.7 |
| 1,000, 42 | After | 11.1 | 2,276 of 5,116 | 3.5 |
| 1,000, 42 | After, and later changes to polls and congestion control | 12.7 | 0 of 4,985 | 2.4 |

Most misses of the starved runs were refusals by the congestion limits, which take a wait for a core for a queue in the network. In the run with 96 nodes, three of the first four were on nodes that had just joined. I suspect that `triage` waited there for the two compiler slots, behind `tally` and `route`, but did not confirm it.

## The release

`b297313` with the command of [capacity.md](../docs/capacity.md#the-mixed-day). The mesh used 18 cores, half of them in executors, and the machine peaked at 82 GB, which limited the history.

| Run | Idle cores | Missed | Dropped by the backhauls | Repair pages per job |
| --- | --- | --- | --- | --- |
| 1 | 0 to 8% | 96 of 12,543 | 15% | 68 KB |
| 2 | 18 to 36% | 0 of 12,747 | 12% | 23 KB |

All but a few misses of run 1 fell in 20 s, when a congestion limit began while no core was idle. That run also repaired three times as much, so it does not separate the two causes.

The drops remain with idle cores and a mean load of 3 Mbit/s, and the worst second of many 10 s periods has a p99 of 2 to 7 s. My guess is repair: a stable node holds about 36 MB, about 100 successors copy it at once when it dies, and only a mass eviction is paced. I did not match the peaks to the kills. Pacing every repair on a backhaul is the next thing to try.
