// Package reachability checks the paths that package routing selects to this device's peers. Rounds travel
// along a tree in small datagrams, so being a member proves little about the paths that jobs need.
//
// A healthy device sends one probe in each interval. Only if that fails, or its
// traffic looks wrong, does it survey a sample of its peers.
//
// # Probes
//
// Each device sends one full-size probe to a random member every 10 s (0.1 s for each member above
// 100), and the echo goes to its advertised address. If that fails, or most peers in use are silent, it
// probes up to 64 members. A check fails after five misses, each beside a success that rules out a
// general outage. In a mesh of over 100, finding a fault can take as long as the interval.
//
// # Findings
//
//   - peers_unreachable: present members do not answer. If the rest are no majority (at most 3/8 of a
//     sample), it is an error: the device has no majority, refuses jobs, gives up the leader's role, and
//     stays out of the view for as long as the others have a majority.
//   - large_packets_dropped: a full-size probe passes only in pieces. A full queue drops both forms,
//     which neither starts nor ends this finding. Unless one peer explains it, the device and its peers
//     split datagrams to each other into pieces of 512 bytes, which fit an MTU of 576.
//   - address_unreachable: echoes to the advertised address are lost. If most peers agree, the device
//     asks for relays. One that has relays and no --advertise omits this check.
//   - devices_shut_out: devices have asked this member to admit them for 20 s, in vain.
//   - peer_unresolved: the lookup of a --peer fails. The device retries it, and uses its other
//     contacts.
//
// # The advertised address
//
// Without --advertise or a specific --listen host, a device advertises the local address that most
// peers have sent to in the last 30 s. Another one needs over twice as many peers to replace it. A
// link-local address gives way to a routable one on the same interface. Until a peer has been heard,
// the device guesses: the route to a --peer, or the first interface.
package reachability
