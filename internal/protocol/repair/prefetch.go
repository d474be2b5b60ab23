package repair

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// startPrefetches splits a long transfer that has the window to itself. One source answers one request
// at a time, so others send the later sequences meanwhile. A prefetch only merges committed records
// and proves nothing: the transfer still compares every key with its own source.
func (r *Repair) startPrefetches(t *transfer, page receivedPage) {
	start, gaps := t.cursor.NextCommitted.Sequence, t.shard.state.Gaps
	isLong := page.NextSequence > start+uint64(windowPageCount*r.env.Tuning.RepairKeyCount)
	if t.parent != nil || t.hasPrefetches || !isLong || !t.cursor.IsPastPrefix || len(page.Records) == 0 || len(gaps) == 0 || len(r.links) >= windowPageCount {
		return
	}
	var sources []*model.Peer
	for _, device := range gaps[len(gaps)-1].Devices {
		if member := r.env.View.FindPresentMember(device); member != nil && device != r.env.Self.Device && r.links[device] == nil {
			sources = append(sources, &member.Peer)
		}
	}
	t.hasPrefetches, sources = true, sources[:min(len(sources), windowPageCount-1)]
	length := (page.NextSequence - start) / uint64(len(sources)+1)
	for _, source := range sources {
		start += length
		cursor := wire.Cursor{IsPastPending: true, IsPastPrefix: true, NextCommitted: model.Position{Sequence: start}}
		r.queueTransfer(&transfer{shard: t.shard, parent: t, urgency: t.urgency, cursor: cursor, endSequence: start + length}, source)
	}
}

// isPrefetchUseful reports whether the prefetch t has records left that its parent has not reached.
func (t *transfer) isPrefetchUseful() bool {
	next := t.cursor.NextCommitted
	return t.parent.isCurrent() && next.Sequence < t.endSequence && next.Compare(t.parent.cursor.NextCommitted) > 0
}
