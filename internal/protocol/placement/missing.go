package placement

import (
	"cmp"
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
	if v.Missing.CountDevices() > 0 {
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
	devices := slices.Clone(previous.Missing.Devices)
	isPartial := previous.Missing.IsPartial || len(v.Policy.Forks) > 0 && v.Policy.Forks[len(v.Policy.Forks)-1].Epoch == v.Epoch
	isSevere := change.FieldSizeLimit == 1 && v.Policy.AbandonedBefore != previous.Policy.AbandonedBefore
	switch {
	case change.FieldSizeLimit <= 1 && !isSevere: // A resize has given up all other devices.
		devices, isPartial = nil, false
	case !isSevere && int(change.FieldSizeLimit)+len(change.Removed) <= previous.FieldSize:
		// The field size falls by one for each member that leaves for good, and such a change removes no other.
	default:
		for _, device := range change.Removed {
			if _, member := previous.FindMember(device); member != nil {
				devices = append(devices, model.MissingDevice{Device: device, Incarnation: member.Incarnation, AbsentSince: cmp.Or(member.AbsentSince, v.Epoch)})
			}
		}
	}
	devices = slices.DeleteFunc(devices, func(missing model.MissingDevice) bool {
		_, isListed := v.SearchMember(missing.Device)
		return isListed || v.Policy.IsRevoked(missing.Device) || isSevere && v.Policy.IsAbandoned(missing.Device)
	})
	droppedCount := max(0, len(devices)-model.MaxMissingDevices)
	v.Missing = model.MissingDevices{Epoch: v.Epoch, IsPartial: isPartial || droppedCount > 0}
	v.Missing.Devices = append(v.Missing.Devices, devices[droppedCount:]...) // nil if empty, as after decoding
}

// FindLastIncarnation returns the incarnation of the last entry of a member or missing device, or 0.
func (v *View) FindLastIncarnation(device model.DeviceID) model.Incarnation {
	return v.FindLastEntry(device).Incarnation
}

// FindLastEntry describes a member or missing device. It returns the zero value for any other.
func (v *View) FindLastEntry(device model.DeviceID) model.MissingDevice {
	if _, member := v.FindMember(device); member != nil {
		return model.MissingDevice{Device: device, Incarnation: member.Incarnation, AbsentSince: member.AbsentSince}
	}
	for _, missing := range v.Missing.Devices {
		if missing.Device == device {
			return missing
		}
	}
	return model.MissingDevice{}
}

// MakeOutboxSurvey returns the state of each member and missing device, which is unknown unless evidence has it.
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
	maps.Copy(states, evidence)
	return model.OutboxSurvey{States: states, UnnamedCount: unnamedCount}
}
