package resolver

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// maxDetailedQuestions bounds the questions of a sum that list all their other sheets and differences.
const maxDetailedQuestions = 100

func newError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// describeSheets returns the states of the selected files, sorted by ID. A copy has one only if isListedAsDuplicate, or listsCopies.
func (r *Resolution) describeSheets(isSelected func(*file) bool, listsCopies bool) []client.Sheet {
	states, questionCount := make([]client.Sheet, 0, len(r.sheets)), 0
	for _, id := range slices.Sorted(maps.Keys(r.files)) {
		switch f, s := r.files[id], r.files[id].sheet; {
		case !isSelected(f):
		case id == s.ID && questionCount >= maxDetailedQuestions:
			states = append(states, r.describeSheet(s, 1))
		case id == s.ID:
			states = append(states, r.describeSheet(s, math.MaxInt))
			if states[len(states)-1].Others != nil {
				questionCount++
			}
		case listsCopies || f.isListedAsDuplicate():
			states = append(states, f.describeDuplicate(client.Sheet{ID: s.ID, Day: s.day, Sites: s.SiteNames, DecisionCount: len(s.decisions)}))
			states[len(states)-1].Repeated = !f.isListedAsDuplicate()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.records.pendingIDs)) {
		states = append(states, client.Sheet{ID: id, State: client.SheetPending, Reason: "it is a record about a sheet, and has not committed yet"})
	}
	return states
}

// ListSheets returns the state of each job whose ID starts with prefix. One that has sent a file again is a duplicate, and Repeated.
func (r *Resolution) ListSheets(prefix string) []client.Sheet {
	return r.describeSheets(func(f *file) bool { return strings.HasPrefix(f.ID, prefix) }, true)
}

// SumPrefix returns the sum of the sheets that have a file whose ID starts with prefix.
func (r *Resolution) SumPrefix(prefix string) (*client.Sum, error) {
	hasPrefix := func(f *file) bool { return strings.HasPrefix(f.ID, prefix) }
	sum := &client.Sum{Prefix: prefix, Sheets: r.describeSheets(func(f *file) bool {
		return hasPrefix(f) || f.ID == f.sheet.ID && slices.ContainsFunc(f.sheet.files, func(other *file) bool { return hasPrefix(other) && !other.hasOwnID })
	}, false)}
	return sum, r.addTotals(sum)
}

// SumDay returns the sum of a day or, for [client.NoDay], of the sheets that are in no day.
func (r *Resolution) SumDay(day string, conditions Conditions) (*client.Sum, error) {
	sum := &client.Sum{Day: day, Days: r.ListDays()}
	if day == client.NoDay {
		sum.Sheets = r.describeSheets(func(f *file) bool { return !IsDay(f.sheet.day) }, false)
		return sum, r.addTotals(sum)
	}
	sum.Prefix = FormatDayPrefix(day)
	sum.Sheets = r.describeSheets(func(f *file) bool {
		return f.sheet.day == day || f.lacksDay(day)
	}, false)
	r.askForDays(sum)
	r.addSiteReports(sum)
	r.addQualifiedItems(sum)
	r.addUnreachableDevices(sum, conditions)
	return sum, r.addTotals(sum)
}

// askForDays turns each sheet without a day into a question, unless the day counts the same file.
func (r *Resolution) askForDays(sum *client.Sum) {
	counted := map[string]*sheet{}
	for _, state := range sum.Sheets {
		if s := r.findSheet(state.ID); state.State == client.SheetCounted && !s.lacksDay(sum.Day) {
			for _, version := range slices.Backward(listReachable(s, (*sheet).listReplaced)) {
				for _, f := range version.files {
					counted[f.ContentKey], counted[cmp.Or(f.sent.Fingerprint, f.ContentKey)] = version, version
				}
			}
		}
	}
	for index, state := range sum.Sheets {
		if state.State == client.SheetPending || !r.files[state.ID].lacksDay(sum.Day) {
			continue
		}
		f, asked := r.files[state.ID], &sum.Sheets[index]
		asked.State, asked.Question, asked.Reason, asked.OtherID, asked.Others = client.SheetUndecided, client.QuestionUnassigned, r.explainMissingDay(f), "", nil
		other := cmp.Or(counted[f.ContentKey], counted[f.sent.Fingerprint])
		if other != nil && (len(f.sheet.targets) == 0 || !other.isReplaced) && (f.sent.IsConverted || r.isCopy(f, other)) {
			asked.State, asked.OtherID = client.SheetDuplicate, other.ID
			asked.Reason = "it is a copy of " + other.ID + "; assign it to this day, or other days report it"
		}
	}
}

