# Relays and gateways

## Problem

Every datagram went directly to the one address that the view lists. Real processes in network namespaces showed what that costs:

| Network | Jobs that committed |
| --- | --- |
| Six camps of three behind NAT, and one public device | 0 of 255 |
| Wi-Fi client isolation, eight phones | 0 of 120 |
| Four subnets joined by laptops with two interfaces | 8 of 217 |
| Four hotspots | 0 of 79 on two of them |
| Nine camps behind NAT, after the death of the public submitter | 0 of 2 saved jobs in 73 s |

`doctor` on the reachable devices exited with 0 throughout. The target is a region of 100 sites, 70% behind NAT, with up to 1,000 devices behind one router. Groups are hashed, so every device talks to every other, and most contacts are first contacts.

## Options

| Option | Verdict |
| --- | --- |
| A coordination server and dedicated relays, as Tailscale and iroh have | The mesh may have no device that it cannot lose. We took two ideas: start on the relay, and keep a TCP fallback. |
| libp2p or ICE | Both keep a connection for each pair, which [the transport](transport-choice.md) avoids. Not built. |
| Each member lists two relays in the view, as Nebula's hosts do | One hop only, so no chains. A change of relay is a view change, and the view travels over the paths that it would repair. Not built. |
| Relays by rendezvous hashing over the open members | Needs no directory, but has one hop, and sends most bytes through a third site. Not built. |
| Routing by key along a spanning tree, as in Yggdrasil | Covers chains, but concentrates traffic near the root. Not built. |
| Flooding a query when a direct path fails | A flood for each first contact. Not built. |
| Link state, with every device in the overlay | Built as commit 3fb1eae5. Correct on every topology, but see the next table. |
| Link state among gateways, with the other devices found by their site | **Chosen.** It is the previous design plus a rule by which a device withdraws, so a wrong site costs only state. |

`ceres-sim run camps` has 200 devices in ten sites, 200 jobs/s and 1% loss on every hop. Each row is one run, and adds to the one above:

| Design | Most mappings of one NAT | Routing messages per job | Bytes through a third site | Median, p99 |
| --- | --- | --- | --- | --- |
| Every device in the overlay | 5,041 | 105 | 55% of all | 224, 439 ms |
| Gateways | 750 | 25 | 37% of all | |
| A second port; a relay is watched from the second unanswered datagram | 720 | 14 | 0.0% where a hole is possible | 180, 394 ms |
| A routed network, with dormant routers | | 0.3 of 96 messages | | 121, 194 ms |

One of those sites has random ports, and its relayed traffic sets the p99. With only port-preserving NATs (80 devices, eight sites, three seeds), p99 is 253 to 256 ms against 195 ms routed, and the median 138 against 120 ms. That misses the target of 20%: each crossing has two more local hops of 2 ms, and each of them loses 1% too. At 0.1% loss p99 is 217 ms against 136 to 187 ms.

With 500 devices in 100 sites, third sites carry 0.3% and the fullest NAT has 905 mappings. With 300 devices behind one NAT, it peaks at 3,357 while all of them start at once, because a joiner polls members directly until its site has gateways. Once those expire, 40 devices need fewer than 30.

45 real processes in six camps of mixed kinds, five of them on one subnet and one without UDP, ran about 45 jobs/s while the busiest relay was killed every 10 s. All 4,724 jobs committed, and no other device was evicted. The slowest job in the 2 s after a kill took at most 0.9 s in eight cases, and 1.2 and 1.3 s in two. The machine was shared, and the links had no delay.

## Decisions

- **Dormant until proven necessary.** A timeout is no evidence, since members die all the time. Only a differing observed address, or notices that arrive while the probes beside them do not, activate the overlay. A dormant router costs 24 ns for a send and a receipt together.
- **A relayed path is an address** in 100::/64. Handshakes, replay windows and rejections then needed no change.
- **Two layers of sealing.** A lighter hop header without a sequence number would let an outsider replay datagrams through a relay. The 43 bytes of a hop made fragments 14 bytes and blob chunks 16 bytes smaller on every path. Fragments now use the short header, which saves more than that.
- **A failure is a cost, not a missing edge.** Under overload every link looks failed, and the mesh must still use one.
- **C10 is gone.** It forwarded catch-ups for a device that had left as isolated. Whenever that could work, the same member now relays the device's probes, so the device stays or returns.

