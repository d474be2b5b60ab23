package repair

import (
	"slices"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/placement"
)

// needsReplay reports whether s, after a failed pass, may lack a group that no other device has recorded.
// A replay costs as much as loading the view at start, so s must be blocked or know a group that is wholly evicted.
func (r *Repair) needsReplay(s *shard) bool {
	if s.catchUp.hasReplayedViews || r.IsVoter(s.id) || len(r.findUnknownEpochs(s)) == 0 {
		return false
	}
	isListed := func(device model.DeviceID) bool {
		_, member := r.env.View.FindMember(device)
		return member != nil && !member.IsAbsent
	}
	return r.env.Now()-s.catchUp.startedAt >= blockedAfter ||
		slices.ContainsFunc(s.state.Gaps, func(gap model.PastInterval) bool { return !slices.ContainsFunc(gap.Devices, isListed) })
}

// restoreGaps records, for every shard that is catching up, the groups of its unknown epochs that the stored
// views show (C5). The groups of two successive intervals may both have skipped the end of the first by a snapshot.
func (r *Repair) restoreGaps() {
	var shards []*shard
	for _, s := range r.shards {
		if s != nil && s.catchUp != nil && !s.catchUp.hasReplayedViews {
			s.catchUp.hasReplayedViews, shards = true, append(shards, s)
		}
	}
	checkpoint := r.ledger.GetCheckpoint()
	if checkpoint == nil {
		return
	}
	var uncached *placement.Cache
	for view := range uncached.ReplayViews(checkpoint, len(r.shards), r.ledger.GetDecision) {
		for _, s := range shards {
			if slices.ContainsFunc(r.findUnknownEpochs(s), func(epochs model.EpochRange) bool { return epochs.From <= view.Epoch && view.Epoch < epochs.To }) {
				r.addPastInterval(s, view)
				r.storeShard(s)
			}
		}
	}
}
