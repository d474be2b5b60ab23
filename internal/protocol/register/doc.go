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
package register
