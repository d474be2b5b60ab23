package placement

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// updateMissingDevices derives v.Missing from the previous view and its change.
func (v *View) updateMissingDevices(previous *View, change *model.ViewChange, kind model.ChangeKind) {
	known := previous.Missing
	devices := slices.Clone(known.Devices)
	isPartial := known.IsPartial || len(v.Policy.Forks) > 0 && v.Policy.Forks[len(v.Policy.Forks)-1].Epoch == v.Epoch
	isSevere := kind == model.ChangeSevereRecovery
	switch {
	case kind == model.ChangeWithoutFieldSize || kind == model.ChangeResize: // A resize has given up all other devices.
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
	v.Missing = model.MakeMissingDevices(v.Epoch, devices, isPartial)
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
