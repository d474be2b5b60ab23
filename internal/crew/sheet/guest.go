package sheet

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/protocol/model"
)

// guestActions are the decisions that a guest token may make. It may also undo them.
var guestActions = []resolver.Action{
	resolver.ActionReplace, resolver.ActionConfirm, resolver.ActionWithdraw, resolver.ActionFollow,
	resolver.ActionExcuseSites, resolver.ActionConfirmSites, resolver.ActionAccept,
}

// IsGuestEvent reports whether device, which has only a guest's rights, may store value under id.
func (s *Service) IsGuestEvent(ctx context.Context, device model.DeviceID, id string, value []byte) (bool, error) {
	switch {
	case id == siteListHint, strings.HasPrefix(id, listedHintPrefix), strings.HasPrefix(id, summaryHintPrefix):
		return false, nil
	case strings.HasPrefix(id, claimPrefix):
		return strings.HasPrefix(id, claimPrefix+FormatDevice(device)+"/"), nil
	case strings.HasPrefix(id, hintPrefix), strings.HasPrefix(id, changePrefix): // They only cause further reads.
		return true, nil
	}
	var stored resolver.Event
	if json.Unmarshal(value, &stored) != nil || stored.ID != "" || stored.IsConverted {
		return false, nil //nolint:nilerr // the error is the reason for the refusal
	}
	isDecision := id == event.DeriveID(decisionPrefix, value) || id == formatSiteDecisionID(&stored)
	switch stored.Action {
	case resolver.ActionRegister, resolver.ActionRetire:
		hasOwnKey := stored.Key == formatKey(device.GetKeyFingerprint()) || stored.Action == resolver.ActionRetire
		return stored.Device == FormatDevice(device) && hasOwnKey && id == formatSenderID(stored.Device, stored.Number, stored.Action), nil
	case resolver.ActionFinish:
		return stored.Device == FormatDevice(device) && id == finishPrefix+stored.Day+"/"+stored.Device, nil
	case resolver.ActionUndo:
		if isDecision {
			return s.isUndoOfGuestActions(ctx, &stored)
		}
	default:
	}
	return isDecision && slices.Contains(guestActions, stored.Action), nil
}

// isUndoOfGuestActions reports whether undo cancels some event, and none that needs the owner.
func (s *Service) isUndoOfGuestActions(ctx context.Context, undo *resolver.Event) (bool, error) {
	requested := scope{day: formatDate(s.getTime())}
	if undo.Sheet != "" {
		requested = makeSheetScope(undo.Sheet)
	}
	loaded, err := s.loadWhole(ctx, requested)
	if err != nil {
		return false, err
	}
	isFound := false
	for _, known := range loaded.GetRecords().ListEvents() {
		if known.Action != resolver.ActionUndo && cmp.Or(known.Token, known.ID) == undo.Token {
			if known.Action == resolver.ActionAssign || changesSiteList(known.Action) {
				return false, nil
			}
			isFound = true
		}
	}
	return isFound, nil
}
