package tree

import (
	"math/bits"

	"cepheid.example/ceres/internal/protocol/wire"
)

// directHeartbeats is how long after its last reply a member gets direct retransmissions. It outlasts a round without a quorum.
const directHeartbeats = 5

// PollDirectly sends the call, without relays, to every member that has not replied. When
// most members are dead, so are most relays, and their subtrees would look dead too.
func (r *Round) PollDirectly() {
	for subtree, votes := range r.votes {
		r.tree.sendToMembers(subtree, r.getAudienceMask(subtree)&^votes.Present, &r.request)
	}
}

// retransmitDirectly bypasses the relay for a few recently heard members, if two attempts have found no majority.
// A bare majority needs every one of them, and under loss a relay makes the leader's rounds too slow to evict anyone.
func (r *Round) retransmitDirectly(subtree int, missing uint64) {
	t := r.tree
	if r.attempt < 2 || r.request.Call.Kind == wire.CallBarrier || r.Counts.Present.Total >= t.env.View.GetMajoritySize() {
		return
	}
	var recent uint64
	for offset, index := range t.GetLayout().Subtrees[subtree] {
		if heardAt := t.heardAt[index]; heardAt != 0 && r.StartedAt-heardAt < directHeartbeats*t.env.Tuning.HeartbeatInterval {
			recent |= 1 << offset
		}
	}
	if bits.OnesCount64(recent&missing) <= 2*maxDirectSends {
		t.sendToMembers(subtree, recent&missing, &r.request)
	}
}
