# The region: 20,000 devices in 100 sites

All figures are simulated, on seed 1. [Capacity](../docs/capacity.md#the-region) has the current ones. Each step was found with `ceres-sim run routed-region --timeline`, `region` or `region-faults`, from the largest traffic of each second and the phases of the slowest jobs.

## Routed sites

| Symptom | Cause | Change | After it |
| --- | --- | --- | --- |
| p99 of 2 s on attached devices | 0.7 to 1.7% of the jobs met a dead proxy, and waited for its timeout. | The proxy acknowledges each request, and the device moves on after about three round trips. | No longer in the p99 |
| Four polls of five took over 600 ms. | A tenth of the members are behind satellites, and a sample has 5% of spares. | Polls and barriers omit remote members while the others are a quorum. | |
| 67 healthy members evicted, no commit for 5 s, p99 6.9 s | A leader behind 2.6 Mbit/s sent each change once for each subtree. The subtrees that then fell silent made the next change larger. | Delegates beyond 48 subtrees, which had been [rejected](single-tier-limits.md) on equal links. Pollers come from large sites. | p99 165 to 260 ms by the second |
| p50 of 1.93 s at satellite sites | Most members there have no round-trip estimate, so their polls timed out into barriers. | An initial timeout for remote members, and an earlier renewal of the poll | 1.37 s |

## Faults

With 12,000 devices in 60 sites, at 1,200 jobs/s, a site of 190 members died. Samples could not spare 8% of the members, and without site polls nobody marked the site. So each job needed a barrier, and the rounds were so late that the eviction took 10 s. The poller now counts the sites as soon as a sample has no reply from one, and marks it for the whole mesh.

| p99 ms of each second after the death | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1,705 | 1,933 | 1,612 | 1,984 | 2,211 | 2,430 | 2,238 | 1,816 |
| After | 2,239 | 1,194 | 604 | 311 | 319 | 484 | 233 | 248 |

The first two seconds are not traced. The death of the leader cost at most 261 ms, and that of a poller 331.

After a 60/40 cut a poll needs 85% of those that remain. Such a sample exceeded the limit of 256, and barriers replaced the polls until the cut healed. `ceres-sim run cut`, 1,000 members, from 8 s after the cut:

| Samples above 256 | p50, p99 ms | Datagrams a second of all pollers |
| --- | --- | --- |
| Barriers instead | 215, 424 | |
| Allowed | 133, 187 | 43,000 |
| Allowed, and drawn less often (chosen) | 142, 187 | As many as with 256 |
| Before the cut | 124, 138 | |

With sites the poller counts them instead. In the region of 12,000 that gives a median of about 175 ms from 13 s after the cut. Until then the rounds carry tens of megabytes of marks a second, and 14% of the jobs from 8 to 20 s were missed. The heal took 47 s.

## Behind NAT

With 60 gateways, three changes of the overlay a second cost 3,000 probes a second. They filled the narrow uplinks, whose gateways then suspected all their neighbours.

| Step | Routing messages a second |
| --- | --- |
| None, 2,000 devices in 20 sites | 8,000 to 30,000; 0.24% of the jobs missed |
| Batch the updates between sites | More. A gateway whose advertisement was late looked like another part of the overlay, so devices added links. |
| Also wait before adding such a link | 2,000 to 5,000; none missed |
| 4,000 devices | 30,000 to 55,000 for long periods. A dead gateway counted as live for longer than the leaves wait, and 110 of them advertised themselves. |
| An evicted gateway is not live, and only gateways link to unknown advertisers | Mostly 4,000 to 12,000, with peaks of a few seconds |

## What stands in the way

- **The cold start of 100 sites behind NAT does not finish.** 20 sites take 18 s. With 100, only 1,028 of 4,000 members were admitted after 30 s, and the traffic was still rising: 340,000 routing messages a second, and up to 110 MB/s of views for devices that are not yet admitted. The views fill the narrow uplinks. A device that gets none for 5 to 20 s stops waiting and advertises itself, and about a hundred a second did. A longer wait in a large overlay changed little, because waiting devices have no table and cannot tell its size. The next things to try are one fetch of each view for each site, and a wait that a device's contact extends. Starting a few sites at a time has not been simulated.
- **The tail in a burst** is the wait for a dead member of the group: 110 ms of the slowest jobs' 310.
- **A member's traffic** is 1.6 KB/s in 11 datagrams, twice that of 4,000 members in 20 equal sites at a fifth of the job rate.
- **Repair** of 14 days of history [needs members that stay](../docs/capacity.md#the-region).
