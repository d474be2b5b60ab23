package repair

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// pageOverhead is the estimated size of a page without records, and gapSize that of one past interval, in bytes.
const (
	pageOverhead = 24
	gapSize      = 120
)

// describeShard returns the state that this device reports as a source.
func (r *Repair) describeShard(id model.Shard, includesGaps bool) (state wire.ShardState) {
	if s := r.shards[id]; s != nil {
		state = wire.ShardState{Coverage: r.GetCoverage(id), DroppedBefore: s.state.DroppedBefore, Claims: s.state.Claims, VerifiedEpoch: s.state.VerifiedEpoch}
		if includesGaps {
			state.Gaps = s.state.Gaps
		}
	}
	return state
}

// serveRequest answers the comparison, and as many queries as fit in one reply, and always the first.
func (r *Repair) serveRequest(to *model.Peer, request *wire.SyncRequest) {
	reply := &wire.SyncReply{ID: request.ID, MemberSince: r.env.MemberSince, FormerMemberSince: r.formerMemberSince, FormerMemberEpoch: r.formerMemberEpoch, RestoredBefore: r.env.RestoredBefore, Former: r.former}
	if slices.ContainsFunc(request.ComparedShards, func(id model.Shard) bool { return int(id) >= len(r.shards) }) {
		return
	}
	r.answerComparison(request, reply)
	budget := int(max(1, min(request.PageSize, uint32(r.env.Tuning.RepairPageSize))))
	for index := 0; index < len(request.Queries) && budget > 0; index++ {
		query := &request.Queries[index]
		if int(query.Shard) >= len(r.shards) {
			return
		}
		page := wire.ShardPage{Shard: query.Shard, State: r.describeShard(query.Shard, query.NeedsGaps), Cursor: query.Cursor}
		if s := r.shards[page.Shard]; s != nil {
			page.DisputeCount = s.disputeCount
		}
		r.fillPage(&page, query, &budget)
		if page.IsLast {
			page.Cursor = wire.Cursor{}
		} else {
			page.NextSequence = r.ledger.GetNextSequence(page.Shard)
		}
		budget -= pageOverhead + gapSize*len(page.State.Gaps)
		reply.Pages = append(reply.Pages, page)
	}
	r.env.SendBulk(to, reply, request.NeedsExpeditedReply)
}

// fillPage adds records until the budget is spent, and advances the page's cursor.
func (r *Repair) fillPage(page *wire.ShardPage, query *wire.ShardQuery, budget *int) {
	cursor := &page.Cursor
	addRecord := func(entry ledger.Entry) {
		record := entry.DecodeRecord()
		page.Records = append(page.Records, record)
		*budget -= entry.GetSize()
		if record.IsCommitted {
			return
		}
		for _, ref := range record.ListBlobs() {
			if !r.env.Host.HasBlobFile(ref) && !slices.Contains(page.LostBlobs, ref) {
				page.LostBlobs = append(page.LostBlobs, ref)
			}
		}
		if outcome := record.Outcome; outcome != nil && !outcome.OutputRef.IsInline() {
			// The receiver fetches these outputs before it asks for the next page.
			*budget -= int(outcome.OutputRef.Size) / 64
		}
	}
	if !cursor.IsPastPending {
		cursor.IsPastPending = true
		r.ledger.ScanPending(page.Shard, cursor.NextPending, func(entry ledger.Entry) bool {
			if *budget <= 0 {
				cursor.IsPastPending, cursor.NextPending = false, entry.Position.Key
				return false
			}
			addRecord(entry)
			return true
		})
		if !cursor.IsPastPending {
			return
		}
	}
	if !cursor.IsPastPrefix && r.ledger.ComputePrefixFingerprint(page.Shard, cursor.NextCommitted) != query.PrefixFingerprint {
		page.PrefixDiffers = true
		return
	}
	cursor.IsPastPrefix, page.IsLast = true, true
	known := make(map[model.JobKey]bool, len(query.KnownKeys))
	for _, key := range query.KnownKeys {
		known[key] = true
	}
	r.ledger.ScanCommitted(page.Shard, cursor.NextCommitted, func(entry ledger.Entry) bool {
		if *budget <= 0 || query.KnownUntil != nil && entry.Position.Compare(*query.KnownUntil) >= 0 {
			page.IsLast, cursor.NextCommitted = false, entry.Position
			return false
		}
		if !known[entry.Position.Key] {
			addRecord(entry)
		}
		return true
	})
}
