package resolver

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// Job is a run of tally, or of another program whose outputs are listed.
type Job struct {
	ID string
	// Sent is nil for a job whose submitter has chosen its ID.
	Sent *Event
	// ContentKey is equal for two jobs that have read the same bytes. For tally it is the digest of the input.
	ContentKey string
	Arguments  []string
	OriginTime time.Time
	// PendingReason is set while the job has no readable outcome, and Failure if it has not succeeded.
	PendingReason, Failure string
	Output                 []byte
	OutputDigest, Stderr   string
}

// Records is the input of the resolver. Its Add methods are safe for concurrent use.
type Records struct {
	// AcceptsAnyOutput counts a job whose output is missing or not that of tally.
	AcceptsAnyOutput bool
	// CheckArguments, if set, returns why the arguments of a job are outdated, or "".
	CheckArguments func(arguments []string) string

	mutex      sync.Mutex
	results    map[string]*Result
	events     map[string]*Event
	pendingIDs map[string]bool
	summaries  map[string]*Summary
	names      map[supply.Name]*name
}

// Result is a job whose output has been parsed.
type Result struct {
	ID, ContentKey, OutputDigest string
	Arguments                    []string
	// State is counted if the job has totals, and otherwise pending or rejected for Reason.
	State  client.SheetState
	Reason string
	Report supply.Report
	// Sites holds the sorted keys of its sites, and SiteNames their spellings.
	Sites, SiteNames []string

	originTime time.Time
	rows       []row
}

// name is shared by all rows with one spelling, so that a row takes 16 bytes.
type name struct {
	supply.Name
	key  supply.Name
	site string // by supply.FoldSite
}

type row struct {
	*name
	quantity supply.Quantity
}

// NewRecords returns an empty set.
func NewRecords() *Records {
	return &Records{
		results: map[string]*Result{}, events: map[string]*Event{}, pendingIDs: map[string]bool{},
		summaries: map[string]*Summary{}, names: map[supply.Name]*name{},
	}
}

// AddJob keeps no reference to the output.
func (r *Records) AddJob(job *Job) *Result {
	result := &Result{ID: job.ID, ContentKey: job.ContentKey, Arguments: job.Arguments, State: client.SheetCounted, originTime: job.OriginTime}
	var totals []supply.Total
	switch {
	case job.PendingReason != "":
		result.State, result.Reason = client.SheetPending, job.PendingReason
	case job.Failure != "":
		result.State, result.Reason = client.SheetRejected, job.Failure
	default:
		var err error
		totals, err = supply.ParseTotals(job.Output)
		if err != nil && !r.AcceptsAnyOutput {
			result.State, result.Reason = client.SheetRejected, fmt.Sprintf("its output is not that of %s: %v", ProgramName, err)
		}
		result.OutputDigest, result.Report = job.OutputDigest, supply.ParseReport(job.Stderr)
	}
	if job.Sent != nil {
		r.AddEvent(job.ID, *job.Sent)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.results[job.ID], result.rows = result, make([]row, len(totals))
	siteNames := map[string]string{}
	for index, total := range totals {
		if r.names[total.Name] == nil {
			r.names[total.Name] = &name{total.Name, total.Fold(), supply.FoldSite(total.Site)}
		}
		result.rows[index] = row{r.names[total.Name], total.Quantity}
		siteNames[result.rows[index].site] = total.Site
	}
	result.Sites = slices.Sorted(maps.Keys(siteNames))
	for _, site := range result.Sites {
		result.SiteNames = append(result.SiteNames, siteNames[site])
	}
	return result
}

// AddEvent adds an event under the ID of its job.
func (r *Records) AddEvent(id string, event Event) {
	event.ID = id
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events[id] = &event
	delete(r.pendingIDs, id)
}

// AddPendingEvent notes an event whose value is not readable. Every sum is then incomplete.
func (r *Records) AddPendingEvent(id string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingIDs[id] = true
}

// AddSummary stands in for the jobs of a day that is not summed.
func (r *Records) AddSummary(summary *Summary) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summaries[summary.Day] = summary
}

// Clone returns a set to which events can be added without changing r.
func (r *Records) Clone() *Records {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &Records{
		AcceptsAnyOutput: r.AcceptsAnyOutput, CheckArguments: r.CheckArguments, results: maps.Clone(r.results), events: maps.Clone(r.events),
		pendingIDs: maps.Clone(r.pendingIDs), summaries: maps.Clone(r.summaries), names: maps.Clone(r.names),
	}
}

// ListEvents returns all events, sorted by ID.
func (r *Records) ListEvents() []*Event {
	return slices.SortedFunc(maps.Values(r.events), func(left, right *Event) int { return compareIDs(left.ID, right.ID) })
}

// GetEvent returns nil if no event has id.
func (r *Records) GetEvent(id string) *Event { return r.events[id] }

// HasSite takes the key of a site.
func (r *Result) HasSite(site string) bool {
	_, isFound := slices.BinarySearch(r.Sites, site)
	return isFound
}

// ListTotals returns the rows of the output.
func (r *Result) ListTotals() []supply.Total {
	totals := make([]supply.Total, len(r.rows))
	for index, row := range r.rows {
		totals[index] = supply.Total{Name: row.Name, Quantity: row.quantity}
	}
	return totals
}

// DropsTotals reports whether other has a site, item and unit that r lacks.
func (r *Result) DropsTotals(other *Result) bool {
	return r.dropsTotalsAt(other, func(string) bool { return true })
}

func (r *Result) dropsTotalsAt(other *Result, isSelected func(site string) bool) bool {
	hasKey := make(map[supply.Name]bool, len(r.rows))
	for _, row := range r.rows {
		hasKey[row.key] = true
	}
	return slices.ContainsFunc(other.rows, func(row row) bool { return !hasKey[row.key] && isSelected(row.site) })
}

// listDifferences returns the totals in which two sheets differ, starting with those that only other has.
func (r *Result) listDifferences(other *Result) []client.Difference {
	var differences []client.Difference
	indexes := map[supply.Name]int{}
	for _, source := range []*Result{other, r} {
		for _, row := range source.rows {
			if _, isKnown := indexes[row.key]; !isKnown {
				indexes[row.key] = len(differences)
				differences = append(differences, client.Difference{Site: row.Site, Item: row.Item, Unit: row.Unit})
			}
			if source == r {
				differences[indexes[row.key]].Quantity = row.quantity.String()
			} else {
				differences[indexes[row.key]].OtherQuantity = row.quantity.String()
			}
		}
	}
	dropped := slices.DeleteFunc(slices.Clone(differences), func(total client.Difference) bool { return total.Quantity != "" })
	changed := slices.DeleteFunc(differences, func(total client.Difference) bool {
		return total.Quantity == "" || total.Quantity == total.OtherQuantity
	})
	return append(dropped, changed...)
}
