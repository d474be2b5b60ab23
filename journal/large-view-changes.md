# Large view changes

Simulator figures are single runs of seed 1 on field links.

## The join storm at 4,000 devices

The recorded result was p99 7.4 s with 2 healthy devices evicted. At `4de840b` the same command gave 1.25 s and no eviction. I did not bisect which earlier commit removed the rest.

I sampled the leader's link every 250 ms. A view admits about 100 devices, which is 8 KB, and the leader sends it to about 55 relays. Its queue reached 200 to 420 ms with every view, and barrier results waited in it. The change crossed the link up to four times:

- in the accept round;
- in that round's retransmission, whose timeout was shorter than the queue;
- with the decision, in the first heartbeat and in the first barrier round of the new epoch.

| Version | p50 | p99 |
| --- | --- | --- |
| before | 432 ms | 1,317 ms |
| only: the first timeout allows for the transfer, and such a round is no latency sample | 366 | 1,104 |
| only: the decision names its ballot in place of the change | 279 | 750 |
| **both** | 276 | 741 |

These rows use a shortened copy of the scenario, without the final verification. `ceres-sim run discovery-storm --devices 4000` itself went from p99 1,246 ms to 745 ms, and from 57 to 27 KB/s of control traffic per device.

The timeout adds little once the decision is small. I kept it because the same allowance extends the phase's timeout, and the 26 KB change after a heal takes half a second on its two hops.

A change of up to 1 KiB still travels with its decision. A newly admitted member has accepted nothing, and would need one more round trip at every view under ordinary churn. Random seeds use both forms. Taking any accepted change without comparing the ballot forks the views (rule `V1-decision-needs-ballot`).

Not built: distributing the change before the accept round. It would take about 250 ms out of the time for which the epoch is sealed.

## The return after a partition

1,000 real processes on one machine had needed 12.3 s after a 60/40 cut of 90 s. I expected rejoin back-off or the fetching of 95 views, and planned to admit first the devices that blocked shards wait for. The simulator showed otherwise, at `4de840b`:

| Time after the heal | Event |
| --- | --- |
| 0.75 s | 94% of the minority has all views |
| 1.5 s | First admitting view; no shard is blocked at 1.7 s |
| 3.2 s, 4.4 s | Second and third view |
| 5.1 s | All are voters |

So the order of admission had nothing to gain. With 200 real processes on three cores the heal took 14.7 s, the cores were saturated throughout, and the views came 3 to 4 s apart. The profile was flat; its largest entry was group selection, at 8%. Each view starts transfers and handovers that delay the next, and the next moves many of the same shards again.

The limit of a quarter per view did not pace repair anyway, since the next view follows a second later whatever the state of repair. A view below its peak may now grow by three quarters, which leaves the old members a majority. The size limit of a change still splits 400 admissions into two views.

| Time from the heal | A quarter | Three quarters |
| --- | --- | --- |
| Simulated, 1,000 devices: all are members | 4.5 s | 3.3 s |
| The same: all are voters | 4.9 s | 4.8 s |
| The same: p99 of jobs in the next 10 s | 658 ms | 991 ms |
| 100 processes: all are members and no shard is blocked | 3.9, 3.9, 4.0 s | 2.4, 2.3, 4.0 s |

The real runs alternated: `ceres chaos partition-60-40 --nodes 100 --rate 50 --duration 30s` on three cores, seeds 1 to 3. The cost is one longer stall for jobs in place of two shorter ones; before either change on this page that p99 was 1,193 ms.

## Joiners whose addresses have changed hands

In two of a million seeds, a returning device's contacts were cut off, and the addresses in its last view belonged to other members, which cannot read a message for the listed device. It now also sends to such an address without naming a device.

My first version did so with every request after the eighth. That slowed the cold start of 4,000 devices from 53 s to 60 s, because every queued joiner's extra request reached the leader. A joiner that gets answers now does it only every eighth time, and the cold start is back at 53 s.
