package repair

import (
	"cepheid.example/ceres/internal/protocol/coverage"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// makeEvidence describes the catch-up of s. The result is valid until that changes.
func (r *Repair) makeEvidence(s *shard) *coverage.Evidence {
	env, c := r.env, s.catchUp
	return &coverage.Evidence{
		View: env.View, Shard: s.id, Covered: r.GetCoverage(s.id), Gaps: s.state.Gaps, Merged: c.merged, Offers: c.offers,
		HasTimedOut: env.HasQuorum() && env.Now()-c.connectedAt >= env.StretchTimeout(machine.DeliveryTimeout),
		Own: coverage.Source{
			Device: env.Self.Device, Epoch: env.View.Epoch, MemberSince: env.MemberSince, FormerMemberSince: r.formerMemberSince, FormerMemberEpoch: r.formerMemberEpoch,
			DroppedBefore: s.state.DroppedBefore, Claims: s.state.Claims, RestoredBefore: env.RestoredBefore, Former: r.former,
		},
	}
}

// applyMajorityRule stores the coverage that C3 gives.
func (r *Repair) applyMajorityRule(s *shard, trustedBefore model.Epoch) {
	if covered := r.makeEvidence(s).FindCoveredEpochs(trustedBefore); len(covered) > 0 {
		r.addCoverage(s, covered)
	}
}

// abandonUnknownEpochs completes the severe recovery step, unless the stored views may still name a group (C5).
func (r *Repair) abandonUnknownEpochs(s *shard) {
	if !r.needsReplay(s) && r.makeEvidence(s).CanAbandonUnknownEpochs() {
		r.addCoverage(s, model.EpochSet{{From: 1, To: r.env.View.Policy.AbandonedBefore}})
	}
}
