package resolver

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
)

const maxDifferences = 50

// isDerived reports whether a conversion has made the event from no decision of a person.
func isDerived(event *Event) bool {
	return strings.HasPrefix(event.ID, ConvertedPrefix) && (event.Token == "" || event.Action == ActionUndo)
}

// isDerivedAnswer reports whether the event answers a question that the earlier release did not ask. Every command has seen it.
func isDerivedAnswer(event *Event) bool { return event.Action == ActionConfirm && isDerived(event) }

// describeAction returns the client.Decision.Action of an event that names s, or "" if it is no decision about s.
func (r *Resolution) describeAction(event *Event, s *sheet) string {
	isSubject := r.findSheet(event.Sheet) == s
	switch {
	case isDerived(event) || event.IsConverted:
	case event.Action == ActionSend && isSubject && r.findSheet(event.ID) == s:
		if event.IsDelivery && !s.files[0].sent.IsDelivery {
			return "delivery"
		}
	case event.Action == ActionSend && isSubject, event.Action == ActionReplace && !isSubject:
		return "replaced"
	case event.Action == ActionSend && event.Sheet != "":
		return "replace"
	case event.Action == ActionAssign, isSubject && slices.Contains([]Action{ActionReplace, ActionConfirm, ActionWithdraw}, event.Action):
		return string(event.Action)
	}
	return ""
}

// sortDecisions returns the decisions about s such that each follows those that it has seen.
func (r *Resolution) sortDecisions(s *sheet) []*Event {
	depths := make(map[*Event]int, len(s.decisions))
	for _, event := range s.decisions {
		for _, earlier := range s.decisions {
			if r.hasSeen(event, earlier) {
				depths[event]++
			}
		}
	}
	return slices.SortedStableFunc(slices.Values(s.decisions), func(left, right *Event) int { return cmp.Compare(depths[left], depths[right]) })
}

func (r *Resolution) addDecisions(state *client.Sheet, s *sheet) {
	if state.DecisionCount = len(s.decisions); state.DecisionCount == 0 {
		return
	}
	decisions := r.sortDecisions(s)
	last := decisions[len(decisions)-1]
	for _, event := range decisions {
		decision := &client.Decision{ID: event.getKey(), Action: r.describeAction(event, s)}
		switch {
		case event.Action == ActionUndo:
		case !r.isUndone(event):
			state.LastDecision = decision
		case last.Action == ActionUndo && last.Token == decision.ID:
			state.UndoneDecision = decision
		}
	}
}

func (r *Resolution) getOrigin(s *sheet) client.SheetOrigin {
	sent := r.files[s.ID].sent
	return client.SheetOrigin{Name: sent.Name, SentAt: sent.Time.Truncate(time.Second), Device: sent.Device, DeviceName: sent.DeviceName, IsDelivery: s.isDelivery}
}

// describeSheet returns the state of s. A question names the sheets that it refers to, but stops at maxOtherCount.
func (r *Resolution) describeSheet(s *sheet, maxOtherCount int) client.Sheet {
	state := client.Sheet{ID: s.ID, State: s.State, Reason: s.Reason, Day: s.day, SheetOrigin: r.getOrigin(s), Sites: s.SiteNames}
	if s.day != GetDay(s.ID) {
		state.AssignedDay = s.day
	}
	for _, omission := range s.Report.Omissions {
		state.Omissions = append(state.Omissions, string(omission))
	}
	for _, f := range s.files {
		if f.ID != s.ID && !f.isListedAsDuplicate() {
			state.CopyIDs = append(state.CopyIDs, f.ID)
		}
	}
	r.addDecisions(&state, s)
	switch {
	case s.isWithdrawn:
		state.State, state.Reason = client.SheetWithdrawn, "it was withdrawn"
	case s.isReplaced:
		head := s.listHeads()[0]
		state.State, state.OtherID, state.Reason = client.SheetReplaced, head.ID, "it was replaced by "+head.ID
	case s.isLive():
		for index, site := range s.Sites {
			if s.replacedSites[site] != nil {
				state.ReplacedSites = append(state.ReplacedSites, s.SiteNames[index])
			}
		}
		if asked := r.findQuestion(s, maxOtherCount); asked != nil {
			r.addQuestion(&state, s, asked, maxOtherCount)
		} else {
			state.Reason = r.describeCounted(s, state.ReplacedSites)
		}
	}
	return state
}

// isListedAsDuplicate reports whether a copy has its own row in a sum, because its submitter knows it as another job.
func (f *file) isListedAsDuplicate() bool {
	return f.hasOwnID || f.sent.IsDuplicate
}

// getClientName returns the name under which clients know the question.
func (q *question) getClientName() client.Question {
	if q.name == questionStored || q.name == questionMissing {
		return q.storedName
	}
	return client.Question(q.name)
}

