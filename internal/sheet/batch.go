package sheet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/supply"
)

// Batch collects the jobs of a listing that includes records, and decides which of them count.
type Batch struct {
	// AcceptsAnyOutput counts a job whose output is missing or not that of tally, unless it is replaced.
	AcceptsAnyOutput bool

	day         string                // set in a day's sum
	earlyDays   []string              // see findEarlyDays
	assignments map[string]assignment // by original ID
	lineages    map[string]*lineage   // by original ID
	records     map[string]record     // by ID
	// names holds each spelling once, so that a row takes 16 bytes.
	names       []supply.Name
	nameIndexes map[supply.Name]int
}

// lineage is an original job with its revisions.
type lineage struct {
	originalID string
	versions   []*listedVersion
}

func (l *lineage) getLatest() *listedVersion { return l.versions[len(l.versions)-1] }

type listedVersion struct {
	client.Sheet // the state that it has by itself
	numbers      []uint64
	inputDigest  string
	outputDigest string // set if the output is that of tally
	rows         []row
}

type row struct {
	nameIndex int
	quantity  supply.Quantity
}

// NewBatch returns an empty batch.
func NewBatch() *Batch {
	return &Batch{assignments: map[string]assignment{}, lineages: map[string]*lineage{}, records: map[string]record{}, nameIndexes: map[supply.Name]int{}}
}

// Add takes one job of the listing. It keeps no reference to the job's output.
func (b *Batch) Add(job *client.ListedJob) {
	originalID, numbers := splitRevisions(job.ID)
	// The sum must not pass over an assignment whose day it cannot read yet, so that is a pending job.
	isPendingAssignment := job.Result == nil && strings.HasPrefix(job.ID, assignmentPrefix)
	if job.Spec.Program == recordProgram && numbers == nil && !isPendingAssignment {
		value := record{Reason: "a question about it is being saved"}
		if job.Result != nil {
			_ = json.Unmarshal(job.Result.Output, &value) // without its value, a record still marks its job
		}
		b.records[job.ID] = value
		if value.Day != "" {
			b.addAssignment(job.ID, value)
		}
		return
	}
	version := &listedVersion{Sheet: client.Sheet{ID: job.ID, State: client.SheetCounted}, numbers: numbers, inputDigest: job.Spec.InputSHA256}
	switch {
	case job.Spec.Program == recordProgram && !isPendingAssignment:
		version.State = client.SheetWithdrawn
	case job.Result == nil:
		version.Sheet = makePending(job.ID)
	case job.Result.Failure != "":
		version.State, version.Reason = client.SheetRejected, job.Result.Failure
	default:
		b.parseRows(version, job.Result)
	}
	if b.lineages[originalID] == nil {
		b.lineages[originalID] = &lineage{originalID: originalID}
	}
	b.lineages[originalID].versions = append(b.lineages[originalID].versions, version)
}

func (b *Batch) parseRows(version *listedVersion, result *client.ListedResult) {
	totals, err := supply.ParseTotals(result.Output)
	if err != nil {
		if !b.AcceptsAnyOutput {
			version.State, version.Reason = client.SheetRejected, fmt.Sprintf("its output is not that of %s: %v", ProgramName, err)
		}
		return
	}
	version.outputDigest, version.rows = result.OutputSHA256, make([]row, len(totals))
	for index, total := range totals {
		nameIndex, isKnown := b.nameIndexes[total.Name]
		if !isKnown {
			nameIndex = len(b.names)
			b.nameIndexes[total.Name], b.names = nameIndex, append(b.names, total.Name)
		}
		version.rows[index] = row{nameIndex, total.Quantity}
	}
}

func (b *Batch) makeProfile(version *listedVersion) profile {
	totals := make([]supply.Total, len(version.rows))
	for index, row := range version.rows {
		totals[index] = supply.Total{Name: b.names[row.nameIndex], Quantity: row.quantity}
	}
	return makeProfile(totals)
}

func (b *Batch) hasRecord(id, suffix string) bool {
	_, isPresent := b.records[id+suffix]
	return isPresent
}

// Resolve returns the state of every version of every sheet, sorted by ID. A job that has moved into a revision is omitted.
func (b *Batch) Resolve() []client.Sheet {
	lineages := slices.DeleteFunc(slices.Collect(maps.Values(b.lineages)), func(l *lineage) bool {
		return len(l.versions) == 1 && b.hasRecord(l.originalID, movedSuffix) && b.hasMoveTarget(l.originalID)
	})
	for _, l := range lineages {
		// IDs that differ only in leading zeros are ordered as text, so that every listing gives the same result.
		slices.SortFunc(l.versions, func(left, right *listedVersion) int {
			return cmp.Or(slices.Compare(left.numbers, right.numbers), strings.Compare(left.ID, right.ID))
		})
	}
	lineages, undated := b.splitByDay(lineages)
	r := newResolver(b, lineages)
	slices.SortFunc(lineages, r.comparePrecedence)
	var sheets []client.Sheet
	for _, l := range lineages {
		latest := l.getLatest()
		for _, version := range l.versions[:len(l.versions)-1] {
			switch {
			case version.State == client.SheetWithdrawn:
			case latest.State == client.SheetWithdrawn:
				sheets = append(sheets, makeWithdrawn(version.ID, latest.ID))
			default:
				sheets = append(sheets, makeReplaced(version.ID, latest.ID))
			}
		}
		if latest.State != client.SheetWithdrawn {
			sheets = append(sheets, r.resolveLatest(l))
		}
	}
	for _, l := range undated {
		sheets = append(sheets, r.resolveUndated(l))
	}
	slices.SortFunc(sheets, func(left, right client.Sheet) int { return strings.Compare(left.ID, right.ID) })
	return sheets
}

// hasMoveTarget is false only if a listing that ran during the correction has the record and not the revision.
// An undated job moves into any day, and so out of the listing.
func (b *Batch) hasMoveTarget(id string) bool {
	targetID := b.records[id+movedSuffix].ID
	return targetID == "" || strings.HasPrefix(id, undatedPrefix) || b.findVersion(targetID) != nil
}

func (b *Batch) findVersion(id string) *listedVersion {
	originalID, _ := splitRevisions(id)
	if l := b.lineages[originalID]; l != nil {
		for _, version := range l.versions {
			if version.ID == id {
				return version
			}
		}
	}
	return nil
}
