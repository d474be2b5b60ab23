# Joining through one peer

## The problem

The field guide gives every device the founder as its `--peer`, and camps are switched on one after another. With 1,000 real processes in 8 sites behind backhauls of 10 Mbit/s, the mesh stopped at about 250 members and had no majority. Earlier runs had given each device random contacts and started all sites together, which hid this.

Four things fed each other:

- Joiners were admitted in their order of arrival. A late site therefore had no member for long, and each of its devices fetched every view through the founder's backhaul.
- Each repeated request got another copy of the view, and the transport repaired all the copies.
- The first members, all in one site, had held nearly every shard. Each sent 160 handover queries a second, whatever the loss.
- A full queue has room for small datagrams only. Devices took that for a small MTU, and split their datagrams.

## Options

| Change | Effect by itself | Kept |
| --- | --- | --- |
| Admit first the joiners whose addresses are farthest from any member's | Simulated forming falls from 61 to 36 s | Yes |
| Bound the unacknowledged view transfers to unlisted devices | 61 to 41 s, simulated with a bound of four | Yes, with eight |
| One handover query per reply | None. With the other changes, drops fall from 390,000 to 88,000. | Yes |
| Blame the MTU only if the same bytes pass in pieces | 114 false MTU changes become none | Yes |
| A joiner that gets answers but no view doubles its interval, up to 8 s | 240 devices on 0.5 Mbit/s form in 162 s instead of stalling | Yes |
| Only back off the fetches of views | 332 healthy devices were evicted | No |

Together they formed the 1,000 processes in 35 and 43 s on one machine. On 50 machines in 8 sites, with 1.43 Mbit/s between each pair of sites, forming took 74 s, where the release before had about 790 members after 100 s. Without churn that mesh then had a p50 of 184 ms and a p99 of 526 ms at 42 jobs/s, and committed 852 of 2,000 jobs/s. On one loaded machine, 320 processes behind 1 Mbit/s formed in 79 s.

Small meshes gain no time. Simulated on 0.5 Mbit/s (`ceres-sim run single-contact`):

| Devices | Before: forming, dropped | After |
| --- | --- | --- |
| 80, three seeds | 20 to 21 s, 43 to 46% | 18 to 20 s, 27 to 29% |
| 120 | 27 s, 54% | 36 s, 28% |
| 160 | 47 s, 63% | 46 s, 30% |

## Faults in the first version

- A survey behind a full or lossy queue decides nothing, and that erased an earlier, true finding of a small MTU. The device then stopped splitting. The finding now stays until a survey decides otherwise.
- Every view transfer had a snapshot's timeout. With 4,000 members, one lost datagram of decisions made its source ignore that joiner for 11 s. The timeout now follows the reply's size.
- A joiner whose address changed waited out its backoff.

## What remains

- Handover takes 60% of the bytes of forming.
- A pass of handover queries to members that are all unreachable sends five a second.
