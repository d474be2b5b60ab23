package placement

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxDepartedDevices bounds View.Departed, and with it the growth of a snapshot.
const maxDepartedDevices = 256

// HasDeparted reports whether the field size omits device already, so that another departure must not lower it (V6).
func (v *View) HasDeparted(device model.DeviceID) bool { return slices.Contains(v.Departed, device) }

// removesOnlyDepartures reports whether every member that change removes from v leaves for good. The
// field size falls by one for each such member, unless it has departed before, and the change removes no other.
func (v *View) removesOnlyDepartures(change *model.ViewChange) bool {
	return len(change.Removed) <= change.CountDepartures(v.FieldSize)
}

// updateDepartedDevices derives v.Departed from the previous view and its change.
func (v *View) updateDepartedDevices(previous *View, change *model.ViewChange) {
	v.Departed = nil
	growth := v.FieldSize - int(change.FieldSizeLimit)
	if change.FieldSizeLimit <= 1 || growth < 0 {
		return // After a resize or the expiry of a peak, the field size counts every member.
	}
	for _, device := range previous.Departed {
		if growth > 0 && v.FindPresentMember(device) != nil {
			growth-- // The field size counts it again.
		} else {
			v.Departed = append(v.Departed, device)
		}
	}
	if previous.removesOnlyDepartures(change) {
		for _, device := range change.Removed {
			if !v.HasDeparted(device) && !v.Policy.IsRevoked(device) {
				v.Departed = append(v.Departed, device)
			}
		}
	}
	v.Departed = v.Departed[max(0, len(v.Departed)-maxDepartedDevices):]
}
