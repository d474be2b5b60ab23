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

## A permanent stall on thin backhauls

The 79 s above were luck. In two later runs, 320 processes behind 1 Mbit/s stopped at 80 and 82 members without a majority, and did not recover in 100 s. 240 behind 0.5 Mbit/s did the same. The simulator, which has no handshakes or probes, does not collapse there.

The founder's site was a majority of the early views, so it kept deciding them, and admitted remote joiners whose requests arrived but who received nothing. Once those were half of the view, they needed about 13 KB of decisions to vote. The bound of eight transfers is per source and omits listed devices, so 40 sources sent 830 MB in 130 s, nearly all fragments of those replies. The backhaul dropped nine datagrams in ten, and no reply was completed.

One run each, on a machine with a load average of 100 to 1,200:

| Change | 240 on 0.5 Mbit/s | 320 on 1 Mbit/s | Kept |
| --- | --- | --- | --- |
| A first reply of 1 KiB that doubles with each acknowledgement, and a pause after four unanswered requests | A majority again after 65 s; 95 members after 100 s | A majority again after 90 s; 166 members after 125 s | Yes |
| That, with slower handover without a quorum and joiners that back off without answers | A majority again after 80 s; 71 members after 100 s | | No |
| The first row, and a newcomer may lag by at most two views | Keeps its majority; 170 members after 100 s | Formed in 72 s | Yes |
| That, with handover passes that back off after loss | 121 members after 100 s | Formed in 72 s | No |

Of seven more runs of the kept changes, four formed in 72 to 96 s. The others had a majority, but only 76, 108 and 236 of 320 members after 120 s, when they were stopped. 1,000 processes behind 10 Mbit/s formed in 42 s before, and in 47 and 43 s after, and simulated in 32.0 and 32.7 s. In the simulated `discovery-storm`, the last device was ready after 3.25 s instead of 2.25 s.

## What remains

- With 25 kbit/s of backhaul per device, forming may take over two minutes. Handover queries, probes and the founder's handshakes keep the queue full, and it then passes few large datagrams.
- Handover takes 60% of the bytes of forming.
- A pass of handover queries to members that are all unreachable sends five a second.
