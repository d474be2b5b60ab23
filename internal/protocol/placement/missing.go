package placement

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// missingDevicesTag is the extension of a snapshot's policy that holds View.Missing. An earlier
// release forwards it unchanged into later snapshots, so it is valid only for the epoch that it names.
// As an extension of a ViewChange, it holds the result of ShareMissingDevices.
const missingDevicesTag model.ExtensionTag = 16

// missingChecksumSize is the length of View.MissingChecksum in bytes.
const missingChecksumSize = 8

// makeSnapshotPolicy returns the policy with the extensions for v.Missing and v.Departed.
func (v *View) makeSnapshotPolicy() model.Policy {
	policy, fields := v.Policy, v.Policy.Extensions.Decode()
	delete(fields, missingDevicesTag)
	if v.Missing.CountDevices() > 0 {
		fields[missingDevicesTag] = string(wire.MissingDevicesFormat.Append(nil, &v.Missing))
	}
	policy.Extensions = fields.Encode()
	policy.SetDepartedDevices(v.Epoch, v.Departed)
	return policy
}

// extractMissingDevices moves the extension from the policy of a snapshot to v.Missing.
func (v *View) extractMissingDevices() {
	fields := v.Policy.Extensions.Decode()
	missing, _ := v.DecodeMissingDevices(fields[missingDevicesTag])
	v.setMissingDevices(missing)
	delete(fields, missingDevicesTag)
	v.Policy.Extensions = fields.Encode()
}

// DecodeMissingDevices returns an empty list unless encoded is valid and of the view's epoch.
func (v *View) DecodeMissingDevices(encoded string) (missing model.MissingDevices, isValid bool) {
	if encoded != "" {
		if decoded, err := wire.MissingDevicesFormat.Decode([]byte(encoded)); err == nil && decoded.Epoch == v.Epoch {
			return *decoded, true
		}
	}
	return model.MissingDevices{Epoch: v.Epoch}, false
}

func (v *View) setMissingDevices(missing model.MissingDevices) {
	digest := sha256.Sum256(wire.MissingDevicesFormat.Append(nil, &missing))
	v.Missing, v.MissingChecksum = missing, string(digest[:missingChecksumSize])
}

// ShareMissingDevices makes every device that applies change learn v.Missing and reported, which another member has for this view.
func (v *View) ShareMissingDevices(change *model.ViewChange, reported model.MissingDevices) {
	union := v.Missing.Union(reported)
	change.Extensions = change.Extensions.WithField(missingDevicesTag, string(wire.MissingDevicesFormat.Append(nil, &union)))
}

// updateMissingDevices derives v.Missing from the previous view and its change.
func (v *View) updateMissingDevices(previous *View, change *model.ViewChange) {
	known := previous.Missing
	if shared, isValid := previous.DecodeMissingDevices(change.Extensions.Decode()[missingDevicesTag]); isValid {
		known = known.Union(shared)
	}
	devices := slices.Clone(known.Devices)
	isPartial := known.IsPartial || len(v.Policy.Forks) > 0 && v.Policy.Forks[len(v.Policy.Forks)-1].Epoch == v.Epoch
	isSevere := change.FieldSizeLimit == 1 && v.Policy.AbandonedBefore != previous.Policy.AbandonedBefore
	switch {
	case change.FieldSizeLimit == 0 || previous.isResizedBy(change): // A resize has given up all other devices.
		devices, isPartial = nil, false
	case !isSevere && previous.removesOnlyDepartures(change):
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
	v.setMissingDevices(model.MakeMissingDevices(v.Epoch, devices, isPartial))
}

// isResizedBy reports whether change is that of a resize, which has a FieldSizeLimit of 1 and repeats the policy.
// The severe recovery step has that limit too, as has every change of a view whose FieldSize is 1.
func (v *View) isResizedBy(change *model.ViewChange) bool {
	if change.FieldSizeLimit != 1 {
		return false
	}
	old, next := &v.Policy, change.Policy
	if next == nil {
		return v.FieldSize > 1
	}
	// Extensions may differ, because an earlier release forwards those of its snapshot.
	return next.TrustedBefore == old.TrustedBefore && next.AbandonedBefore == old.AbandonedBefore &&
		next.InviteGeneration == old.InviteGeneration && len(next.RevokedKeys) == len(old.RevokedKeys) &&
		slices.EqualFunc(next.Forks, old.Forks, func(left, right model.ForkRecord) bool {
			return left.ID == right.ID && (left.Rank == nil) == (right.Rank == nil)
		})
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
