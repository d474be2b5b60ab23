// Package transport carries opaque messages between the devices of a mesh, in encrypted, authenticated
// UDP datagrams on one port.
//
// Delivery is unreliable and unordered, and no datagram is accepted twice. Members of the installed
// view exchange datagrams without a handshake; anyone else first proves a certificate.
//
// # Channels
//
//   - control carries quorum traffic. Priority: highest; up to 8 single datagrams pass each fragment.
//   - repair carries repair pages and view snapshots. Priority: lowest, alternating with blob.
//   - blob carries chunks of programs, inputs and outputs, under their own congestion control.
//     Priority: lowest, alternating with repair.
//   - proxy carries the requests of attached devices, always on the direct path. Priority: as control.
//
// Send queues a message and Flush transmits the queue. Small messages to one peer on one channel share
// a datagram. A UDP payload has at most 1,232 bytes, a message in one datagram 1,171 bytes, and a
// fragmented message 1 MiB. On Linux, repair and blob datagrams carry DSCP AF11. The link emulator
// models a sender that serves them last.
//
// # Sessions
//
// A session is the state shared with one incarnation of a peer. Its ChaCha20-Poly1305 key is
// HKDF-SHA256 of the X25519 secret of the two device keys, bound to the mesh ID, both device IDs and
// both incarnations.
//
// Two members of the installed view derive the key from the view, so their first datagram needs no
// handshake. Every other pair exchanges certificates first:
//
//	A → B   hello          A's certificate, challenge a
//	B → A   reply          B's certificate, challenge b, proof for a
//	A → B   confirmation   A's certificate, proof for b; then the waiting messages
//
// A receiver that cannot open a datagram sends a hello to its source.
//
//   - The sender is not a member, or knows only an address. The message waits for the handshake: one
//     extra round trip.
//   - The sender is newer than the receiver's view. The receiver holds the datagram until the handshake
//     ends: one extra round trip.
//   - The receiver has restarted. That message is lost. After the handshake, sends to the old
//     incarnation go to the new one.
//   - The receiver has restarted at another address. Sends go to both addresses, since the old process
//     may be the original of a clone.
//   - Another device now has the address. It cannot decrypt the message, and none is redirected to it.
//   - The peer's address changes. Sends follow the source of its newest authenticated datagram. After 2
//     s without an answer, its advertised address is tried again.
//   - The address is a host name. It is resolved in the background and cached for 15 s. IPv4 is
//     preferred.
//   - The address is IPv6 link-local. It gets the zone of the last such peer that was heard.
//   - The device has several addresses. On Linux, datagrams leave from the one that the peer last sent
//     to.
//
// # Relays
//
// Package routing chooses between the direct path and a relay for each message. A relayed datagram is an
// ordinary one of the session between its ends, inside a frame of the session of each hop. So a relay
// can neither read nor forge it, and forwards only for devices that it admits. It keeps no queue of its
// own; relay_share.go divides a backlogged uplink. A hop adds about 43 bytes. Fragments, and messages of up
// to 1,157 bytes, still fit one datagram, and anything larger travels in pieces.
//
// A contact that answers no hello is also dialed over TCP, and so is a relay that the router asks for.
// streams.go uses such a stream only while UDP to that address stays silent.
//
// # Refusals
//
// The transport verifies a certificate, and then asks Config.Gatekeeper, to which it passes the opaque
// statement of the peer's handshake. It knows no policy. A refused device is told the reason:
//
//   - Another mesh or wire version, or an invalid certificate, gets a plain rejection. That is not
//     authenticated, so it cannot stop a joined node.
//   - A device that the Gatekeeper refuses gets a proven rejection, with this device's certificate and
//     statement. ListRefusedDevices has it on one side, and ListExclusions on the other.
//
// Data of another wire version and of this mesh is answered with a hello. version.go explains how both
// sides then learn which device needs an upgrade.
//
// # Replays and nonces
//
// The nonce is a direction bit and a sequence number. A new session starts at the total of all sequence
// numbers that the process has used, so it cannot repeat a dropped session's nonce.
//
//   - A replay in the same session is refused because a window records the last 1,984 sequence numbers,
//     and older ones are refused.
//   - A replay after a restart is refused because the new incarnation has different keys.
//   - A replay after the session was dropped is refused because the receiver keeps the highest view
//     epoch seen in any dropped session; a datagram at or below it is accepted only if its sequence
//     number is above that of a fresh proof.
//
// # Fragments
//
// The sender transmits up to 64 fragments beyond the first unacknowledged one, and has no timer. The
// receiver acknowledges progress only for messages larger than that window. It requests missing
// fragments, including the tail, after 15 ms of silence, and repeats the request after 100 ms,
// doubling, six times in all. A message of which no fragment arrives is lost.
//
// While more than 0.1% of recent fragments were lost or overtaken, a control message of up to 64
// fragments carries one XOR parity fragment, which repairs a single loss without a round trip.
//
// # Wire format, version 3
//
// The version also covers the envelopes inside the messages; see package wire. Fixed-size integers are
// big-endian, and sizes are in bytes.
//
// Once a device has received data in a session, it sends short headers there: the session ID (4), its
// view epoch and the sequence number as varints, encrypted frames, and the tag (16). A single message
// then has about 26 bytes of overhead instead of 61. The session ID is derived with the key, and its
// top bit is 0. If sessions share an ID, the receiver tries each key; if it has none, it starts a
// handshake. A sequence number that it has already accepted is dropped before decryption.
//
// Every other datagram starts with its kind (1) and the version (1). The long header serves first
// contacts, probes, and senders that ask for pieces.
//
//   - 0xC1 data: mesh ID prefix (4), device ID (16), incarnation (8), view epoch (4), sequence (8),
//     encrypted frames, tag (16).
//   - 0xC2 handshake: challenge (32, zero in a confirmation), mesh ID (16), device key (32), instance
//     (8), incarnation (8), certificate (164), a zero (1), size (1) and bytes of the statement; then
//     optionally a proof: the peer's challenge (32), sequence (8), tag (16).
//   - 0xC3 rejection: the peer's challenge (32), reason (1).
//   - 0xC4 data: as 0xC1, from a sender that asks for pieces.
//   - 0xC5 piece: ID (8) and size (2) of a data datagram, index (1), up to 499 bytes.
//   - 0xC6 proven rejection: as 0xC2 with a proof. The reason replaces the zero.
//
// A tag covers the whole datagram. A frame is its kind (4 bits), a last-frame flag (1 bit), its channel
// (3 bits), the size of its body (2, omitted with the flag) and the body:
//
//   - 0 message: the payload.
//   - 1 fragment: message ID (8), message size (4), index (2), up to 1,143 bytes; the index after the
//     last is the parity.
//   - 2 status: message ID (8), first missing index (2), bitmap of requested fragments (8).
//   - 3 probe: options (1): 1 full size, 2 echo to the listed address, 4 in pieces; padding.
//   - 4 echo: the options (1), size (1) and value of the probe's source address; padding.
//   - 5 routing: a message of package routing. It has a datagram of its own.
//   - 6 relay: source (8), destination (8), remaining hops (7 bits), awaited (1 bit), a datagram. The channel
//     gives its priority.
//
// # Bounds
//
//   - Sessions: one for each member, plus 2,048; 8 for one device; a nonmember's expires after 2
//     minutes unused.
//   - Messages waiting for a handshake: 64 for one destination, 4 MiB in all, 3 s.
//   - Datagrams held for a handshake: 256, 2 s.
//   - Handshake datagrams processed: 2,000 a second.
//   - Messages kept for retransmission: 8 MiB for each channel, 3 s after their last use.
//   - Reassembly: 16 MiB for each channel.
//   - Datagrams that lack a piece: 256.
//   - Refused devices, and exclusions: 1,024 each; a full table is emptied.
//   - Sent to a host that has not answered: half of the send buffer's free space, because Linux charges
//     the socket for datagrams that wait for ARP.
//   - Socket buffers: 4 MiB requested; Linux caps them at net.core.rmem_max and wmem_max.
//
// GetCounters reports datagrams, bytes, handshakes, retransmissions and drops by cause. In /metrics,
// ceres_datagrams_sent_by_content_total and ceres_bytes_sent_by_content_total divide the traffic into
// messages, second_copy, fragment, parity, status, handshake, probe, routing and forwarded.
package transport
