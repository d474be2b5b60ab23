// Package register is the Paxos register of each job ID (J1 to J7).
//
// # State machines
//
//	entry     the acceptor: promise, lease and record (J1, J3)   acceptor.go, entry.go
//	Proposal  takes the lease and chooses the value (J2, J6)     proposal.go, outdated_write.go
//	write     confirms one record of a proposal (J4, J5)         write.go, early_barrier.go, hedge.go
//	Read      proves that a job is absent or pending (J7)        read.go
//
// # States
//
// A member holds nothing, a promise, an uncommitted Saved or Done, or the committed record, which
// has no entry. A proposal is preparing, holding the lease, writing Saved or Done, and then committed,
// refused or stopped. A higher ballot or the end of the interval returns it to preparing.
//
// # Normal path
//
//	Register.Propose -> Prepare -> handlePrepare -> a majority of Promises -> chooseValue -> Driver.OnLease
//	Proposal.Commit  -> Accept -> handleAccept, sync -> Accepted -> write.checkProgress -> Confirm -> Listener.OnCommitted
//
// # Invariants
//
//   - Only a voter promises, and only within its interval. A promise outlives its lease and its entry.
//   - A member's version never falls, and is durable before its Accepted leaves.
//   - A ballot writes one spec and at most one outcome, which continue the highest version among its promises.
//   - A confirmed write has a majority of voters, a mark for each other member, and evidence of the mesh's majority.
//   - Leases and timers affect only progress.
//
// # Progress
//
// These choices affect only speed.
//
// Leases: 3 s on each voter's monotonic clock, renewed each second, and 1.5 s once Done is stored. A
// voter refuses other proposers meanwhile, unless the holder handed the job over.
//
// Stragglers: A write asks a member's witnesses after about one retransmission timeout, or at once if
// it alone ignored the Prepare. Without them it waits 2.2 retransmission timeouts, and at least 77 ms,
// for the whole group before it marks anyone, and not at all for a member that missed an earlier write.
//
// Second copies: Accept and Accepted travel twice, so that one loss costs no round trip. They do not
// under congestion or a queue, below a 10 ms round trip, or above 10 jobs/s per member (0.1 with
// sites).
//
// Retries: Timeouts follow the measured round trip, up to 12 s. A request that no other device has
// answered waits six more timeouts before it is repeated, because that is delay and not loss. Leases
// (up to 20 s) and the barrier interval stretch with the round trip too. No barrier round runs while no
// quorum is reachable.
package register
