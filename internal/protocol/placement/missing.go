package placement

import (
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
	if len(v.Missing.Devices) > 0 || v.Missing.IsTruncated {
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
	v.Missing = model.MissingDevices{Epoch: v.Epoch}
	if change.FieldSizeLimit <= 1 {
		return // A resize or the severe recovery step has given up all other devices.
	}
	devices := slices.Clone(previous.Missing.Devices)
	// The field size falls by one for each member that leaves for good, and such a change removes no other.
	if int(change.FieldSizeLimit)+len(change.Removed) > previous.FieldSize {
		for _, device := range change.Removed {
			if _, member := previous.FindMember(device); member != nil {
				devices = append(devices, model.MissingDevice{Device: device, Address: member.Address})
			}
		}
	}
	devices = v.omitReplacedDevices(slices.DeleteFunc(devices, func(missing model.MissingDevice) bool {
		_, isListed := v.SearchMember(missing.Device)
		return isListed || v.Policy.IsRevoked(missing.Device)
	}))
	droppedCount := max(0, len(devices)-model.MaxMissingDevices)
	v.Missing.Devices, v.Missing.IsTruncated = devices[droppedCount:], previous.Missing.IsTruncated || droppedCount > 0
}

// omitReplacedDevices deletes each device whose key and address a present member has. Its data directory,
// with the outbox, has taken a new ID after damage or a fork.
func (v *View) omitReplacedDevices(devices []model.MissingDevice) []model.MissingDevice {
	if len(devices) == 0 {
		return nil
	}
	presentAddresses := make(map[model.KeyFingerprint][]string, len(devices))
	for _, missing := range devices {
		presentAddresses[missing.Device.GetKeyFingerprint()] = nil
	}
	for _, member := range v.Members {
		if addresses, isFound := presentAddresses[member.Device.GetKeyFingerprint()]; isFound && !member.IsAbsent() {
			presentAddresses[member.Device.GetKeyFingerprint()] = append(addresses, member.Address)
		}
	}
	return slices.DeleteFunc(devices, func(missing model.MissingDevice) bool {
		return slices.Contains(presentAddresses[missing.Device.GetKeyFingerprint()], missing.Address)
	})
}

// MakeOutboxSurvey adds to evidence, as unknown, each member and missing device that it lacks.
func (v *View) MakeOutboxSurvey(evidence map[model.DeviceID]model.OutboxState) model.OutboxSurvey {
	var expected, departed []model.MissingDevice
	for _, member := range v.Members {
		if entry := (model.MissingDevice{Device: member.Device, Address: member.Address}); member.IsAbsent() {
			departed = append(departed, entry)
		} else {
			expected = append(expected, entry)
		}
	}
	expected = append(expected, v.omitReplacedDevices(append(departed, v.Missing.Devices...))...)
	for _, entry := range expected {
		if _, isKnown := evidence[entry.Device]; !isKnown {
			evidence[entry.Device] = model.OutboxUnknown
		}
	}
	// The field size also covers the devices that an earlier release has removed.
	survey := model.OutboxSurvey{States: evidence, UnnamedCount: max(0, v.FieldSize-len(expected))}
	if v.Missing.IsTruncated {
		survey.UnnamedCount = max(survey.UnnamedCount, 1)
	}
	return survey
}
