package placement

import (
	"maps"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// missingDevicesTag is the extension of a snapshot's policy that holds View.Missing. An earlier
// release forwards it unchanged into later snapshots, so it is valid only for the epoch that it names.
const missingDevicesTag model.ExtensionTag = 16

// makeSnapshotPolicy returns the policy with the extension for v.Missing.
func (v *View) makeSnapshotPolicy() model.Policy {
	policy, fields := v.Policy, v.Policy.Extensions.Decode()
	delete(fields, missingDevicesTag)
	if v.Missing.CountDevices()+len(v.Missing.Left) > 0 {
		fields[missingDevicesTag] = string(wire.MissingDevicesFormat.Append(nil, &v.Missing))
	}
	policy.Extensions = fields.Encode()
	return policy
}

// extractMissingDevices moves the extension from the policy of a snapshot to v.Missing.
func (v *View) extractMissingDevices() {
	fields := v.Policy.Extensions.Decode()
	v.Missing = model.MissingDevices{Epoch: v.Epoch}
	if missing, err := wire.MissingDevicesFormat.Decode([]byte(fields[missingDevicesTag])); err == nil && missing.Epoch == v.Epoch {
		v.Missing = *missing
	}
	delete(fields, missingDevicesTag)
	v.Policy.Extensions = fields.Encode()
}

// updateMissingDevices derives v.Missing from the previous view and its change.
func (v *View) updateMissingDevices(previous *View, change *model.ViewChange) {
	devices, left := slices.Clone(previous.Missing.Devices), slices.Clone(previous.Missing.Left)
	isPartial := previous.Missing.IsPartial || len(v.Policy.Forks) > 0 && v.Policy.Forks[len(v.Policy.Forks)-1].Epoch == v.Epoch
	switch {
	case change.FieldSizeLimit <= 1: // A resize or the severe recovery step has given up all other devices.
		devices, isPartial = nil, false
	case int(change.FieldSizeLimit)+len(change.Removed) <= previous.FieldSize:
		// The field size falls by one for each member that leaves for good, and such a change removes no other.
		left = append(left, change.Removed...)
	default:
		for _, device := range change.Removed {
			if _, member := previous.FindMember(device); member != nil {
				devices = append(devices, model.MissingDevice{Device: device, Incarnation: member.Incarnation})
			}
		}
	}
	isObsolete := func(device model.DeviceID) bool {
		_, isListed := v.SearchMember(device)
		return isListed || v.Policy.IsRevoked(device)
	}
	devices = slices.DeleteFunc(devices, func(missing model.MissingDevice) bool { return isObsolete(missing.Device) })
	left = slices.DeleteFunc(left, isObsolete)
	v.Missing = model.MissingDevices{
		Epoch: v.Epoch, Devices: keepLatest(devices), Left: keepLatest(left), IsPartial: isPartial || len(devices) > model.MaxMissingDevices,
	}
}

// keepLatest returns nil for an empty list, as the decoder does.
func keepLatest[T any](list []T) []T {
	return append([]T(nil), list[max(0, len(list)-model.MaxMissingDevices):]...)
}

// FindLastIncarnation returns the incarnation of the last entry of a member or missing device, or 0.
func (v *View) FindLastIncarnation(device model.DeviceID) model.Incarnation {
	if _, member := v.FindMember(device); member != nil {
		return member.Incarnation
	}
	for _, missing := range v.Missing.Devices {
		if missing.Device == device {
			return missing.Incarnation
		}
	}
	return 0
}

// MakeOutboxSurvey returns the state of each member and former member, which is unknown unless evidence has it or the device has left for good.
func (v *View) MakeOutboxSurvey(evidence map[model.DeviceID]model.OutboxState) model.OutboxSurvey {
	states := map[model.DeviceID]model.OutboxState{}
	for _, member := range v.Members {
		states[member.Device] = model.OutboxUnknown
	}
	for _, missing := range v.Missing.Devices {
		states[missing.Device] = model.OutboxUnknown
	}
	// The field size also covers the devices that an earlier release has removed.
	unnamedCount := max(v.Missing.CountDevices()-len(v.Missing.Devices), v.FieldSize-len(states))
	for _, device := range v.Missing.Left {
		states[device] = model.OutboxHasNoSheets
	}
	maps.Copy(states, evidence)
	return model.OutboxSurvey{States: states, UnnamedCount: unnamedCount}
}
