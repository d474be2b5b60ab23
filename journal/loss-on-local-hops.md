# The tail behind NAT

## Problem

Where holes can be punched, p99 should be within 20% of a routed network's. It was 31% above. A job takes a third round trip whenever one of twelve acceptances is lost. With two gateways a path has three hops, so at 1% loss on each, over 1% of the jobs lost the retransmission too.

## Options

80 simulated devices in eight sites, 200 jobs/s, round trips of 4 and 50 ms:

| Design | Median, p99 | Messages |
| --- | --- | --- |
| A routed network | 120, 194 ms | 287,000 |
| Gateways | 138, 256 ms | 619,000 |
| The same at 0.1% loss, where the routed p99 is 184 ms | 136, 216 ms | 570,000 |
| `Accept` and `Accepted` twice on hops inside a site. **Chosen.** | 137, 222 ms | 675,000 to 688,000 |
| Second copies only where a link measures loss | Needs counters on each link, learns in tens of seconds, and takes overload for loss. Not built. | |
| Second copies on every hop | Would end the third round trip, but a busy mesh sends each `Accept` once to spare its backhauls. Not built. | |

## What remains

200 real processes with round trips of 6 ms inside a site have a p99 of 239 ms against 187 ms, which is 28% more. Their local hops lose nothing. Three round trips each take 15 ms longer, which alone is 24%, and only a hole for each pair of devices would remove that.

A check of a path sent its notices with the first probe, and each notice started a check in the other direction. Sending them from the second probe on, and timing silence from the second unanswered datagram, cut the routers' datagrams from 35 to 11 a job on 50 real processes.
