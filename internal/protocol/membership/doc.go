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
//	              lowers the field size, which model/peaks.go keeps    compose.go
//	              raises the feature level (V8)                        feature_level.go
//	joiner        joins, leaves, and searches after a restart (V5)     joiner.go, search.go
//	fork.Guard    refuses other histories, and merges with them (V7)   package fork, fork_adapter.go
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
//
// # Progress
//
// These choices affect only speed.
//
// Leader: One member runs a heartbeat round each second, proposes views, and starts a barrier round at
// most every 50 ms while there are requests. Below 256 members the pause shrinks to 0.2 ms per member,
// but not below the round trip. After 1.75 s of silence, or 0.5 s after the accept round of a small change, the others take over in a per-epoch order, 300
// ms apart and other sites first. Rounds without a quorum postpone other candidates, but at most once in 3 s, because their
// origins may be unable to receive. While it is silent or marked, barrier requests go to the next rank.
//
// Eviction: After 3 s of missing rounds that reached a quorum, through several relays and directly, and
// no answer to the leader's pings, which have no deadline. A member that has waited 3 s for the sync of
// a record answers no round or ping until its disk has caught up.
//
// View changes: At most one a second, when there are joins, departures or marks. A view grows by at
// most a quarter, or by three quarters up to the field size or before the first job, and one change holds about 10 KB of
// admissions and as much of removals at 4,000 members. The joiners farthest from any member are
// admitted first, so that each site soon has a member. Rounds skip absent members while the others are
// a quorum.
//
// Joining: A device asks its contacts and the members of its last view about once a second. Once a
// member has forwarded its request, it asks only its nearest member, seven times in eight, and it
// fetches views there first. A device sends views to at most eight unlisted ones at a time, once each,
// until they acknowledge or 1 s plus the reply's time at 256 kbit/s has passed. A device that its view
// does not list doubles the interval, up to 8 s, while it gets answers but no new view. After 8
// requests it also tries those members' addresses without a device ID, in case other members have them
// now. From its third eviction or restart within 12 s of an admission, the leader keeps it out of its
// groups for 2 s, doubling up to 16 s, unless jobs cannot commit without it.
//
// Fetching views: A first reply has 1 KiB of decisions, and each acknowledged one doubles that, up to
// 32 KiB. After four unanswered requests a device pauses for up to 1 s, doubling up to 16 s, except
// during its search (V5). A newcomer is admitted only if its request lags by at most two views.
//
// Slow members: A member whose syncs take over three times as long as those of others, plus 8 ms, is
// listed as slow; at most a third are. It ranks last for groups and roles. The flag clears after 5
// minutes below half of that threshold.
package membership
