// Package repair keeps this device's copies of shards up to date (C1 to C9). It copies
// a shard until the device may vote on it, and drops the shards that others have taken over.
//
// # Rules and transfer
//
//	C1      coverage from an unmarked membership     transition.go
//	C2      coverage from a covering source          catchup.go
//	C3      coverage from several sources            package coverage, through evidence.go
//	C4      handover and drop                        handover.go
//	C5      the groups of uncovered epochs           transition.go, replay.go
//	C6      records without their blobs              merge.go, locate.go, package restore
//	C7      verification and disputes                verify.go, holders.go, disputes.go, former.go
//	C8      handover of a device that leaves         departure.go
//	C9      the shards of a member with a low disk   shard_limit.go
//	        transfer                                 link.go, compare.go, transfer.go, source.go, space.go, starvation.go
//	        outputs of store format 3                overflow_upgrade.go
//
// # States
//
// A shard is unknown, held or former. A held shard is catching up until it covers every closed epoch,
// and again after each mark. It is blocked if no source suffices, and unverified after a branch or a
// recovery. A former shard is offered to its group, and then kept as a spare or dropped.
//
// # Normal path
//
//	Repair.StoreTransition -> startCatchUp -> chooseSource -> SyncRequest -> serveRequest
//	  -> mergePage -> completeTransfer -> addCoverage -> finishCatchUp; the former holder's handover follows
//
// # Invariants
//
//   - Coverage reaches the disk after the records that it describes, and before any output depends on it.
//   - A source's coverage is read before its records. Its restart, drop or dispute voids the transfer.
//   - A voter is in the group, covers every epoch before its interval, and is verified.
//   - A copy is dropped only after the group has reported that it votes, and has read its blobs.
//
// # Progress
//
// These choices affect only speed.
//
// Catch-up: One request per source compares all shards; only those that differ are transferred, first
// the ones that a job or a read waits for, and then those with the fewest copies, counting the newcomers
// that rank higher. Pages follow the link's speed, but start at 3 Mbit/s per busy site after a mass
// eviction. A new group member copies from the previous group, in its own site if possible. A request
// that times out under a load limit, or twice without one, travels as quorum traffic, for pages of 4 to 16 KiB.
// If that recurs, so do the next 4 to 64 requests.
package repair
