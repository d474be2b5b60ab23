package sheet

import (
	"cmp"
	"context"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// Get returns the state of the sheet of which job id is a file.
func (s *Service) Get(ctx context.Context, id string) (client.Sheet, error) {
	loaded, err := s.loadSheets(ctx, resolver.IndexQuery{IDs: []string{id}})
	if err != nil {
		return client.Sheet{}, err
	}
	state, isFound := loaded.GetSheet(loaded.FindFileID(id))
	if !isFound {
		return state, resolver.MakeNotFoundError(id)
	}
	return state, nil
}

// plannedDecision is the result of a command. Without an event it changes nothing.
type plannedDecision struct {
	event *resolver.Event
	after *snapshot
	state client.Sheet
}

// Decide stores a decision about a sheet, and returns its new state. It stores nothing if the decision would not be in effect.
func (s *Service) Decide(ctx context.Context, command resolver.Command) (client.Sheet, error) {
	query := resolver.IndexQuery{IDs: append([]string{command.ID}, command.OtherIDs...)}
	if command.Action == resolver.ActionAssign && command.Day != client.NoDay {
		if err := CheckDay(command.Day); err != nil {
			return client.Sheet{}, err
		}
		query.OtherDay = command.Day
	}
	loaded, err := s.loadSheets(ctx, query)
	if err != nil {
		return client.Sheet{}, err
	}
	planned, err := s.planDecision(ctx, loaded, command)
	// The person may have seen a question or a decision in a sum, which the index lacks.
	findsNoQuestion := planned.event == nil && command.Action == resolver.ActionConfirm && len(command.OtherIDs) == 0
	if loaded.isIndexed && (err != nil || findsNoQuestion) {
		if listed, listErr := s.listSheets(ctx, query); listErr == nil {
			planned, err = s.planDecision(ctx, listed, command)
		} else if planned.state.DecisionCount == 0 && err == nil {
			err = listErr
		}
	}
	if err != nil || planned.event == nil {
		return planned.state, err
	}
	return planned.state, s.storeDecision(ctx, planned.after, planned.event)
}

func (s *Service) planDecision(ctx context.Context, loaded *snapshot, command resolver.Command) (planned plannedDecision, err error) {
	command.ID, command.OtherIDs = loaded.FindFileID(command.ID), slices.Clone(command.OtherIDs)
	for index, id := range command.OtherIDs {
		command.OtherIDs[index] = loaded.FindFileID(id)
		if err := s.addOtherProgram(ctx, &loaded, command.OtherIDs[index]); err != nil {
			return planned, err
		}
	}
	if planned.event, err = loaded.MakeEvent(command); err != nil {
		return planned, err
	}
	if planned.after = loaded; planned.event != nil {
		planned.after = loaded.addEvents(planned.event)
	}
	planned.state, err = planned.after.CheckEffect(command)
	return planned, err
}

// storeDecision writes the index first, so that every lookup finds a decision that is stored. after already has it.
func (s *Service) storeDecision(ctx context.Context, after *snapshot, decision *resolver.Event) error {
	id, _ := deriveEventID(decision)
	entries := after.ListContentEntries(id, after.ListAffectedIDs(id)...)
	if _, err := s.appendEntries(ctx, append(entries, after.ListIndexEntries(decision.Sheet)...)); err != nil {
		return err
	}
	_, err := s.appendEvent(ctx, decision)
	return err
}

// addOtherProgram adds the job id if loaded lacks it, as it does one of another program than tally that no event names yet.
func (s *Service) addOtherProgram(ctx context.Context, loaded **snapshot, id string) error {
	if _, isFound := (*loaded).GetSheet(id); isFound || GetDay(id) != "" || CheckJobID(id) != nil {
		return nil //nolint:nilerr // no job has that ID, which the command reports
	}
	saved, err := s.events.ReadJob(ctx, id, 0)
	if saved != nil {
		records := NewRecords(false)
		records.parsed = (*loaded).GetRecords().Clone()
		records.AddJob(new(s.events.LoadOutput(ctx, id, saved)))
		*loaded = &snapshot{Resolution: records.parsed.Resolve("")}
	}
	return err
}

// DecideSites stores a decision whose Day is set, unless one has its ID. Only an owner may change which sites or devices later days wait for.
func (s *Service) DecideSites(ctx context.Context, decision client.SiteDecision, isOwner bool) (client.SiteDecision, error) {
	action, isStored := resolver.SiteActions[decision.Action]
	needsSites := isStored && decision.Action != client.SiteAccept
	takesDevices := decision.Action == client.SiteAccept || decision.Action == client.SiteRetire
	isKnown := isStored || takesDevices || decision.Action == client.SiteUndo || decision.Action == client.SiteRegister
	if !isKnown || needsSites != (len(decision.Sites) > 0) || slices.Contains(decision.Sites, "") || !takesDevices && len(decision.Devices) > 0 {
		return decision, newError(client.CodeInvalidRequest, "action is %q with the sites %q and the devices %q; expected expect, close, excuse "+
			"or confirm with sites, accept or retire with optional devices, or register or undo with neither", decision.Action, decision.Sites, decision.Devices)
	}
	if err := CheckDay(decision.Day); err != nil {
		return decision, err
	}
	if !isOwner && (changesSiteList(action) || decision.Action == client.SiteRetire) {
		return decision, errNeedsOwner
	}
	decision.ID = cmp.Or(decision.ID, client.GenerateToken())
	stored := resolver.Event{Action: action, Token: decision.ID, Day: decision.Day, Sites: decision.Sites}
	var err error
	switch decision.Action {
	case client.SiteRegister:
		decision.Devices = []string{s.getShortDeviceID()}
		return decision, s.Register(ctx)
	case client.SiteRetire:
		decision.Devices, err = s.retireSenders(ctx, decision)
		return decision, err
	case client.SiteAccept:
		decision.Devices, err = s.fillAcceptance(ctx, &stored, decision.Devices)
	case client.SiteExpect:
		err = s.hintListedSites(ctx, decision.Sites)
	case client.SiteClose, client.SiteUndo:
		err = s.fillCancellation(ctx, &stored, isOwner)
	}
	if err == nil {
		_, err = s.events.Append(ctx, formatSiteDecisionID(&stored), encodeJSON(stored))
	}
	return decision, err
}

func formatSiteDecisionID(decision *resolver.Event) string {
	return decisionPrefix + resolver.HashKey(decision.Token, string(decision.Action))[:20]
}

var errNeedsOwner = newError(client.CodeForbidden, "changing the list of sites or of senders needs the node's own token, not a guest token")

func changesSiteList(action resolver.Action) bool {
	return action == resolver.ActionExpectSites || action == resolver.ActionCloseSites
}

// fillCancellation completes a closure with the expectations that it overrides, or an event without an action as an undo.
func (s *Service) fillCancellation(ctx context.Context, stored *resolver.Event, isOwner bool) error {
	loaded, err := s.loadWhole(ctx, scope{day: stored.Day})
	switch {
	case err != nil:
		return err
	case stored.Action == resolver.ActionCloseSites:
		stored.Seen = loaded.ListExpectationIDs(stored.Sites)
		return nil
	}
	undone := loaded.FindSiteDecision(stored.Token)
	if undone == nil {
		return newError(client.CodeNotFound, "no decision about sites has the ID %q", stored.Token)
	}
	if !isOwner && changesSiteList(undone.Action) {
		return errNeedsOwner
	}
	*stored = resolver.Event{Action: resolver.ActionUndo, Token: stored.Token}
	return nil
}

// selectSenders returns the named devices that the sum of day waits for or, without names, all. It omits those that answer.
func (s *Service) selectSenders(ctx context.Context, day string, devices []string, includesAccepted bool) (*daySnapshot, []*resolver.Sender, error) {
	loaded, err := s.loadDay(ctx, day)
	if err = cmp.Or(err, loaded.checkFailures()); err != nil {
		return nil, nil, err
	}
	known := loaded.ListSenders(day, loaded.conditions)
	for _, device := range devices {
		if _, isInView := loaded.conditions.Devices[device]; known[device] == nil && !isInView && !loaded.IsRetired(device) {
			return nil, nil, newError(client.CodeNotFound, "no sum of %s waits for a device %q; expected the eight digits that the sum shows", day, device)
		}
	}
	senders := loaded.ListAwaited(day, loaded.conditions)
	if includesAccepted {
		senders = loaded.ListUnfinished(day, loaded.conditions)
	}
	return loaded, slices.DeleteFunc(senders, func(sender *resolver.Sender) bool {
		return loaded.conditions.Devices[sender.Device].HasAnswered || len(devices) > 0 && !slices.Contains(devices, sender.Device)
	}), nil
}

func (s *Service) fillAcceptance(ctx context.Context, stored *resolver.Event, devices []string) (accepted []string, _ error) {
	loaded, senders, err := s.selectSenders(ctx, stored.Day, devices, false)
	if err != nil {
		return nil, err
	}
	if earlier := loaded.FindSiteDecision(stored.Token); earlier != nil {
		return earlier.ListAbsentDevices(), nil
	}
	for _, sender := range senders {
		stored.Absences = append(stored.Absences, sender.Absence)
	}
	stored.RecoveryEpoch, stored.HasRefusedFork = loaded.conditions.RecoveryEpoch, loaded.conditions.HasRefusedFork
	return stored.ListAbsentDevices(), runConcurrently(stored.Absences, func(absence resolver.Absence) error {
		_, err := s.events.Append(ctx, formatEndID(absence.Device, absence.Number), nil)
		return err
	})
}

func (s *Service) retireSenders(ctx context.Context, decision client.SiteDecision) (retired []string, _ error) {
	_, senders, err := s.selectSenders(ctx, decision.Day, decision.Devices, true)
	for _, sender := range senders {
		retired = append(retired, sender.Device)
	}
	return retired, cmp.Or(err, runConcurrently(senders, func(sender *resolver.Sender) error { return s.retireSender(ctx, sender.Device, max(1, sender.Number)) }))
}