func (r *Resolution) explainMissingDay(f *file) string {
	if f.isDisputed {
		return disputedDayReason
	}
	if f.sheet.day != "" {
		return "the clocks disagreed about the day, and one that may be ahead put it in " + f.sheet.day
	}
	root, _ := r.findRoot(f, nil)
	return cmp.Or(root.sent.Reason, "it was sent under its own job ID, which names no day")
}

// ListDays returns the days that may have sheets, in ascending order.
func (r *Resolution) ListDays() []string {
	days := map[string]bool{}
	for _, s := range r.sheets {
		days[s.day] = true
	}
	for day := range r.records.summaries {
		days[day] = true
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(days)), func(day string) bool { return !IsDay(day) })
}

type accumulator struct {
	name                supply.Name // as the first counted sheet spells it
	quantity, delivered supply.Quantity
	sheetCount          int
	lastSheet           *sheet
}

func (a *accumulator) addRow(s *sheet, quantity supply.Quantity) (err error) {
	if a.lastSheet != s {
		a.lastSheet = s
		a.sheetCount++
	}
	a.quantity, err = a.quantity.Add(quantity)
	if err == nil && s.isDelivery {
		a.delivered, err = a.delivered.Add(quantity)
	}
	return err
}

type table map[supply.Name]*accumulator

func (t table) getAccumulator(key, name supply.Name) *accumulator {
	if t[key] == nil {
		t[key] = &accumulator{name: name}
	}
	return t[key]
}

func (t table) listTotals() []client.Total {
	totals := make([]client.Total, len(t))
	for index, key := range slices.SortedFunc(maps.Keys(t), supply.CompareNames) {
		total := t[key]
		totals[index] = client.Total{
			Site: total.name.Site, Item: total.name.Item, Unit: total.name.Unit, Quantity: total.quantity.String(), SheetCount: total.sheetCount,
		}
		if total.delivered != 0 {
			totals[index].Delivered = total.delivered.String()
		}
	}
	return totals
}

// visitCountedRows calls visit for each row that the counted sheets among states contribute.
func (r *Resolution) visitCountedRows(states []client.Sheet, visit func(*sheet, row)) {
	for _, state := range states {
		if state.State != client.SheetCounted {
			continue
		}
		s := r.findSheet(state.ID)
		for _, row := range s.rows {
			if s.replacedSites[row.site] == nil {
				visit(s, row)
			}
		}
	}
}

// addTotals adds up the counted sheets of sum, and sets sum.Complete.
func (r *Resolution) addTotals(sum *client.Sum) (err error) {
	sum.Complete = sum.UnreachableDevices == 0 && len(sum.QualifiedItems) == 0 &&
		!slices.ContainsFunc(sum.SiteReports, func(report client.SiteReport) bool { return !report.State.IsSettled() }) &&
		!slices.ContainsFunc(sum.Sheets, func(state client.Sheet) bool { return !state.State.IsSettled() })
	siteTable, itemTable, accumulators := table{}, table{}, map[*name][2]*accumulator{}
	r.visitCountedRows(sum.Sheets, func(s *sheet, row row) {
		pair, isKnown := accumulators[row.name]
		if !isKnown {
			key, name := row.key, row.Name
			pair[0] = siteTable.getAccumulator(key, name)
			key.Site, name.Site = "", ""
			pair[1] = itemTable.getAccumulator(key, name)
			accumulators[row.name] = pair
		}
		if addErr := cmp.Or(pair[0].addRow(s, row.quantity), pair[1].addRow(s, row.quantity)); addErr != nil && err == nil {
			err = newError(client.CodeInvalidRequest, "cannot add item %q of sheet %q: %v", row.Item, s.ID, addErr)
		}
	})
	sum.Sites, sum.Items, sum.FailedShards = siteTable.listTotals(), itemTable.listTotals(), []client.ShardFailure{}
	return err
}
