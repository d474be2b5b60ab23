package membership

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// Another history may revoke a key without knowing the clones that have it here, and those may hold the only copies
// of committed jobs. The merge waits until the operator has made them leave, or has revoked them here (V7).

// handoverHeartbeats is the time that the last clone gets to finish `ceres leave`. The others have confirmed its copies before.
const handoverHeartbeats = 15

func (n *extendedNotice) listRevokedDevices() []model.DeviceID {
	return (&model.Policy{Extensions: n.extensions}).ListRevokedDevices()
}

// revokesUnnamedDevice reports whether other has revoked a present member by naming only other IDs with its key.
// An ID that is not present may be a former one of a named device, and is in no group.
func (f *forkGuard) revokesUnnamedDevice(other *otherHistory) bool {
	isNamed, hasNamedID := map[model.DeviceID]bool{}, map[model.KeyFingerprint]bool{}
	for _, device := range other.listRevokedDevices() {
		isNamed[device], hasNamedID[device.GetKeyFingerprint()] = true, true
	}
	return len(isNamed) > 0 && slices.ContainsFunc(f.env.View.ListPresentMembers(), func(member *model.Member) bool {
		return hasNamedID[member.Device.GetKeyFingerprint()] && !isNamed[member.Device]
	})
}

// observeDeparture follows the installation of a view. previous is the one before, or nil.
func (f *forkGuard) observeDeparture(previous *placement.View) {
	if previous != nil && f.env.View.FieldSize < previous.FieldSize && f.env.GetMergeStage() == machine.MergeRefused {
		f.handoverUntil = f.env.Now() + handoverHeartbeats*f.env.Tuning.HeartbeatInterval
	}
}

// awaitsClones reports whether this history may not adopt the revocations of other yet.
func (f *forkGuard) awaitsClones(other *otherHistory) bool {
	return f.revokesUnnamedDevice(other) || f.env.Now() < f.handoverUntil && !containsKeys(f.env.View.Policy.RevokedKeys, other.RevokedKeys)
}
