package resolver

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"cepheid.example/ceres/client"
)

// AnyCount is the SeenCount of a command that is based on the state that the node finds.
const AnyCount = -1

// Command is a person's decision about a sheet.
type Command struct {
	Action   Action
	ID       string
	OtherIDs []string
	// Question, for ActionConfirm, must be the open one. Without it and OtherIDs, the command answers a sheet's question only once.
	Question *client.Question
	Day      string // for ActionAssign
	IsWhole  bool   // for ActionReplace
	Token    string // for ActionUndo
	// SeenCount is the sheet's DecisionCount on which the command is based, or AnyCount.
	SeenCount int
	IsOwner   bool `json:"-"`
}

// MakeNotFoundError is the error for an ID that no file has.
func MakeNotFoundError(id string) error {
	return newError(client.CodeNotFound, "no sheet has the job ID %q", id)
}

// MakeEvent returns the event of a command, or nil if the command needs none. It depends
// only on its arguments, so a retry that finds the same state writes the same event.
func (r *Resolution) MakeEvent(command Command) (*Event, error) {
	var sheets []*sheet
	for _, id := range append([]string{command.ID}, command.OtherIDs...) {
		if sheets = append(sheets, r.findSheet(id)); sheets[len(sheets)-1] == nil {
			return nil, MakeNotFoundError(id)
		}
	}
	s, others := sheets[0], sheets[1:]
	event := &Event{Action: command.Action, Sheet: r.chooseName(command.ID)}
	if command.SeenCount != AnyCount {
		encoded, _ := json.Marshal(command) // fails for no value of the type
		event.Request = HashKey(string(encoded))[:evidenceKeySize]
		if slices.ContainsFunc(s.events, func(other *Event) bool { return other.Request == event.Request && !r.isUndone(other) }) {
			return nil, nil
		}
	}
	var isNeeded bool
	var err error
	switch command.Action {
	case ActionConfirm:
		isNeeded, others = r.fillConfirmation(event, s, others, command.Question)
	case ActionReplace:
		isNeeded, err = r.fillReplacement(event, s, others, command.IsWhole)
	case ActionWithdraw:
		isNeeded, err = !s.isWithdrawn, r.checkWithdrawal(s, command.ID)
	case ActionAssign:
		isNeeded = r.fillAssignment(event, r.files[command.ID], command.Day)
	case ActionUndo:
		event.Token, isNeeded, err = command.Token, r.undos[command.Token] == nil, checkUndo(s, command)
	}
	state, _ := r.GetSheet(command.ID)
	switch {
	case err != nil || !isNeeded && r.explainMissingEffect(state, command) == "":
		return nil, err
	case command.SeenCount != AnyCount && !r.isBasedOnCurrentState(command, s):
		return nil, newError(client.CodeInvalidRequest, "sheet %q has changed since it was read (decision_count is %d, not %d); check its state, and decide again",
			s.ID, len(s.decisions), command.SeenCount)
	case !isNeeded:
		return nil, nil
	}
	if command.Action == ActionWithdraw { // the person may be removing one of two copies
		others = append(others, s.equals...)
	}
	event.Seen = r.listSeen(append(others, s))
	return event, nil
}

// isBasedOnCurrentState lets an assignment miss corrections, because it moves them too.
func (r *Resolution) isBasedOnCurrentState(command Command, s *sheet) bool {
	return command.SeenCount <= len(s.decisions) && !slices.ContainsFunc(r.sortDecisions(s)[command.SeenCount:], func(missed *Event) bool {
		return command.Action != ActionAssign || missed.Action != ActionSend
	})
}

// chooseName returns the ID under which events name the sheet of the file id.
func (r *Resolution) chooseName(id string) string {
	if f := r.files[id]; !f.hasOwnID {
		return f.sheet.files[0].ID
	}
	return id
}

