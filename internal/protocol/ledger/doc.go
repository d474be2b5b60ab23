// Package ledger lays out the protocol's durable state in the key-value store. It never
// syncs: callers use Env.Sync or Env.Fence before an output depends on a write.
//
// # Keys
//
// Integers in keys are big-endian, so that keys sort by them.
//
//	p KEY                 uncommitted record
//	c SHARD SEQUENCE KEY  committed record
//	i KEY                 sequence of a committed record
//	j SHARD PROGRAM ID    the same, by the first 8 bytes of the program's digest and the job ID
//	j SHARD               present if j has all committed records of the shard
//	b KEY                 blob output of a committed record
//	x KEY DIGEST          output that store format 3 has kept without its record
//	q KEY EXECUTION       record from before a recovery or from a lost fork, which is proposed again
//	s SHARD               summary of the committed records below a sequence
//	h SHARD               coverage
//	v                     view checkpoint
//	d EPOCH               decision that closed an epoch
//	a                     vote on the next view
//	m                     marks of the installed view
//	r                     epoch that admitted the directory after its last restore
//	w                     epoch of the latest write that is known to be confirmed
//	f                     lost fork, until the ledger has left its history
//	n                     catalog of a lost fork, until a view has merged it
//	o                     device ID and coverage from before the last lost fork
//	g EPOCH               coverage from before a branch or a recovery
//	e EPOCH KEY VALUE     ballot of a record that was uncommitted at that epoch, or disputed after it
//
// # States of a record
//
// A record normally moves from p to c, with entries in i and j, and in b if its output is a blob.
// C7 may move it on to q, while an uncommitted copy returns to p. The drop of a shard (C4)
// deletes its p and c records.
//
// # Invariants
//
//   - The i, j and b entries and the shard's summary change in the same step as the c record.
//   - The stored view is the checkpoint followed by consecutive decisions.
//   - A value that does not decode causes a panic with machine.CorruptionError.
package ledger
