package main

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// submissionSites gives each row of a KoboToolbox repeat group the site, unit, lot
// and date of its submission. The export has them in separate worksheets, in which the row's
// _parent_index is the submission's _index.
type submissionSites struct {
	// tableName is the name of the worksheet of submissions, as getTableKey returns it.
	tableName                           string
	parentIndexColumn, parentNameColumn int
	// byIndex is keyed by the hash of _index.
	byIndex   map[uint64]*submission
	omissions []supply.Omission
}

// submissionSize is the memory of a submission, without its text.
const submissionSize = 56

// submission is what the rows of a repeat group inherit.
type submission struct {
	site        string
	fingerprint fingerprint
	*submissionDetails
}

// submissionDetails is shared by consecutive submissions that agree in it, to save memory.
type submissionDetails struct {
	unit, packSize string
	date           writtenDate
}

// joinSubmissions returns nil and all of others unless counted is a repeat group without a site.
func joinSubmissions(counted worksheet, others []worksheet) (*submissionSites, []worksheet, error) {
	s := &submissionSites{
		parentIndexColumn: counted.header.findColumn("_parent_index"), parentNameColumn: counted.header.findColumn("_parent_table_name"),
		byIndex: map[uint64]*submission{},
	}
	index := slices.IndexFunc(others, func(w worksheet) bool { return w.header.hasRole(siteRole) && w.header.findColumn("_index") >= 0 })
	if counted.header.hasRole(siteRole) || s.parentIndexColumn < 0 || s.parentNameColumn < 0 || index < 0 {
		return nil, others, nil
	}
	parent := others[index]
	s.tableName = getTableKey(parent.Name)
	if err := s.readSites(parent, counted.header); err != nil {
		return nil, nil, parent.wrapError(err)
	}
	counted.header.candidates[siteRole] = []int{s.parentIndexColumn}
	return s, slices.Delete(others, index, index+1), nil
}

// getTableKey drops punctuation, which the export replaces in a worksheet's name.
func getTableKey(name string) string { return strings.Join(splitWords(name), "") }

func (s *submissionSites) readSites(parent worksheet, counted *header) error {
	h := parent.header
	if err := cmp.Or(h.checkRole(siteRole), h.checkRole(unitRole)); err != nil {
		return err
	}
	rows, err := parent.openDisplayedRows()
	if err != nil {
		return err
	}
	h.candidates[itemRole], h.candidates[quantityRole] = nil, nil
	context, indexColumn := newContextChecker(&omissionList{}), h.findColumn("_index")
	hasUnits := counted.hasRole(unitRole) || counted.hasRole(quantityRole) && counted.getQuantityColumn().unit != ""
	var repeats repeatChecker
	previous := &submission{submissionDetails: &submissionDetails{}}
	err = sheet.VisitRows(rows, func(row *sheet.Row) error {
		index := row.GetText(indexColumn)
		key, added := extendHash(0, index), &submission{site: strings.Clone(readName(row, h.getIndex(siteRole))), submissionDetails: previous.submissionDetails}
		if s.byIndex[key] != nil && index != "" {
			return fmt.Errorf("row %d: an earlier row has the same _index %.20q", row.Number, index)
		}
		s.byIndex[key], previous = added, added
		if row.Number <= h.rowNumber || added.site == "" {
			return nil
		}
		if err := cmp.Or(added.readRow(h, row, context, hasUnits), repeats.checkSubmission(h, row)); err != nil {
			return fmt.Errorf("row %d: %w", row.Number, err)
		}
		return nil
	})
	if len(s.byIndex) > maxGroupCount/4 {
		context.firstAreas = nil
		runtime.GC() // the repeat group needs the memory of these checks
	}
	for _, omission := range context.omissions.listOmissions() {
		s.omissions = append(s.omissions, omission+" of the submissions")
	}
	return cmp.Or(err, context.expiries.checkFile())
}

// readRow applies the checks of a counted row to a submission. hasUnits means that the repeat group has its own.
func (s *submission) readRow(h *header, row *sheet.Row, context *contextChecker, hasUnits bool) error {
	if row.IsHidden {
		return errHiddenRow
	}
	unit := strings.Clone(row.GetText(h.getIndex(unitRole)))
	if err := checkCell(siteRole, s.site, row.GetProperties(h.getIndex(siteRole))); err != nil {
		return fmt.Errorf("the site %w", err)
	}
	if err := checkCell(unitRole, unit, row.GetProperties(h.getIndex(unitRole))); err != nil {
		return fmt.Errorf("the unit %w", err)
	}
	// The quantities are in the repeat group, so any positive one stands for them, and any unit for theirs.
	r := record{rowNumber: row.Number, name: supply.Name{Site: s.site, Unit: unit}, quantity: writtenQuantity{values: quantities{1, 1}}}
	if hasUnits && unit == "" {
		r.name.Unit = "pieces"
	}
	err := context.checkDataRow(h, row, &r)
	// A form's other answers, such as its start time, differ even if it was submitted twice.
	r.fingerprint.hashes[unknownDistinction] = 0
	s.fingerprint = r.fingerprint
	if details := (submissionDetails{unit, r.packSize, context.expiries.readRowDate(h, row)}); details != *s.submissionDetails {
		s.submissionDetails = new(details)
	}
	return err
}

// applySubmission gives r what it inherits from its submission.
func (s *submissionSites) applySubmission(row *sheet.Row, r *record) error {
	parentName, parentIndex := row.GetText(s.parentNameColumn), row.GetText(s.parentIndexColumn)
	parent, isFound := s.byIndex[extendHash(0, parentIndex)]
	// A worksheet's name is cut to 31 characters. In a nested group, the parent is another group.
	key := getTableKey(parentName)
	if !isFound || parentIndex == "" || key != s.tableName && (len(parentName) <= 31 || !strings.HasPrefix(key, s.tableName)) {
		return fmt.Errorf("no worksheet has a site for the _parent_index %.20q of %.40q", parentIndex, parentName)
	}
	r.name.Site, r.packSize, r.fingerprint, r.date = parent.site, parent.packSize, parent.fingerprint, parent.date
	return r.resolveUnit(parent.unit)
}
