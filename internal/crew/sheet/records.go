package sheet

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/protocol/model"
)

// Records is the input of the resolver: the jobs of sheets, and the records about them. Add is safe for concurrent use.
type Records struct {
	// AcceptsAnyOutput counts a job whose output is missing or not that of tally.
	AcceptsAnyOutput bool

	mutex      sync.Mutex
	jobs       map[string]*tallyJob
	logs       map[string][]*record // by name; a record outside any log is under its ID
	pendingIDs []string             // of the records whose values are not committed yet
	// names holds each spelling once, so that a row takes 16 bytes. keys holds their folded forms.
	names, keys []supply.Name
	siteKeys    []string // of the same names, by supply.FoldSite
	nameIndexes map[supply.Name]int
}

// tallyJob is a sheet without its decisions.
type tallyJob struct {
	id           string
	spec         client.Spec
	state        client.SheetState // counted if it has totals
	reason       string
	outputDigest string
	contentKey   string // see formatContentKey
	omissions    []string
	kind         supply.Kind
	rows         []row
	// sites holds the sorted keys of its sites, and siteNames their spellings.
	sites, siteNames []string
}

type row struct {
	nameIndex int
	quantity  supply.Quantity
}

// formatContentKey is equal for two jobs that are copies. The input alone decides that for the releases of tally.
func formatContentKey(spec client.Spec, outputDigest string) string {
	if slices.Contains(tallyPrograms, spec.Program) {
		return spec.InputSHA256
	}
	return hashKey(spec.InputSHA256, outputDigest, fmt.Sprintf("%q %q %v", spec.Arguments, spec.Environment, spec.SharedInputs))
}

func (j *tallyJob) hasSite(site string) bool {
	_, isFound := slices.BinarySearch(j.sites, site)
	return isFound
}

// NewRecords returns an empty set.
func NewRecords() *Records {
	return &Records{jobs: map[string]*tallyJob{}, logs: map[string][]*record{}, nameIndexes: map[supply.Name]int{}}
}

// AddOutcome is Add for a job whose outcome is nil while it is pending.
func (r *Records) AddOutcome(id string, spec model.Spec, outcome *model.Outcome, output []byte) {
	listed := client.ListedJob{ID: id, Spec: client.Spec{Program: spec.Program.Digest.String(), InputSHA256: hex.EncodeToString(spec.Input.Digest[:])}}
	if spec.Parameters != "" { // only formatContentKey reads them
		listed.Spec.Arguments = []string{string(spec.Parameters)}
	}
	if outcome != nil {
		listed.Result = &client.ListedResult{
			Output: output, OutputSHA256: hex.EncodeToString(outcome.OutputRef.Digest[:]), Stderr: string(outcome.Stderr), Failure: DescribeFailure(outcome),
		}
	}
	r.Add(&listed)
}

// Add takes one job of a listing with records and outputs. It keeps no reference to the output.
func (r *Records) Add(listed *client.ListedJob) {
	if strings.HasPrefix(listed.ID, SharedFilePrefix) {
		return
	}
	if _, revisionNumbers := splitRevisions(listed.ID); listed.Spec.Program == recordProgram && revisionNumbers == nil {
		r.addRecord(listed)
		return
	}
	added := &tallyJob{id: listed.ID, spec: listed.Spec, state: client.SheetCounted}
	var totals []supply.Total
	switch result := listed.Result; {
	case listed.Spec.Program == recordProgram:
		added.state = client.SheetWithdrawn
	case result == nil:
		added.state, added.reason = client.SheetPending, "it is saved, and its outcome is not available yet"
	case result.Failure != "":
		added.state, added.reason = client.SheetRejected, result.Failure
	default:
		var err error
		totals, err = supply.ParseTotals(result.Output)
		if err != nil && !r.AcceptsAnyOutput {
			added.state, added.reason = client.SheetRejected, fmt.Sprintf("its output is not that of %s: %v", ProgramName, err)
		}
		added.outputDigest, added.kind = result.OutputSHA256, supply.ParseKind(result.Stderr)
		for _, omission := range supply.ParseOmissions(result.Stderr) {
			added.omissions = append(added.omissions, string(omission))
		}
	}
	added.contentKey = formatContentKey(listed.Spec, added.outputDigest)
	r.addJob(added, totals)
}

func (r *Records) addJob(added *tallyJob, totals []supply.Total) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.jobs[added.id], added.rows = added, make([]row, len(totals))
	siteNames := map[string]string{}
	for index, total := range totals {
		nameIndex, isKnown := r.nameIndexes[total.Name]
		if !isKnown {
			nameIndex = len(r.names)
			r.nameIndexes[total.Name], r.names, r.keys = nameIndex, append(r.names, total.Name), append(r.keys, total.Fold())
			r.siteKeys = append(r.siteKeys, supply.FoldSite(total.Site))
		}
		added.rows[index] = row{nameIndex, total.Quantity}
		if index == 0 || totals[index-1].Site != total.Site {
			siteNames[r.siteKeys[nameIndex]] = r.names[nameIndex].Site
		}
	}
	added.sites = slices.Sorted(maps.Keys(siteNames))
	for _, site := range added.sites {
		added.siteNames = append(added.siteNames, siteNames[site])
	}
}

func (r *Records) addRecord(listed *client.ListedJob) {
	if slices.ContainsFunc(indexPrefixes, func(prefix string) bool { return strings.HasPrefix(listed.ID, prefix) }) {
		return
	}
	if listed.Result == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.pendingIDs = append(r.pendingIDs, listed.ID)
		return
	}
	log, _ := cutLogIndex(listed.ID)
	r.addEntries(log, parseRecord(listed.ID, listed.Result.Output))
}

func (r *Records) addEntries(log string, entries ...*record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range entries {
		position, isKnown := slices.BinarySearchFunc(r.logs[log], entry.index, func(known *record, index int) int { return cmp.Compare(known.index, index) })
		if !isKnown {
			r.logs[log] = slices.Insert(r.logs[log], position, entry)
		} else if entry.Action != "" { // it may have been lost, and written again
			r.logs[log][position] = entry
		}
	}
}

// listDifferences returns the totals in which two sheets differ, starting with those that only other has.
func (r *Records) listDifferences(own, other *tallyJob) []client.Difference {
	var differences []client.Difference
	indexes := map[supply.Name]int{}
	for _, source := range []*tallyJob{other, own} {
		for _, row := range source.rows {
			key, name := r.keys[row.nameIndex], r.names[row.nameIndex]
			if _, isKnown := indexes[key]; !isKnown {
				indexes[key] = len(differences)
				differences = append(differences, client.Difference{Site: name.Site, Item: name.Item, Unit: name.Unit})
			}
			if source == own {
				differences[indexes[key]].Quantity = row.quantity.String()
			} else {
				differences[indexes[key]].OtherQuantity = row.quantity.String()
			}
		}
	}
	dropped := slices.DeleteFunc(slices.Clone(differences), func(total client.Difference) bool { return total.Quantity != "" })
	changed := slices.DeleteFunc(differences, func(total client.Difference) bool {
		return total.Quantity == "" || total.Quantity == total.OtherQuantity
	})
	return append(dropped, changed...)
}

// dropsTotals reports whether other has a site, item and unit that own lacks.
func (r *Records) dropsTotals(own, other *tallyJob) bool {
	differences := r.listDifferences(own, other)
	return len(differences) > 0 && differences[0].Quantity == ""
}
