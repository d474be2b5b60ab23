package transport

import (
	"math"
	"slices"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

// view is the installed membership.
type view struct {
	epoch   uint32
	members []*model.Member
	policy  model.Policy
	hasSelf bool // lists the local device with its current incarnation
}

func (v *view) findMember(device model.DeviceID) *model.Member {
	index, isFound := slices.BinarySearchFunc(v.members, device, func(member *model.Member, device model.DeviceID) int {
		return member.Device.Compare(device)
	})
	if !isFound {
		return nil
	}
	return v.members[index]
}

func (v *view) isMember(process processID) bool {
	member := v.findMember(process.device)
	return member != nil && member.Incarnation == process.incarnation
}

// checkPolicy decides about a device whose key is already certified. The invite
// generation does not apply to a device that the view lists.
func (v *view) checkPolicy(device *remoteDevice) error {
	switch {
	case v.policy.IsRevoked(device.id):
		return identity.ErrKeyRevoked
	case v.findMember(device.id) != nil:
		return nil
	case device.generation < v.policy.InviteGeneration && v.policy.RetainedDevices != nil && !v.isRetained(device.id) && !v.isRetained(device.retainedID):
		return identity.ErrInviteReplaced
	}
	return identity.CheckGeneration(device.key, device.generation, &v.policy)
}

func (v *view) isRetained(device model.DeviceID) bool {
	_, isFound := slices.BinarySearchFunc(v.policy.RetainedDevices, device, model.DeviceID.Compare)
	return isFound
}

// IsRetained reports whether the installed view lists the local device's ID as a member at the last replacement of the invite.
func (t *Transport) IsRetained() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.view.isRetained(t.device.ID)
}

// SetMembers installs a view. members, sorted by device, are the present ones; it and policy are
// immutable. The epoch serves replay protection. Devices that policy excludes
// are cut off before the call returns.
func (t *Transport) SetMembers(epoch model.Epoch, members []*model.Member, policy model.Policy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.view.policy
	t.view = view{epoch: uint32(min(epoch, math.MaxUint32)), members: members, policy: policy}
	t.view.hasSelf = t.view.isMember(processID{t.device.ID, t.incarnation})

	// RetainedKeys changes only together with InviteGeneration.
	if policy.InviteGeneration != previous.InviteGeneration || !slices.Equal(policy.RevokedKeys, previous.RevokedKeys) {
		for _, s := range t.sessions {
			if t.view.checkPolicy(s.device) != nil {
				t.dropSession(s)
			}
		}
	}
	t.dropIdleSessions(t.clock.now())
}
