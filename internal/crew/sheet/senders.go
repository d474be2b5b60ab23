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

// Conditions are what a day's sum depends on besides the records.
type Conditions struct {
	ClockDay string
	// Outboxes must precede the reading of the records, so that a sheet that leaves an outbox is in one of the two.
	Outboxes model.OutboxSurvey
	// Members provide the names of devices.
	Members []*model.Member
	// RecoveryEpoch is model.Policy.AbandonedBefore.
	RecoveryEpoch model.Epoch
}

func (s *Service) readConditions(ctx context.Context) (Conditions, error) {
	outboxes, err := s.device.SurveyOutboxes(ctx)
	view := s.device.GetView()
	return Conditions{ClockDay: s.getTime().Add(maxClockSkew).Format(time.DateOnly), Outboxes: outboxes, Members: view.Members, RecoveryEpoch: view.Policy.AbandonedBefore}, err
}

// refusedForkAcceptance is among the senders of an acceptance that was made during a refused fork. An earlier one covers no such fork.
const refusedForkAcceptance = "fork_refused"

// formatAcceptance identifies the sender's sheets in sum, so that a device that returns, sends another and is lost again is reported again.
func formatAcceptance(sum *client.Sum, sender client.Sender) string {
	var ids []string
	for _, sheet := range sum.Sheets {
		if sheet.Device == sender.Device {
			ids = append(ids, sheet.ID)
		}
	}
	return sender.Device + "/" + hashKey(ids...)
}

// formatLegacyAcceptance is the form of 0.2.0. It is written for that release, and read only from its entries.
func formatLegacyAcceptance(sender client.Sender) string {
	return fmt.Sprint(sender.Device, "/", sender.SheetCount)
}

// acceptsSender reports whether an acceptance covers sender with its sheets in sum.
func (l *siteList) acceptsSender(sum *client.Sum, sender client.Sender) bool {
	return slices.Contains(l.acceptedSenders, formatAcceptance(sum, sender)) || slices.Contains(l.legacyAcceptedSenders, formatLegacyAcceptance(sender))
}

// listSenders returns the devices that have sent sheets of sum, by [FormatDevice].
func listSenders(sum *client.Sum) map[string]client.Sender {
	senders := map[string]client.Sender{}
	for _, sheet := range sum.Sheets {
		if known := senders[sheet.Device]; sheet.Device != "" {
			senders[sheet.Device] = client.Sender{Device: sheet.Device, DeviceName: sheet.DeviceName, SheetCount: known.SheetCount + 1, Sites: append(known.Sites, sheet.Sites...)}
		}
	}
	return senders
}

// addUnreachableDevices reports the devices whose outboxes may hold a sheet of the sum's day. An acceptance covers the senders
// that were unreachable at the time, and all devices that have sent nothing. It covers no device that reports unsent sheets.
func (r *Resolution) addUnreachableDevices(sum *client.Sum, conditions Conditions) {
	list, senders := r.getSiteList(sum.Day), listSenders(sum)
	unreachableCount, isSettled := conditions.Outboxes.UnnamedCount, map[string]bool{}
	for device, state := range conditions.Outboxes.States {
		// Two devices may share a short ID.
		shortID := FormatDevice(device)
		wasSettled, isKnown := isSettled[shortID]
		isSettled[shortID] = state == model.OutboxHasNoSheets && (wasSettled || !isKnown)
		if state != model.OutboxHasNoSheets {
			unreachableCount++
		}
		if sender := senders[shortID]; state == model.OutboxHasSheets {
			sender.Device, sender.HasUnsentSheets = shortID, true
			if index := slices.IndexFunc(conditions.Members, func(member *model.Member) bool { return member.Device == device }); index >= 0 {
				sender.DeviceName = conditions.Members[index].Name
			}
			senders[shortID] = sender
		}
	}
	for _, shortID := range slices.Sorted(maps.Keys(senders)) {
		if sender := senders[shortID]; sender.HasUnsentSheets || !isSettled[shortID] && !list.acceptsSender(sum, sender) {
			sender.Sites = slices.Compact(slices.Sorted(slices.Values(sender.Sites)))
			sum.UnreachableSenders = append(sum.UnreachableSenders, sender)
		}
	}
	sum.UnreachableDevices = len(sum.UnreachableSenders)
	if !list.acceptsAbsence {
		sum.UnreachableDevices = max(sum.UnreachableDevices, unreachableCount)
	}
	// A lost decision looks like none. Only an acceptance after the severe step covers the devices that it has abandoned.
	sum.MayLackDecisions = conditions.RecoveryEpoch != 0 && !slices.Contains(list.acceptedRecoveries, conditions.RecoveryEpoch) &&
		slices.ContainsFunc(sum.Sheets, func(sheet client.Sheet) bool {
			v := r.versions[sheet.ID]
			return v != nil && v.sent.RecoveryEpoch != conditions.RecoveryEpoch
		})
	sum.HasRefusedFork = conditions.Outboxes.HasRefusedFork && !slices.Contains(list.acceptedSenders, refusedForkAcceptance)
	if sum.MayLackDecisions || sum.HasRefusedFork {
		sum.UnreachableDevices = max(sum.UnreachableDevices, 1)
	}
}

func (s *Service) listAcceptances(ctx context.Context, day string) (acceptances []string, err error) {
	sum, _, err := s.Sum(ctx, day, "")
	if err != nil {
		return nil, err
	}
	for _, sender := range sum.UnreachableSenders {
		if !sender.HasUnsentSheets {
			acceptances = append(acceptances, formatAcceptance(sum, sender), formatLegacyAcceptance(sender))
		}
	}
	if sum.HasRefusedFork {
		acceptances = append(acceptances, refusedForkAcceptance)
	}
	return acceptances, nil
}
