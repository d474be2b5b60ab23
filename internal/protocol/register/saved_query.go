package register

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// savedQueryInterval is the minimum time between two queries for one job.
const savedQueryInterval = 5 * time.Second

// savedQuery asks whether a job's group has saved it. A holder outside the group receives no write that would show that.
type savedQuery struct {
	id         uint64
	sentAt     time.Duration
	epoch      model.Epoch     // at sentAt
	holders    model.GroupMask // the voters that have replied with a record
	hasReceipt bool
	isSaved    bool
}

// PollSavedState reports whether the group has shown, in minEpoch or later, that the pending job of key is saved. Until then it repeats a query.
func (r *Register) PollSavedState(key model.JobKey, minEpoch model.Epoch) (isSaved bool) {
	e := r.entries[key]
	if e == nil || e.record == nil {
		return false
	}
	if e.savedQuery != nil && e.savedQuery.isSaved && e.savedQuery.epoch >= minEpoch {
		return true
	}
	if r.env.HasMajority() && !r.env.IsMerging() && (e.savedQuery == nil || r.env.Now() >= e.savedQuery.sentAt+savedQueryInterval) {
		e.savedQuery = &savedQuery{id: r.env.AllocateID(), sentAt: r.env.Now(), epoch: r.env.View.Epoch}
		group := r.env.View.GetGroup(key.GetShard())
		r.env.SendToGroup(group, group.GetFullMask(), &wire.ReadRequest{Key: key, ID: e.savedQuery.id})
	}
	return false
}

// handleSavedQueryReply needs the record from a majority of voters, so that no read or listing can miss it.
func (r *Register) handleSavedQueryReply(from *model.Peer, reply *wire.ReadReply) {
	e := r.entries[reply.Key]
	if e == nil || e.savedQuery == nil || e.savedQuery.id != reply.ID || !reply.IsVoter || reply.Spec == nil {
		return
	}
	query, group := e.savedQuery, r.env.View.GetGroup(reply.Key.GetShard())
	if position := group.FindProcess(from); position >= 0 && group.IntervalStart <= query.epoch {
		query.holders |= 1 << position
		query.hasReceipt = query.hasReceipt || reply.Receipt != nil
		query.isSaved = query.hasReceipt && group.IsMajority(query.holders)
	}
}
