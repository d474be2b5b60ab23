package tree

import (
	"math"
	"math/bits"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// getDelegateFanOut returns how many subtrees share a delegate, or 0 if the origin itself sends to each relay.
// One copy of a view change per subtree is more than the queue of a narrow backhaul holds.
func (t *Tree) getDelegateFanOut() int {
	if count := t.getSubtreeCount(); count > t.env.Tuning.MaxDirectSubtrees {
		return int(math.Ceil(math.Sqrt(float64(count))))
	}
	return 0
}

// canDelegate reports whether this transmission may go through delegates. Their relays reply to the address that the view lists.
func (r *Round) canDelegate() bool {
	return r.attempt == 0 && r.audience == PresentMembers && r.tree.env.IsMember && r.tree.getDelegateFanOut() > 0
}

// sendThroughDelegates sends the call to one relay of each of subtrees. Adjacent ones share a delegate, and often a site.
func (r *Round) sendThroughDelegates(subtrees []int) {
	t, members := r.tree, r.tree.env.View.Members
	var relays []uint32
	for _, subtree := range subtrees {
		if others := r.getOtherMembers(subtree); others != 0 {
			relays = append(relays, uint32(t.GetLayout().Subtrees[subtree][bits.TrailingZeros64(r.chooseRelay(subtree, others, 0))]))
		}
	}
	for len(relays) > 0 {
		request, count := r.request, min(len(relays), t.getDelegateFanOut())
		request.Relays, request.RelayTimeout, relays = relays[:count], t.getRelayTimeout(), relays[count:]
		// The relay in the largest site is the most likely to have a wide backhaul.
		getWeight := func(index uint32) int {
			if members[index].IsRemote {
				return 0
			}
			return len(t.env.View.FindSite(members[index].GetSiteID()).Members)
		}
		delegate := slices.MaxFunc(request.Relays, func(left, right uint32) int { return getWeight(left) - getWeight(right) })
		t.env.Send(&members[delegate].Peer, &request)
	}
}

// acceptDelegation passes a request with Relays on to the others of them. It returns the origin, and the members that this device relays to.
func (t *Tree) acceptDelegation(request *wire.RoundRequest) (origin *model.Peer, forward uint64) {
	members := t.env.View.Members
	if request.Origin == 0 || uint64(request.Origin) > uint64(len(members)) {
		return nil, 0
	}
	for _, index := range request.Relays {
		if uint64(index) < uint64(len(members)) && int(index) != t.env.SelfIndex {
			forwarded := *request
			forwarded.Relays = []uint32{index}
			t.env.Send(&members[index].Peer, &forwarded)
		}
	}
	omitsRemote := !needsEveryMember(request.Call) && t.countNearMembers() < t.env.View.PresentCount
	for offset, index := range t.GetLayout().Subtrees[t.GetSubtree(t.env.SelfIndex)] {
		if member := members[index]; !member.IsAbsent() && uint32(index)+1 != request.Origin && (!member.IsRemote || !omitsRemote) {
			forward |= 1 << offset
		}
	}
	return &members[request.Origin-1].Peer, forward
}