// listSeen returns the IDs of the events about sheets and all that were ever their versions.
func (r *Resolution) listSeen(sheets []*sheet) (ids []string) {
	isListed := map[*sheet]bool{}
	for _, start := range sheets {
		if isListed[start] {
			continue
		}
		for _, s := range listReachable(start, func(member *sheet) []*sheet { return member.relatives }) {
			isListed[s] = true
			for _, event := range s.events {
				if !isDerivedAnswer(event) {
					ids = append(ids, event.ID)
				}
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func listNames(sheets []*sheet) (ids []string) {
	for _, s := range sheets {
		ids = append(ids, s.files[0].ID)
	}
	return ids
}

// fillConfirmation also returns the sheets that the confirmation names.
func (r *Resolution) fillConfirmation(event *Event, s *sheet, others []*sheet, named *client.Question) (isNeeded bool, _ []*sheet) {
	if !s.isCurrent() || slices.ContainsFunc(others, func(other *sheet) bool { return slices.Contains(other.listHeads(), s) }) {
		return false, nil
	}
	asked := cmp.Or(r.findQuestion(s, math.MaxInt), &question{})
	event.IsImplicit, event.Question = len(others) == 0 && named == nil, string(client.QuestionSameSite)
	// A repetition, or another person's answer, must not answer the next question.
	isRepetition := event.IsImplicit && slices.ContainsFunc(s.decisions, func(other *Event) bool {
		return other.Action == ActionConfirm && !other.IsInAdvance && !r.isUndone(other) && !other.isFromConversion()
	})
	switch {
	case isRepetition || named != nil && *named != asked.getClientName() || asked.name == string(client.QuestionUnassigned) && len(others) == 0:
		return false, nil
	case len(others) > 0:
	case asked.name != "":
		others = asked.others
	case !IsDay(s.day):
		event.Others = []string{AnySheet}
		return !s.addsToAny, nil
	}
	event.Others = listNames(others)
	if asked.name == questionStored || asked.name != "" && len(others) == 0 {
		event.Question = asked.name
		if asked.name == string(client.QuestionRowDates) || asked.name == string(client.QuestionChangedAnswer) {
			event.Reason = asked.reason
		}
		return true, others
	}
	return slices.ContainsFunc(others, func(other *sheet) bool { return !s.addsTo[other] }), others
}

func (r *Resolution) fillReplacement(event *Event, s *sheet, others []*sheet, isWhole bool) (isNeeded bool, err error) {
	if len(others) == 0 {
		return false, newError(client.CodeInvalidRequest, "parameter other_id is missing; expected the sheets that %q replaces", s.ID)
	}
	event.IsWhole = isWhole
	for _, other := range others {
		known := s.findLink(other)
		switch {
		case other == s || other.day != s.day:
			return false, newError(client.CodeInvalidRequest, "sheet %q cannot replace %q; expected another sheet of the same day", s.ID, other.ID)
		case known != nil && known.isEffective && (known.isWhole || !isWhole) && !s.isReplaced && s.replacedSites == nil:
		case !isWhole && other.isCurrent() && s.needsWhole(other):
			dropped := s.listDifferences(other.Result)[0]
			return false, newError(client.CodeInvalidRequest, "sheet %q lacks totals of %q, such as %s at %s, which would leave the sum; nothing was changed: "+
				"to remove them too, repeat the command with --other-sites (other_sites=true)", s.ID, other.ID, dropped.Item, dropped.Site)
		default:
			isNeeded = true
		}
		event.Others = append(event.Others, other.files[0].ID)
	}
	return isNeeded, nil
}

func (r *Resolution) checkWithdrawal(s *sheet, id string) error {
	switch {
	case s.isWithdrawn:
	case s.isReplaced:
		return newError(client.CodeInvalidRequest, "sheet %q is now %q; to withdraw that version, name it", id, s.listHeads()[0].ID)
	case id != s.ID && id != s.files[0].ID:
		return newError(client.CodeInvalidRequest, "job %q is a copy of %q, and the two count once; to withdraw that sheet, name it", id, s.ID)
	}
	return nil
}

// fillAssignment names all versions with their copies, but an equal job with its own ID only if it is the named one.
func (r *Resolution) fillAssignment(event *Event, named *file, day string) (isNeeded bool) {
	moved := []*file{named}
	if !named.isListedAsDuplicate() || named.ID == named.sheet.ID {
		moved = nil
		for _, version := range named.sheet.listVersions() {
			moved = append(moved, slices.DeleteFunc(slices.Clone(version.files), func(f *file) bool {
				return f.isListedAsDuplicate() && f.ID != version.ID && !version.isWithdrawn
			})...)
		}
	}
	event.Day = day
	for _, f := range moved {
		event.Others, isNeeded = append(event.Others, f.ID), isNeeded || f.sheet.day != day || f.sheet.lacksDay(day)
	}
	// The moved sheet is the one that is asked about.
	for _, f := range r.files {
		if f.order != ownIDOrder {
			event.Order = max(event.Order, f.order+1)
		}
	}
	return isNeeded
}

func checkUndo(s *sheet, command Command) error {
	index := slices.IndexFunc(s.decisions, func(event *Event) bool { return event.Action != ActionUndo && event.getKey() == command.Token })
	switch {
	case index < 0:
		return newError(client.CodeNotFound, "sheet %q has no decision with the ID %q", command.ID, command.Token)
	case s.decisions[index].Action == ActionAssign && !command.IsOwner:
		return newError(client.CodeForbidden, "undoing an assignment needs the node's own token, not a guest token")
	}
	return nil
}

// CheckEffect returns the state of the command's sheet. A settled state means
// success to every client, so it returns one only if the command is in effect.
func (r *Resolution) CheckEffect(command Command) (client.Sheet, error) {
	state, _ := r.GetSheet(command.ID)
	reason := r.explainMissingEffect(state, command)
	if reason == "" || !state.State.IsSettled() && command.Action != ActionReplace {
		return state, nil
	}
	return client.Sheet{}, newError(client.CodeInvalidRequest, "the command is not in effect: sheet %q %s", state.ID, reason)
}

// explainMissingEffect returns how the sheet differs from what the command asks for, with the remedy, or "".
func (r *Resolution) explainMissingEffect(state client.Sheet, command Command) string {
	s := r.findSheet(command.ID)
	switch command.Action {
	case ActionWithdraw, ActionAssign, ActionUndo:
		if command.Action == ActionWithdraw && !s.isWithdrawn || command.Action == ActionAssign && s.day != command.Day {
			return "was changed by another request; check its state, and decide again"
		}
		return ""
	}
	switch {
	case s.isWithdrawn:
		return "was withdrawn; to count it again, undo the withdrawal"
	case s.State == client.SheetRejected && s.isReplaced:
		return fmt.Sprintf("was rejected by tally; name its current version %q", state.OtherID)
	case s.isReplaced || state.State == client.SheetDuplicate && command.Action == ActionConfirm:
		return fmt.Sprintf("does not count, because %s; to count it, let it replace that sheet", state.Reason)
	case !state.State.IsSettled():
		return ""
	}
	for _, id := range command.OtherIDs {
		switch heads := r.findSheet(id).listHeads(); {
		case command.Action == ActionConfirm && r.findSheet(id).isLive() && slices.Contains(heads, s):
			return fmt.Sprintf("has replaced %q, and so cannot add to it; to count both, undo the replacement first", id)
		case command.Action != ActionConfirm && !slices.Contains(heads, s):
			return fmt.Sprintf("counts, but not instead of %q, because of another decision; to change that, let it replace that sheet", heads[0].ID)
		}
	}
	return ""
}
