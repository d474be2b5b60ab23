package repair

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// holderSearch asks a shard's group which devices have offered it their copies. Concurrent reads share it.
type holderSearch struct {
	answered     []model.DeviceID
	holders      []model.Peer
	waiters      []func([]model.Peer)
	attemptCount int
	timer        machine.Timer
}

// FindFormerHolders calls done once, with the devices that may have a blob of the shard which its group lacks (C6).
func (r *Repair) FindFormerHolders(id model.Shard, done func([]model.Peer)) {
	if search := r.holderSearches[id]; search != nil {
		search.waiters = append(search.waiters, done)
		return
	}
	search := &holderSearch{answered: []model.DeviceID{r.env.Self.Device}, holders: r.restorer.ListFormerHolders(id), waiters: []func([]model.Peer){done}}
	r.holderSearches[id] = search
	r.continueHolderSearch(id, search)
}

func (r *Repair) findUnansweredMembers(id model.Shard, search *holderSearch) (positions model.GroupMask) {
	for position, member := range r.env.View.GetGroup(id).Members {
		if !slices.Contains(search.answered, member.Device) {
			positions |= 1 << position
		}
	}
	return positions
}

// continueHolderSearch ends search if all members have answered or no attempt is left, and otherwise asks the others.
func (r *Repair) continueHolderSearch(id model.Shard, search *holderSearch) {
	unanswered := r.findUnansweredMembers(id, search)
	if unanswered != 0 && search.attemptCount < maxSendAttempts {
		search.attemptCount++
		r.env.SendToGroup(r.env.View.GetGroup(id), unanswered, &wire.HolderQuery{Shard: id})
		r.env.StartTimer(&search.timer, r.computeReplyTimeout(search.attemptCount, 0), func() { r.continueHolderSearch(id, search) })
		return
	}
	search.timer.Stop()
	delete(r.holderSearches, id)
	for _, done := range search.waiters {
		done(search.holders)
	}
}

func (r *Repair) handleHolderReply(from *model.Peer, reply *wire.HolderReply) {
	search := r.holderSearches[reply.Shard]
	if search == nil {
		return
	}
	search.answered = append(search.answered, from.Device)
	for _, holder := range reply.Holders {
		if !slices.ContainsFunc(search.holders, func(known model.Peer) bool { return known.Device == holder.Device }) {
			search.holders = append(search.holders, holder)
		}
	}
	if r.findUnansweredMembers(reply.Shard, search) == 0 {
		r.continueHolderSearch(reply.Shard, search)
	}
}
