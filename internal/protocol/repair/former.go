package repair

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A device that has lost a fork has a new ID, but shards of the other history may wait for its former one.
// As that device's successor, it supplies the coverage from before the fork, and may count for that device in C3.

// storeBranchCoverage keeps the coverage of previous, which may be nil, if the installed view has a later branch or recovery.
func (r *Repair) storeBranchCoverage(previous *placement.View) {
	view := r.env.View
	epoch := view.Policy.TrustedBefore
	if count := len(view.Lineage); count > 0 {
		epoch = max(epoch, view.Lineage[count-1].Epoch)
	}
	if epoch <= r.branchEpoch {
		return
	}
	var prefixes []wire.CoveredPrefix
	for id := range model.Shard(len(r.shards)) {
		if end := r.GetCoverage(id).GetPrefixEnd(); end > 1 && previous != nil {
			prefixes = append(prefixes, wire.CoveredPrefix{Shard: id, End: min(end, previous.Epoch)})
		}
	}
	r.branchEpoch = epoch
	r.ledger.PutBranchCoverage(epoch, prefixes)
}

// adoptFormerDevice may be called once every disputed record is in the register, and so in this device's transfers.
func (r *Repair) adoptFormerDevice() {
	if r.former.Epoch != 0 {
		return
	}
	stored := r.ledger.GetFormerDevice()
	if stored == nil {
		return
	}
	r.former = stored.FormerDevice
	for _, prefix := range stored.Prefixes {
		s := r.obtainShard(prefix.Shard)
		if s.state.DroppedBefore > stored.Epoch {
			continue
		}
		r.addCoverage(s, model.EpochSet{{From: 1, To: prefix.End}})
		if !s.isHeld() && s.handover == nil {
			r.startHandover(s)
		}
	}
	r.scheduleHandovers()
}

// chooseSuccessor returns a member for which isUsable is true and that has the key of a member of an uncovered interval, or nil.
func (r *Repair) chooseSuccessor(s *shard, isUsable func(model.DeviceID) bool) *model.Peer {
	if len(r.env.View.Policy.Forks) == 0 {
		return nil
	}
	isAwaited := map[model.KeyFingerprint]bool{}
	for _, device := range r.makeEvidence(s).ListUnmergedDevices() {
		isAwaited[device.GetKeyFingerprint()] = true
	}
	for _, member := range r.env.View.Members {
		if !member.IsAbsent() && isAwaited[member.Device.GetKeyFingerprint()] && isUsable(member.Device) {
			return &member.Peer
		}
	}
	return nil
}
