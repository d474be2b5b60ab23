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

// listExpectedDevices returns the IDs of the members and of the missing devices.
func listExpectedDevices(view *placement.View) (devices []model.DeviceID) {
	for _, member := range view.Members {
		devices = append(devices, member.Device)
	}
	for _, missing := range view.Missing.Devices {
		devices = append(devices, missing.Device)
	}
	return devices
}

// revokesUnnamedDevice reports whether other has revoked a member or missing device by naming only other IDs with its key.
func (f *forkGuard) revokesUnnamedDevice(other *otherHistory) bool {
	isNamed, hasNamedID := map[model.DeviceID]bool{}, map[model.KeyFingerprint]bool{}
	for _, device := range other.listRevokedDevices() {
		isNamed[device], hasNamedID[device.GetKeyFingerprint()] = true, true
	}
	return len(isNamed) > 0 && slices.ContainsFunc(listExpectedDevices(f.env.View), func(device model.DeviceID) bool {
		return hasNamedID[device.GetKeyFingerprint()] && !isNamed[device]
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
