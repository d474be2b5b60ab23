package repair

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/coverage"
	"cepheid.example/ceres/internal/protocol/model"
)

// A catch-up compares fingerprints anyway. Where they are equal, as after most power cuts, C7 needs no message of its own.

// holder is a source that had, in epoch, all committed records of a copy with fingerprint.
type holder struct {
	device      model.DeviceID
	epoch       model.Epoch
	fingerprint model.JobKey
}

// addHolder records that source, whose copy is verified for verifiedEpoch, has the committed records with fingerprint.
func (r *Repair) addHolder(s *shard, source coverage.Source, fingerprint model.JobKey, verifiedEpoch model.Epoch) {
	if r.isVerified(s.id) || fingerprint != r.ledger.GetFingerprint(s.id) {
		return
	}
	s.checkedEpoch = max(s.checkedEpoch, verifiedEpoch)
	group := r.env.View.GetGroup(s.id)
	isObsolete := func(known holder) bool { return known.device == source.Device || group.FindDevice(known.device) < 0 }
	s.catchUp.holders = append(slices.DeleteFunc(s.catchUp.holders, isObsolete), holder{source.Device, source.Epoch, fingerprint})
}

// isHeldByWholeGroup reports whether every other member has had all committed records of s since the verification epoch.
func (r *Repair) isHeldByWholeGroup(s *shard) bool {
	group, fingerprint := r.env.View.GetGroup(s.id), r.ledger.GetFingerprint(s.id)
	count := 1
	for _, known := range s.catchUp.holders {
		if known.fingerprint == fingerprint && known.epoch >= r.getVerificationEpoch() && group.FindDevice(known.device) >= 0 {
			count++
		}
	}
	return count == len(group.Members)
}
