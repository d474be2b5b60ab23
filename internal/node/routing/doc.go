// Package routing selects the path of each datagram: direct, or through other devices of the mesh.
//
// A Router is a deterministic state machine with no goroutine, clock or socket. Package transport and the
// simulator drive the same code. It affects only whether and when a datagram arrives, so no safety rule
// depends on it. It reads the view, and changes nothing in it but the site of a device behind a NAT.
//
// # Dormant and active
//
// A device is closed if some member cannot contact it first. While the mesh has no closed device, every router is
// dormant: it has no timer and no table, and every datagram goes directly. A device learns that it is closed from
//
//   - a probe that names another address than its own, which shows a NAT. A starting device asks two peers, and
//     a member tells a peer whose source address is not the listed one.
//   - notices without a probe beside them, which three challenges confirm (notice.go). A sender whose datagrams go unanswered probes the path, and
//     sends each probe's notice through up to four devices that it does hear.
//
// It then becomes active, and so does every device that it, or an active device, probes. Routers become dormant
// again once no advertisement says closed.
//
// # The overlay
//
// A link is a direct path that one end, for which it is an uplink, keeps open with a probe every 4 s. Each device
// other than a leaf publishes an advertisement: its site, role, public address, uplinks, and the neighbors that
// have stopped answering. Advertisements spread over links inside probes. Every device holds all of them, and
// computes shortest routes when it needs them. A device adds an uplink to any device that it reaches directly and
// not through the overlay, so the overlay connects whatever the network connects. uplinks.go has the other rules.
//
// Beyond 40 advertisements the overlay is large. Updates for other sites and for leaves are then batched for up to
// 2 s, a device in another site is suspected only on two reports, and a new link waits for the advertisements under way.
//
// # Gateways
//
// Each site elects three gateways. A member that reaches all of them drops its other links, withdraws its
// advertisement and is a leaf: the others find it by its site in the view. So the table, and the mappings of a
// NAT, grow with the number of sites. A device that misses a gateway, or has a link that the gateways cannot
// replace, keeps its advertisement. A wrong site therefore costs state, and no connectivity.
//
// A starting device waits: it has no advertisement and one uplink, and gets its replies on the reverse path. The
// first joiner of a site without gateways becomes one. role.go says when a device stops waiting. A leaf gets the
// advertisements of other sites from only one gateway.
//
// # Selection
//
// A datagram for a device takes the first of these:
//
//  1. The direct path, if that has worked in the last 20 s, or if the device is open or in the same site.
//  2. From the origin only: the gateway of its site that a hash assigns to the destination's site.
//  3. A direct path to a gateway of the destination's site. If there is none, the gateway punches a hole: both
//     ends probe at once, from a second port, and meanwhile the datagram goes on.
//  4. The shortest route through the overlay, or the hop over which that device was last heard.
//
// A relay that has two datagrams to answer, and stays silent for 100 ms, is probed four times, 75 ms apart. So its
// failure is found within about 0.5 s and a round trip. The finder reroutes at once, and publishes the failure.
//
// # Sites
//
// site.go explains how the devices behind a NAT agree on their site.
//
// # Bounds
//
//   - Paths: one for each member that is in use, plus 4,096.
//   - Advertisements: 16,384, each with 24 uplinks and 16 suspects; a device publishes one a second, after 16.
//   - Links: 8,192. Each has one update of about 1 KB in flight, and at most 20 a second.
//   - Checks that no link needs: 10 a second after 32; while dormant, one in 5 s after 4.
//   - Originated messages without a reply in 0.4 s: 4 a second, one more for each link and 20 more on a gateway,
//     after 384.
//   - Hops: 16.
//
// # Messages
//
// A message starts with its kind. Fixed-size integers are big-endian, and an address is its size (1), its IP and
// its port (2). The driver authenticates each hop, and members do not lie.
//
//   - 0 probe or reply: flags (2), table ID (4), varints of site, timestamp, version, token and rejected token,
//     the receiver's address, the sender's public address, count (1) and advertisements, each behind its lifetime.
//   - 1 notice: a Header, step (1), challenge number (1).
package routing
