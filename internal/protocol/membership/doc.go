// Package membership agrees on the sequence of views (V1 to V7).
//
// # State machines
//
// Each writes only its own fields, and lists the others that it calls. Membership connects them.
//
//	installer     stores and installs views (V1, V4)                   installer.go
//	viewSync      fetches views, serves them, defers later messages    view_sync.go
//	voter         answers rounds: votes, seal and marks (V1, V3, B5)   voter.go, marks.go, witness.go
//	leader        heartbeats, and Paxos for the next view (V1, V5)     leader.go, proposal.go, quorum.go
//	              what that view contains (V2, V6, B4)                 compose.go, field_size.go, amendment.go
//	joiner        joins, leaves, and searches after a restart (V5)     joiner.go, search.go
//	forkGuard     refuses other histories, and merges with them (V7)   fork.go, fork_rank.go
//	slowDetector  this device's slow flag, which affects only speed    slow.go
//
// # States
//
// A process is without a view, then unlisted or listed as an earlier incarnation, and then a
// member. An eviction or a snapshot returns it to the second state under a new incarnation. Within
// an epoch the voter is open until it accepts a successor, and then sealed. A present member is a
// follower until its election timer fires, a candidate until a heartbeat has a quorum, and then a leader.
//
// # Normal path
//
//	leader.startHeartbeat, which carries phase 1 -> voter.castVote -> leader.endHeartbeat
//	  -> composeChange -> accept round, in which each voter seals -> leader.decide
//	  -> installer.applyDecision -> the next round announces it -> viewSync.handleAnnouncement
//
// # Invariants
//
//   - A history has one view per epoch. Any number of members may lead at once.
//   - A view, a vote or a mark is durable before any output that depends on it.
//   - A sealed voter confirms no barrier, so the closing marks name every member that missed a confirmed write.
//   - Only the listed incarnation confirms barriers. A restarted process only votes on the next view.
//   - Of two histories that meet, at least one keeps its quorum.
package membership
