// Package wire defines the protocol's messages and the binary encoding of
// messages and stored values.
//
// Integers are unsigned varints, lists and strings carry a length, and optional
// values a presence byte. Each type has one function that both encodes and
// decodes it, so the two directions cannot disagree.
//
// Released encodings never change. A later release adds message types and
// model.Extensions, as described below.
//
// # Envelopes
//
// An envelope is the message type, the sender's epoch and branch hash, the message's fields in the
// order in which this package codes them, and its extensions. Most integers are varints, lists carry a
// length, and frequent messages pack booleans and presence flags into one byte. A ballot or outcome
// omits the device that the transport has authenticated as the sender. Package transport covers
// encryption and fragments.
//
// # Adding to the format
//
// Releases with wire version 2 share a mesh, so it is upgraded one device at a time. A handshake with
// another version is refused with that reason. An extension is a tag, a length and bytes; a value
// without any costs no byte.
//
// What a later release may add, and what an older device does with it:
//
//   - An extension to an envelope, a handshake or a blob message: Ignores it, and does not forward it.
//   - An extension to a member, policy, view change, decision, job, outcome, receipt, record, round
//     call, congestion signal or failure witness: Stores, hashes and forwards it unchanged, also when
//     it modifies the value. A value that it creates has none: its record for a new ballot keeps only
//     those of the job and the outcome.
//   - An extension to a round's findings: Merges replies by keeping the longest, then the bytewise
//     greatest, value of each tag.
//   - A message type, datagram kind, frame kind, channel, blob message kind or discovery TXT key: Skips
//     it without a reply. Other messages in the datagram are delivered.
//   - A reason for rejecting a handshake: Reports an unknown reason, and advises an upgrade.
//
// A later release must keep these rules:
//
//   - It never adds, removes, reorders or reinterprets a field or flag bit outside extensions, and
//     never reuses a tag or type number. TestEncodingsAreStable holds a sample of each message. State
//     of the whole view goes into the policy, because each device builds its own snapshots.
//   - Every promise holds if any device ignores or omits the addition.
//   - Anything else is a feature that must be enabled: a new enum value, which an older device refuses
//     or misreads, or a new rule for quorums, placement or deriving a view. Each device announces
//     support in an extension of its member entry. Once all listed members have, absent ones included,
//     a view enables the feature in an extension of the policy. From then on, devices without it are
//     refused in the handshake and not admitted.
//
// TestRollingUpgrade checks this under load.
package wire
