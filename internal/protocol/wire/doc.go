// Package wire defines the protocol's messages and the binary encoding of
// messages and stored values.
//
// Integers are unsigned varints, lists and strings carry a length, and optional
// values a presence byte. Each type has one function that both encodes and
// decodes it, so the two directions cannot disagree.
//
// # Envelopes
//
// An envelope is the message type, the sender's epoch and branch hash, and the message's fields in the
// order in which this package codes them. Frequent messages pack booleans and presence flags into one
// byte. A ballot or outcome omits the device that the transport has authenticated as the sender.
// Package transport covers encryption and fragments, and refuses another wire version in the handshake.
//
// # Stored values
//
// The data of every release must open in all later ones, and a view's hash covers the encoding of its
// change. So the layouts in values.go, job.go and stored.go are fixed. A job, outcome, receipt, record,
// member, policy, view change, decision or snapshot grows by a tagged field: add it to the type, and
// one line to fields.go. A field with the zero value takes no byte, so older data decodes as that
// value, which must mean what the older data meant. A decoder skips a tag that it does not know.
//
// A decoded view change whose bytes the encoder would not reproduce keeps them, and is stored, sent and
// hashed as those; see view_change.go. legacy.go decodes the layouts that nothing writes any more, and
// placement.View.GetChangeKind interprets the changes of store formats 1 to 3.
//
// # Feature levels
//
// A mesh is upgraded one device at a time (V8). A release supports two levels: the highest, which
// package version defines, and the one before. It follows model.Policy.GetFeatureLevel of the installed
// view, which every listed member supports. Until the highest level is released, everything that
// belongs only to it may change freely, and for level 1 that is every message.
//
// After a release, the first change that its devices would refuse, misread or drop starts the next
// level. That is any of these:
//
//   - A message type, enum value or tagged field. It is sent or stored only in a view of the new level,
//     and not yet by the change that raises the level. It always decodes, because the sender may
//     install that view first.
//   - A rule for quorums, placement, leases or deriving a view. A rule about an epoch goes by the level
//     of that epoch's view.
//   - A built-in program's digest, or the format of a record that other devices interpret.
//
// A released message keeps its layout and its number, so it gains a field only through a new type, or
// through a field block as in heartbeat.go. TestReleasedEncodingsAreStable holds the samples of each
// release, and TestRollingUpgrade raises the level under load.
package wire