func (r *Resolution) addQuestion(state *client.Sheet, s *sheet, asked *question, maxOtherCount int) {
	state.State, state.Question, state.Reason, state.OtherID = client.SheetUndecided, asked.getClientName(), asked.reason, asked.otherID
	for _, other := range asked.others {
		differences := s.listDifferences(other.Result)
		state.Others = append(state.Others, client.OtherSheet{
			ID: other.ID, SheetOrigin: r.getOrigin(other), DifferenceCount: len(differences), NeedsOtherSites: s.needsWhole(other),
			Differences: slices.Clone(differences[:min(len(differences), maxDifferences, maxOtherCount)]),
			OtherSites:  s.listOtherSites(other),
		})
	}
}

// listOtherSites returns the names of the sites at which other still counts after a replacement by s that is not whole.
func (s *sheet) listOtherSites(other *sheet) (names []string) {
	if len(other.Sites) == 1 {
		return nil
	}
	for index, site := range other.Sites {
		if !s.HasSite(site) && other.replacedSites[site] == nil {
			names = append(names, other.SiteNames[index])
		}
	}
	return names
}

// needsWhole reports whether s can replace other only if a person has seen what else leaves the sum:
// they share no site and other has several, or s is a delivery that lacks items of a stock count.
func (s *sheet) needsWhole(other *sheet) bool {
	if !slices.ContainsFunc(other.Sites, s.HasSite) {
		return len(other.Sites) > 1 && s.State == client.SheetCounted
	}
	return s.isDelivery && !other.isDelivery && s.dropsTotalsAt(other.Result, s.HasSite)
}

// describeCounted returns what a reader of the sum should know about a counted sheet.
func (r *Resolution) describeCounted(s *sheet, replacedSites []string) string {
	var notes []string
	if len(s.rows) == 0 && !r.records.AcceptsAnyOutput {
		notes = append(notes, "it has no rows")
	}
	if s.files[0].sent.IsDelivery && !s.isDelivery {
		notes = append(notes, "it is no delivery, because its quantities are titled as stock")
	}
	if first, _ := r.findRepetition(s); first != nil {
		notes = append(notes, "unchanged since "+first.day)
	}
	isResent := func(f *file) bool {
		return f.sent.Sheet == "" && !f.sent.IsConverted && !f.hasOwnID && f.State == client.SheetCounted
	}
	if s.isDelivery && len(s.Report.References) == 0 && s.files[0].State == client.SheetCounted && slices.ContainsFunc(s.files[1:], isResent) {
		notes = append(notes, "it was sent more than once, and counts once; send another truck's equal load as separate")
	}
	if len(replacedSites) > 0 {
		notes = append(notes, "its totals for "+JoinSites(replacedSites)+" were replaced by "+s.listReplacements()[0].ID)
	}
	for _, link := range s.sources {
		if link.from.isWithdrawn {
			notes = append(notes, "its replacement "+link.from.ID+" is withdrawn")
		} else if !link.from.isLive() {
			notes = append(notes, "its replacement "+link.from.ID+" is "+string(link.from.State))
		}
	}
	return strings.Join(notes, "; ")
}

// GetSheet returns the state of the sheet that has the file id, with its totals and versions.
func (r *Resolution) GetSheet(id string) (state client.Sheet, isFound bool) {
	s := r.findSheet(id)
	if s == nil {
		return state, false
	}
	state = r.describeSheet(s, math.MaxInt)
	for _, row := range s.rows {
		state.Totals = append(state.Totals, client.Total{Site: row.Site, Item: row.Item, Unit: row.Unit, Quantity: row.quantity.String(), SheetCount: 1})
	}
	for _, version := range s.listVersions()[1:] {
		state.VersionIDs = append(state.VersionIDs, version.ID)
	}
	for _, link := range s.targets {
		if link.isEffective && link.to.isLive() && len(link.to.listReplacements()) == 1 {
			state.ReplacedIDs = append(state.ReplacedIDs, link.to.ID)
		}
	}
	if f := r.files[id]; f.ID != s.ID && f.isListedAsDuplicate() && s.isCurrent() {
		state = f.describeDuplicate(state)
	}
	return state, true
}

func (f *file) describeDuplicate(original client.Sheet) client.Sheet {
	duplicate := client.Sheet{
		ID: f.ID, State: client.SheetDuplicate, OtherID: original.ID, Reason: "it is a copy of " + original.ID,
		Day: original.Day, Sites: original.Sites, Totals: original.Totals, DecisionCount: original.DecisionCount,
	}
	if original.Day != GetDay(f.ID) {
		duplicate.AssignedDay = original.Day
	}
	return duplicate
}

// listVersions returns s, and then the sheets that are connected with it by replacements that are in effect or intended.
func (s *sheet) listVersions() []*sheet {
	versions := listReachable(s, func(member *sheet) (linked []*sheet) {
		for _, link := range slices.Concat(member.targets, member.sources) {
			linked = append(linked, link.from, link.to)
		}
		return linked
	})
	slices.SortFunc(versions[1:], compareSheets)
	return versions
}
