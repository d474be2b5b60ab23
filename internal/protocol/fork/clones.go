package fork

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// Another history may revoke a key without knowing the clones that have it here, and those may hold the only copies
// of committed jobs. The merge waits until the operator has made them leave, or has revoked them here (V7).

const (
	// handoverHeartbeats is the time that the last clone gets to finish `ceres leave`. The others have confirmed its copies before.
	handoverHeartbeats = 15
	// restartHeartbeats is the time that a clone gets to return, if it stops while its side waits for it.
	restartHeartbeats = 120
)

// revokesUnnamedDevice reports whether other has revoked a present member by naming only other IDs with its key.
// An ID that has not been present during the wait may be a former one of a named device, and is in no group.
func (f *Guard) revokesUnnamedDevice(other *otherHistory) bool {
	isNamed, hasNamedID := map[model.DeviceID]bool{}, map[model.KeyFingerprint]bool{}
	for _, device := range other.RevokedDevices {
		isNamed[device], hasNamedID[device.GetKeyFingerprint()] = true, true
	}
	isUnnamedClone := func(device model.DeviceID) bool { return hasNamedID[device.GetKeyFingerprint()] && !isNamed[device] }
	for device, deadline := range f.restartDeadlines {
		// A device that has left for good or is revoked has no incarnation.
		if f.env.Now() < deadline && isUnnamedClone(device) && f.env.View.FindLastIncarnation(device) != 0 {
			return true
		}
	}
	return len(isNamed) > 0 && slices.ContainsFunc(f.env.View.ListPresentMembers(), func(member *model.Member) bool { return isUnnamedClone(member.Device) })
}

// observeDeparture follows the installation of a view. previous is the one before, or nil.
func (f *Guard) observeDeparture(previous *placement.View) {
	maps.DeleteFunc(f.restartDeadlines, func(_ model.DeviceID, deadline time.Duration) bool { return f.env.Now() >= deadline })
	if previous == nil || f.env.GetMergeStage() != machine.MergeRefused {
		return
	}
	if f.env.View.FieldSize < previous.FieldSize {
		f.handoverUntil = f.env.Now() + handoverHeartbeats*f.env.Tuning.HeartbeatInterval
	}
	if f.restartDeadlines == nil {
		f.restartDeadlines = map[model.DeviceID]time.Duration{}
	}
	for _, member := range previous.ListPresentMembers() {
		if f.env.View.FindPresentMember(member.Device) == nil {
			f.restartDeadlines[member.Device] = f.env.Now() + restartHeartbeats*f.env.Tuning.HeartbeatInterval
		}
	}
}

// awaitsClones reports whether this history may not adopt the revocations of other yet.
func (f *Guard) awaitsClones(other *otherHistory) bool {
	return f.revokesUnnamedDevice(other) || f.env.Now() < f.handoverUntil && !containsKeys(f.env.View.Policy.RevokedKeys, other.RevokedKeys)
}
