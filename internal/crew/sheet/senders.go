package sheet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// outboxFlushDelay covers the outbox's retry interval of one second and its first request, and two heartbeats.
	outboxFlushDelay = 2 * time.Second
	// maxOutboxWait covers the two heartbeats in which a device with an empty outbox is still named as queueing.
	maxOutboxWait      = 3 * time.Second
	outboxPollInterval = 100 * time.Millisecond
)

// waitForOutboxes returns another member that still has unsent sheets after maxOutboxWait, or the zero ID.
func (s *Service) waitForOutboxes() model.DeviceID {
	for deadline := time.Now().Add(maxOutboxWait); ; time.Sleep(outboxPollInterval) {
		status := s.device.GetStatus()
		if status.QueueingDevice == (model.DeviceID{}) || status.QueueingDevice == status.Device {
			return model.DeviceID{}
		}
		if time.Now().After(deadline) {
			return status.QueueingDevice
		}
	}
}

// readConditions returns once the devices that have just returned have had time to send their queued sheets.
// A member that still has some counts as unreachable.
func (s *Service) readConditions() Conditions {
	status, view := s.device.GetStatus(), s.device.GetView()
	conditions := Conditions{
		ClockDay: s.getTime().Add(maxClockSkew).Format(time.DateOnly), UnreachableCount: max(0, status.FieldSize-status.MemberCount), Reachable: map[string]bool{},
	}
	for _, member := range view.Members {
		conditions.Reachable[FormatDevice(member.Device)] = !member.IsAbsent()
	}
	time.Sleep(time.Until(view.LastReturnTime.Add(outboxFlushDelay)))
	if device := s.waitForOutboxes(); device != (model.DeviceID{}) && conditions.Reachable[FormatDevice(device)] {
		conditions.Reachable[FormatDevice(device)] = false
		conditions.UnreachableCount++
	}
	return conditions
}

// formatAcceptance changes with the sender's next sheet, so that a device that returns and is lost again is reported again.
func formatAcceptance(sender client.Sender) string {
	return fmt.Sprint(sender.Device, "/", sender.SheetCount)
}

// addUnreachableDevices reports the devices whose outboxes may hold a sheet of the sum's day.
// An acceptance covers the senders that were unreachable at the time, and all devices that have sent nothing.
func (r *Resolution) addUnreachableDevices(sum *client.Sum, conditions Conditions) {
	list, senders := r.getSiteList(sum.Day), map[string]client.Sender{}
	for _, sheet := range sum.Sheets {
		if sheet.Device != "" && !conditions.Reachable[sheet.Device] {
			known := senders[sheet.Device]
			senders[sheet.Device] = client.Sender{Device: sheet.Device, DeviceName: sheet.DeviceName, SheetCount: known.SheetCount + 1, Sites: append(known.Sites, sheet.Sites...)}
		}
	}
	for _, device := range slices.Sorted(maps.Keys(senders)) {
		if sender := senders[device]; !slices.Contains(list.acceptedSenders, formatAcceptance(sender)) {
			sender.Sites = slices.Compact(slices.Sorted(slices.Values(sender.Sites)))
			sum.UnreachableSenders = append(sum.UnreachableSenders, sender)
		}
	}
	sum.UnreachableDevices = len(sum.UnreachableSenders)
	if !list.acceptsAbsence {
		sum.UnreachableDevices = max(sum.UnreachableDevices, conditions.UnreachableCount)
	}
}

func (s *Service) listAcceptances(ctx context.Context, day string) (acceptances []string, err error) {
	sum, _, err := s.Sum(ctx, day, "")
	if err != nil {
		return nil, err
	}
	for _, sender := range sum.UnreachableSenders {
		acceptances = append(acceptances, formatAcceptance(sender))
	}
	return acceptances, nil
}
