package resolver

import (
	"cmp"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
)

// A day's sum waits for its senders: the devices that may hold a sheet of that day. One is settled by its own
// declaration that it has finished the day, by evidence that it has no unsent sheet now, or by an acceptance that names it.

// Conditions are what a day's sum depends on besides the events.
type Conditions struct {
	// Devices has those that the view knows, by FormatDevice.
	Devices map[string]DeviceState
	// AwaitsAllDevices makes each of Devices a sender, because the mesh is small enough to let all of them queue sheets.
	AwaitsAllDevices bool
	HasRefusedFork   bool
	// RevokedKeys has those of Event.Key that can never deliver.
	RevokedKeys []string
	// RecoveryEpoch is model.Policy.AbandonedBefore.
	RecoveryEpoch uint64
}

// DeviceState is the evidence about one device. It must precede the reading of the
// events, so that a sheet that leaves an outbox meanwhile is in one of the two.
type DeviceState struct {
	// Key is as in Event. It is empty if the state sums up several devices.
	Name, Key string
	// AbsentSince is the first view in which it was not present, or 0.
	AbsentSince uint64
	IsRevoked   bool
	// HasAnswered means that HasUnsentSheets is known.
	HasAnswered, HasUnsentSheets bool
}

// Sender is a device that a sum waits for.
type Sender struct {
	client.Sender
	// Number is that of its latest registration.
	Number  int
	Absence Absence
	key     string // of its registrations
}

// findState ignores another device with the sender's eight digits, unless that has unsent sheets.
func (s *Sender) findState(conditions Conditions) (state DeviceState, isKnown bool) {
	state, isKnown = conditions.Devices[s.Device]
	if s.key != "" && state.Key != "" && s.key != state.Key && !state.HasUnsentSheets {
		state, isKnown = DeviceState{}, false
	}
	state.IsRevoked = state.IsRevoked || slices.Contains(conditions.RevokedKeys, s.key)
	return state, isKnown
}

// ListAbsentDevices returns the devices that an acceptance names.
func (e *Event) ListAbsentDevices() (devices []string) {
	for _, absence := range e.Absences {
		if absence.Device != AnySheet {
			devices = append(devices, absence.Device)
		}
	}
	return devices
}

// HashSheetIDs returns the Absence.SheetsHash of a device's files.
func HashSheetIDs(ids []string) string {
	if len(ids) == 0 {
		return ""
	}
	return HashKey(slices.Sorted(slices.Values(ids))...)[:evidenceKeySize]
}

// ListSenders returns the senders of day that are not retired, by FormatDevice.
func (r *Resolution) ListSenders(day string, conditions Conditions) map[string]*Sender {
	senders := map[string]*Sender{}
	add := func(device, name string) *Sender {
		if senders[device] == nil {
			senders[device] = &Sender{Sender: client.Sender{Device: device}}
		}
		senders[device].DeviceName = cmp.Or(conditions.Devices[device].Name, name, senders[device].DeviceName)
		return senders[device]
	}
	for device, state := range conditions.Devices {
		if conditions.AwaitsAllDevices || state.HasUnsentSheets {
			add(device, "")
		}
	}
	for _, event := range r.byAction[ActionEnroll] {
		for _, device := range event.Others {
			if event.Day <= day {
				add(device, "")
			}
		}
	}
	fileIDs := map[string][]string{}
	for _, s := range r.sheets {
		for _, f := range s.files {
			if s.day == day && f.sent.Device != "" {
				sender := add(f.sent.Device, f.sent.DeviceName)
				sender.SheetCount, sender.Sites = sender.SheetCount+1, append(sender.Sites, s.SiteNames...)
				fileIDs[sender.Device] = append(fileIDs[sender.Device], f.ID)
			}
		}
	}
	for _, event := range r.byAction[ActionRegister] {
		sender := add(event.Device, event.DeviceName)
		sender.Number, sender.key = max(sender.Number, event.Number), cmp.Or(event.Key, sender.key)
	}
	for _, event := range r.byAction[ActionRetire] {
		if sender := senders[event.Device]; sender != nil && event.Number >= sender.Number && !conditions.Devices[event.Device].HasUnsentSheets {
			delete(senders, event.Device)
		}
	}
	for device, sender := range senders {
		sender.Sites = slices.Compact(slices.Sorted(slices.Values(sender.Sites)))
		sender.HasUnsentSheets = conditions.Devices[device].HasUnsentSheets
		sender.Absence = Absence{
			Device: device, SinceEpoch: conditions.Devices[device].AbsentSince, Number: max(1, sender.Number), SheetsHash: HashSheetIDs(fileIDs[device]),
		}
	}
	return senders
}