## What failed, and wrong guesses

- **One port cannot punch.** We assumed that a port-preserving NAT maps a device's port alike for all peers. Linux preserves it only while no other device has used it for that destination, and every device uses 7420. In the simulator's model of that, 48% of the bytes between two such sites stayed on relays. A gateway now punches from a random second port, and the share is 0.
- **A routing storm.** Random seed 550 never recovered on links of 4 Mbit/s. Each reply ended the current check and started the next, including the replies to retransmissions, so the probes multiplied. Now only a reply to the current check ends it, the round-trip estimate rises at once, and a link has at most 20 updates a second.
- **A lone gateway** took every member of its site without an advertisement for its own leaf, and so never linked to the rest (seed 756).
- **Notices without probes** closed most public devices. Their senders had an older view, and so no address to probe.
- **Isolated phones as gateways** made the second wired laptop a leaf, to which nobody linked, so a failover took 2 s. Isolated devices now yield the role.
- **A spare laptop between two subnets** dropped its links as redundant, and a failover took 1.4 s. A device now keeps uplinks on each of its subnets.
- **A clone behind another NAT** was never resolved (seed 123), because the protocol reaches the other process by its address alone. The router now reports a listed process that keeps overtaking its advertisement.
- **One helper for a notice** rarely was the only device that joins two halves, so on 2 of 6 seeds the first job after such a cut timed out. A dormant router now uses four, in turn, and checks a failed path again at its next datagram. Four random ones still failed on 2 of 100 seeds, and three times as many checks made routing 2% of the messages of a routed mesh under churn.
- **A lasting loop** (seed 20347). A device used its own measurement for a first hop, and its neighbors the advertised cost, so two of them routed through each other. All now use the advertised one.
- **Overload looked like a broken path.** Three notices without a probe closed a device, and one closed device activates the whole mesh. But a full socket drops probes while their notices wait at a helper, and after an eviction no probe can be opened until the next handshake. Closing now needs three challenges in a row, each answered in time and without a retransmission. Once active, 350 starved nodes had sent 100 to 190 routing datagrams a second each, for good, so a router also has a budget. One for all its messages starved hole punching and evicted devices in a chain, so a prompt reply now refunds its probe. Fruitless searches for shortcuts then used it up on isolated clients (seed 51161), so they get only a third of it.
- **Leaves kept the direct path to their contact** for ever, because its traffic kept proving it: 142 mappings for 40 devices.

[The start of a mesh](starting-behind-nat.md) and [the tail behind NAT](loss-on-local-hops.md) were changed later.

## Open

- The simulator gives a relayed blob no time on the relay's link.
- A relay divides its uplink only when its own queue or socket is backlogged. It cannot see a queue in a router.
- Isolated clients each keep an advertisement, and a gateway packs no datagrams for another site.

## Saturated processors, before and after

`ceres bench --headline --nodes 500 --rate 1000 --duration 15s` on 9 cores of a quiet machine, with a RAM disk, alternating with the release before relays. That load just fills the cores.

| Build | Runs that ended within 110 s | Jobs missed, of about 15,000 | p99 in ms |
| --- | --- | --- | --- |
| Without relays, first series | 3 of 3 | 0, 0, 885 | 759, 867, 10,000 |
| Relays, before the challenges | 1 of 3 | 47 | 7,026 |
| Without relays, second series | 3 of 3 | 4, 90, 222 | 1,373, 1,322, 10,000 |
| Relays with the challenges, before the budget | 3 of 3 | 0, 10, 62 | 962, 873, 1,228 |

No test had shown the storm. It appeared in a routine comparison of the headline load, in the one run whose host was short of CPU time.
