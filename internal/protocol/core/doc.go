// Package core assembles the protocol's state machines into one device. It has no goroutine, clock,
// socket or disk: the real node and the simulator both drive it, from one goroutine, through
// machine.Host and machine.Storage. It decides nothing itself.
//
// # Where the rules of docs/protocol/ are
//
//	V1 to V8          membership; fork has V7
//	J1 to J7          register; listing applies J7 to all shards
//	B1, B2            barrier and tree; membership answers the rounds
//	B3                presence
//	B4, B5            membership issues and stores the marks; register uses them
//	C1 to C9          repair; coverage decides C3, and restore fetches the blobs of C6
//	N1 to N3          catalog; model has its merge
//	O1 to O8          scheduler
//
// # Normal path
//
// Core.Submit passes a job to the scheduler, which takes a lease through the register, runs the
// job, and has the register write its outcome. Core.HandleEnvelope offers a message to membership,
// then to repair, and then to the others.
//
// # Invariants
//
//   - Membership passes on only messages of this history. It defers those that need a later view.
//   - Repair precedes the register, so that it can withhold what C7 forbids.
//   - Repair stores its coverage in the step that stores the view, before any other machine sees that view.
//
// # Bounds on state
//
//   - Stored views: One checkpoint and at most 320 decisions; 1,024 branches.
//   - Catalog: 1,024 keys and those of merged forks; 512 queued items and 4,096 requests.
//   - Marks: One mask per shard; cleared with each view.
//   - Coverage: Epoch ranges per shard, past groups only for uncovered epochs, and one epoch per held
//     shard and one ballot per uncommitted record for each of the last 16 branches.
//   - Sources of a catch-up: 32 offers and 64 merged copies per shard, or the members of its uncovered
//     groups if they are more.
//   - Silent members, suspects, worker candidates: Members of the installed view.
//   - Waiting joins, deferred messages, contacts: 8,192, 256 and 64.
//   - Transport sessions: One per member, plus 2,048.
//   - Policy: The last 64 forks, and 1,024 faulty workers. It otherwise grows only by operator commands: 8 bytes per revoked key
//     and 16 per abandoned device.
package core