// ListUnfinished returns the senders of day that have not declared it finished, sorted by device.
func (r *Resolution) ListUnfinished(day string, conditions Conditions) []*Sender {
	senders := r.ListSenders(day, conditions)
	for _, event := range r.byAction[ActionFinish] {
		if event.Day >= day && !conditions.Devices[event.Device].HasUnsentSheets {
			delete(senders, event.Device)
		}
	}
	var unfinished []*Sender
	for _, device := range slices.Sorted(maps.Keys(senders)) {
		if state, _ := senders[device].findState(conditions); !state.IsRevoked { // it can never deliver
			unfinished = append(unfinished, senders[device])
		}
	}
	return unfinished
}

// ListAwaited returns the senders of day that nothing settles, sorted by device.
func (r *Resolution) ListAwaited(day string, conditions Conditions) []*Sender {
	acceptances := r.getSiteList(day).acceptances
	return slices.DeleteFunc(r.ListUnfinished(day, conditions), func(sender *Sender) bool {
		state, isInView := sender.findState(conditions)
		if state.HasAnswered {
			return !state.HasUnsentSheets
		}
		return slices.ContainsFunc(acceptances, func(acceptance *Event) bool {
			return slices.ContainsFunc(acceptance.Absences, func(accepted Absence) bool { return accepted.covers(sender.Absence, isInView) })
		})
	})
}

// covers reports whether current is the same absence as the accepted one.
func (a Absence) covers(current Absence, isInView bool) bool {
	isSameAbsence := (a.SinceEpoch == 0 || a.SinceEpoch == current.SinceEpoch || !isInView) && (a.Number == 0 || a.Number == current.Number)
	return (a.Device == current.Device || a.Device == AnySheet) && a.SheetsHash == current.SheetsHash && isSameAbsence
}

func (r *Resolution) addUnreachableDevices(sum *client.Sum, conditions Conditions) {
	for _, sender := range r.ListAwaited(sum.Day, conditions) {
		sum.UnreachableSenders = append(sum.UnreachableSenders, sender.Sender)
	}
	sum.UnreachableDevices = len(sum.UnreachableSenders)
	acceptances := r.getSiteList(sum.Day).acceptances
	// A lost decision looks like none. Only an acceptance after the severe recovery step covers what that has given up.
	sum.MayLackDecisions = conditions.RecoveryEpoch != 0 &&
		!slices.ContainsFunc(acceptances, func(event *Event) bool { return event.RecoveryEpoch == conditions.RecoveryEpoch }) &&
		slices.ContainsFunc(sum.Sheets, func(state client.Sheet) bool {
			return r.files[state.ID] != nil && r.files[state.ID].sheet.files[0].sent.RecoveryEpoch != conditions.RecoveryEpoch
		})
	sum.HasRefusedFork = conditions.HasRefusedFork && !slices.ContainsFunc(acceptances, func(event *Event) bool { return event.HasRefusedFork })
	if sum.MayLackDecisions || sum.HasRefusedFork {
		sum.UnreachableDevices = max(sum.UnreachableDevices, 1)
	}
}

// IsRetired reports whether any registration of device has ended.
func (r *Resolution) IsRetired(device string) bool {
	return slices.ContainsFunc(r.byAction[ActionRetire], func(event *Event) bool { return event.Device == device })
}
