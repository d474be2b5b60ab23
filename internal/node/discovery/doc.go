// Package discovery finds devices of one mesh on the local links, with
// multicast DNS (RFC 6762) and a DNS-SD subtype (RFC 6763) for each mesh.
//
// What it finds is an unauthenticated address; the transport's handshake decides
// whether the device there is admitted. A mesh in which every device is
// connected sends nothing.
//
// # Interfaces
//
// The subtype is _MESH_ID._sub._ceres._udp.local. Discovery uses only interfaces on which the listen
// address is reachable, so a loopback address sends nothing. It accepts only sources and addresses in a
// local subnet. It searches on IPv4, and on the IPv6 link-local address of an interface without a
// routable IPv4 one; it answers on both. A new interface or address is noticed within 2 s, or within 30
// s on a device with a majority.
//
// # What a device sends
//
//   - Without a view: A query at once, then at intervals that grow from 1 s to about 8 s, unless
//     another device has just asked.
//   - With a view but no majority: The same, and an announcement each time. The interval grows until
//     all such devices together send about 20 a second.
//   - With a majority: Only answers, within 0.5 s (1.5 s on a busy link), and none once three others
//     have answered.
package discovery
