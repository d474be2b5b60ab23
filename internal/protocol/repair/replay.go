package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// replayStepDelay separates the views of a replay, so that no step costs more than installing one view.
	replayStepDelay = time.Millisecond
	// maxRestoredGaps bounds the intervals that one replay restores per shard; it keeps the latest.
	// A new member knows no earlier epoch, and every gap adds to each later pass and reply.
	maxRestoredGaps = 8
)

// shardReplay is one shard's state during a replay of the stored views.
type shardReplay struct {
	shard         model.Shard
	onFinished    func(gaps []model.PastInterval)
	unknownEpochs model.EpochSet
	gaps          []model.PastInterval
}

// needsReplay reports whether s, after a failed pass, may lack a group that no other device has recorded.
// A replay costs as much as loading the view at start, so s must be blocked or know a group that is wholly evicted.
func (r *Repair) needsReplay(s *shard) bool {
	if s.catchUp.hasReplayedViews || r.IsVoter(s.id) || len(r.findUnknownEpochs(s)) == 0 {
		return false
	}
	isListed := func(device model.DeviceID) bool { return r.env.View.FindPresentMember(device) != nil }
	return r.env.Now()-s.catchUp.startedAt >= blockedAfter ||
		slices.ContainsFunc(s.state.Gaps, func(gap model.PastInterval) bool { return !slices.ContainsFunc(gap.Devices, isListed) })
}

// startReplay searches the views since the checkpoint for the groups of the unknown epochs of every shard that is
// catching up (C5). The groups of two successive intervals may both have skipped the end of the first by a snapshot.
func (r *Repair) startReplay() {
	if r.replayTimer.IsRunning() {
		return
	}
	var replays []*shardReplay
	for _, s := range r.shards {
		if s != nil && s.catchUp != nil && !s.catchUp.hasReplayedViews {
			c := s.catchUp
			replays = append(replays, &shardReplay{shard: s.id, unknownEpochs: r.findUnknownEpochs(s), onFinished: func(gaps []model.PastInterval) {
				c.hasReplayedViews = true
				r.restoreGaps(s.id, gaps)
			}})
		}
	}
	r.replayStoredViews(replays)
}

func (r *Repair) replayStoredViews(replays []*shardReplay) {
	if checkpoint := r.ledger.GetCheckpoint(); checkpoint != nil {
		r.replayView(replays, placement.BuildView(checkpoint, len(r.shards)))
	} else {
		finishReplay(replays)
	}
}

// replayView collects the groups of view, and schedules its successor or finishes the replay.
func (r *Repair) replayView(replays []*shardReplay, view *placement.View) {
	for _, replay := range replays {
		replay.collectGroup(view)
	}
	decision := r.ledger.GetDecision(view.Epoch)
	if decision == nil {
		finishReplay(replays)
		return
	}
	r.env.StartTimer(&r.replayTimer, replayStepDelay, func() { r.replayView(replays, view.ApplyChange(decision.Change)) })
}

func (replay *shardReplay) collectGroup(view *placement.View) {
	if !slices.ContainsFunc(replay.unknownEpochs, func(epochs model.EpochRange) bool { return epochs.From <= view.Epoch && view.Epoch < epochs.To }) {
		return
	}
	id, gaps := replay.shard, replay.gaps
	if last := len(gaps) - 1; last >= 0 && gaps[last].From == view.GetGroup(id).IntervalStart {
		gaps[last].To = view.Epoch + 1
		return
	}
	if len(gaps) == maxRestoredGaps {
		replay.gaps = slices.Delete(gaps, 0, 1)
	}
	replay.gaps = append(replay.gaps, makePastInterval(id, view))
}

func finishReplay(replays []*shardReplay) {
	for _, replay := range replays {
		replay.onFinished(replay.gaps)
	}
}

// restoreGaps stores the uncovered ones of intervals. A device that has left the group meanwhile still offers them with its copy.
func (r *Repair) restoreGaps(id model.Shard, intervals []model.PastInterval) {
	if int(id) >= len(r.shards) {
		return
	}
	s := r.shards[id]
	if s == nil || s.catchUp == nil && s.handover == nil {
		return
	}
	for _, interval := range intervals {
		if len(r.GetCoverage(id).FindMissing(interval.EpochRange)) > 0 {
			addGap(s, interval)
			r.storeShard(s)
		}
	}
}

// sendIntervalQuery asks a random member for the groups of the unknown epochs of s. All holders of s may have skipped those views.
func (r *Repair) sendIntervalQuery(s *shard) {
	if epochs, members := r.findUnknownEpochs(s), r.env.View.Members; len(epochs) > 0 {
		r.env.Send(&members[r.env.Random.IntN(len(members))].Peer, &wire.IntervalQuery{Shard: s.id, Epochs: epochs})
	}
}

// handleIntervalQuery ignores query during another replay. The sender repeats it after each pass.
func (r *Repair) handleIntervalQuery(from *model.Peer, query *wire.IntervalQuery) {
	if r.replayTimer.IsRunning() || int(query.Shard) >= len(r.shards) {
		return
	}
	r.replayStoredViews([]*shardReplay{{shard: query.Shard, unknownEpochs: query.Epochs, onFinished: func(intervals []model.PastInterval) {
		if len(intervals) > 0 {
			r.env.Send(from, &wire.IntervalReply{Shard: query.Shard, Intervals: intervals})
		}
	}}})
}
