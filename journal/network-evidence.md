# Addresses and paths from evidence

## Problem

Scripts in network namespaces showed five faults, none of which appeared in `status`:

| Network | Seen |
| --- | --- |
| A hotspot on an earlier interface | All five nodes advertised the hotspot. With only IPv6 link-local addresses they advertised 127.0.0.1. |
| A contact with two addresses | Replies left from the other one, and nodes with a stateful firewall never joined. |
| A node that reaches one of six | It claimed a majority, and each of its jobs timed out after 10 s. |
| A worker that loses packets above 1,124 bytes | Four healthy clients with mixed sizes committed 121 jobs in 15 s, against 513 now, with waits of 9.3 s. |
| Three of nine devices vanish | 4,302 sends failed, because datagrams that wait for ARP fill the one socket's buffer. 253 of 980 jobs were missed. |

Figures are single runs on a shared 32-core machine under heavy load, unless a count is given.

## Which address

| Option | Verdict |
| --- | --- |
| Advertise all addresses | Every view entry grows, and each first contact needs several attempts. Not built. |
| Advertise what peers observe | Wrong behind a NAT for the device's own neighbours. It is only shown in the remedy. |
| **The local address that authenticated datagrams arrive at** | `IP_PKTINFO` costs no message, and is also the source that a reply needs. Other systems use the route to the peer. |

Evidence alone would keep a mesh on link-local addresses after a late DHCP lease, so those give way to a routable address of the same interface. IPv6 discovery is passive beside routable IPv4, so an ordinary network keeps one set of addresses.

## Which paths work

The probes are in the driver, not the core: packet sizes and addresses do not exist in the simulator, and the core needs one bit. The price is that no seed covers the isolated state, which the core treats as an expired quorum.

- Probing every member costs N² datagrams. One probe that is full-size *and* echoed to the advertised address tests everything at once, so a healthy device sends only that. The median idle device of 25 sends 424 B/s, against 167 before; the interval grows with the view.
- The first trigger for a survey counted a peer as silent if it had been sent to but not heard in the last 3 s. An answered request at the edge of that window matched, and idle traffic was 950 B/s.
- A miss counts only beside a success: a new quorum for plain probes, and a plain echo for the others. Otherwise every partition would end with devices that believe themselves isolated.
- At first the finding ended with the quorum. A node behind a follower is evicted and admitted every few seconds, and showed no problem after each admission. It now outlasts the quorum by 30 s, or until echoes return.
- 12 failures of 16 was the first threshold for a sample. A device that reaches 60% meets it in 0.5% of surveys and would then stay isolated. Now a sample with at most one echo decides at once, and an unclear sample grows to 64.

A node of 30 that reached 11 reported its error 13 s after the cut, and had a majority 1.4 s after the repair.

## Large packets

The first version only reported the fault and made the device give up the leader's role, on the guess that the scheduler's rules for stalled workers were enough. They keep jobs from being lost, but the 9.3 s waits above went on for as long as the fault did. A joiner of a mesh of 25 never got its snapshot.

| Option | Verdict |
| --- | --- |
| Refuse remote jobs | If a whole mesh has the fault, devices without workers lose even their small jobs. Not built. |
| A fragment size for each session | Blob chunks, parity and coalescing all assume one size. Not built. |
| **Split sealed datagrams into pieces** | About 70 lines below all of those. The longest wait is 0.1 s once the fault is found, and the joiner is ready after 22 s. |

Pieces triple the loss rate of a full datagram, so they are used only on evidence.

## Vanished neighbours

| Option | Verdict |
| --- | --- |
| A larger buffer | Needs `CAP_NET_ADMIN` above `wmem_max`. |
| A second socket for silent peers | After a loss of carrier all peers are silent, and the live ones would starve in it. Not built. |
| Read the neighbour table | Exact, but Linux-only netlink that Android is reported to deny. Not built. |
| **A host may hold half of the free space** | The dynamic threshold of shared-memory switches. Any number of dead hosts leave some space, and an empty buffer limits nobody. |

A host's share is estimated as what was sent since it was last heard, capped by `SIOCOUTQ`, which is read once in 64 KiB. No send failed in five runs. With a steady carrier no job was missed.

With the submitter's carrier lost for 1.1 s, 31 to 159 jobs were still missed, which first looked like live peers being limited. The run that was broken down showed only 429s, and a 4 MiB buffer with a short ARP queue, where the budget drops nothing, gave 150 too. They are admission's reaction to the packets lost during the outage.
