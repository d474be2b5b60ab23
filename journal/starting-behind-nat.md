# Starting a mesh that needs relays

## Problem

With a sixteenth of the devices closed, 350 nodes on six cores were not ready after 150 s, against 35 s without relays. A site that started at once also took 11 entries of its NAT's table for each device.

The simulator has no shortage of processors, but counting messages showed the cause. Every device advertised itself until it had been listed and had found its gateways, about five times, and each advertisement reached every device and made it run Dijkstra's algorithm again. That is quadratic. We had suspected probes that starved processors leave unanswered, as in the [earlier storm](relays-and-gateways.md); no probe needed to fail.

## Options

| Option | Verdict |
| --- | --- |
| Batch the flood, or compute routes less often | Still quadratic. Not built. |
| Random timers by which joiners volunteer as gateways | Suppression takes as long as the flood, so a large site gets many. Not built. |
| A device *waits*: no advertisement, one uplink, and replies on the reverse path. Its contact nominates a site's first gateway. | **Chosen.** |

Routing messages of 352 simulated devices until 5 s after they are ready, one seed each. A routed mesh sends 140,000 messages in all.

| Build | One of 16 sites closed | 15 of 16 behind NAT | One NAT for half | The same after a restart | Mappings of that NAT: start, restart |
| --- | --- | --- | --- | --- | --- |
| Before | 1,348,000 | 1,191,000 | 1,113,000 | 2,326,000 | 1,312, 6,525 |
| Devices wait | 164,000 | 342,000 | 160,000 | 72,000 | 1,821, 1,370 |
| The rest below | 143,000 | 263,000 | 78,000 | 42,000 | 536, 68 |

- A leaf gets other sites' advertisements from one gateway instead of three.
- Behind a NAT only gateways try listed addresses without a device ID. Queued joiners did so every few seconds: 1,821 mappings fell to 453, of which 352 are the two contacts of each device.
- In a large site that the stored view shows behind a NAT, a restarted device first looks for a local gateway: 1,069 mappings fell to 52. A site of 500 takes 84.

Real processes, `taskset -c 0-5 ceres bench --nodes 352 --sites 16` with fifteen `routed` camps and one `nat`, alternating: the earlier build was not ready after 95 s in three runs, and this one after 45, 65 and 50 s.

A routed mesh on saturated processors is as before (`taskset -c 0-8 ceres bench --headline --nodes 500 --rate 1000 --duration 15s`, alternating, with other changes in between): it missed 2, 1,621 and 113 of 15,000 jobs before, and 914, 1 and 336 after.

## What failed

Hiding devices exposed four assumptions that their advertisements had covered. The test of two halves that share only the leader found all but the first, once it ran on 200 seeds: it failed on 16 of 50 at first, on 2 of 150 before the change, and on 1 of 150 in the end.

- A nominee is in no view, so its neighbors knew no address of it, and waited for a link to it.
- A leaf with links to two sets of gateways of one site stayed a leaf, although only it joined them.
- A leaf passes no advertisement on to its gateways, and did not send the skipped ones when it became a router.
- Nothing activated dormant devices that only a leaf reaches. A device that forwards their notice now probes them.

The first run of 200 real processes in mixed camps found three more faults. A hotspot's client took the camp's view of its address and the public one in turn, and flooded an advertisement every 2 s. And three dials to dead addresses took all the slots for WebSockets, for 5 s each.

The leader also took a joiner for the replacement of any member with its address, and admitted it only after an eviction's timeout. Camps share private addresses, which the simulator's do not, so 200 devices needed up to 70 s to start, against 17 s on a routed network. The site is now compared too.
