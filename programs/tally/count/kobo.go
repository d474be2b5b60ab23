package count

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// submissionIndex gives each row of a KoboToolbox repeat group the site, unit and details of its submission.
// The export has them in separate worksheets, in which the row's _parent_index is the submission's _index.
type submissionIndex struct {
	// tableName is the folded name of the worksheet of submissions.
	tableName                           string
	parentIndexColumn, parentNameColumn int
	hasSites                            bool
	// byIndex is keyed by the hash of _index.
	byIndex map[uint64]submission
}

// submissionSize and detailsSize are the memory of a submission and of its details, without their text.
const submissionSize, detailsSize = 40, 64

// submission is what the rows of a repeat group inherit.
type submission struct {
	site *term
	*submissionDetails
}

// submissionDetails is shared by consecutive submissions that agree in it, to save memory.
type submissionDetails struct {
	unit string
	rowDetails
}

// joinSubmissions reads the submissions if counted is a repeat group, and returns the remaining worksheets.
func (t *table) joinSubmissions(counted worksheet, others []worksheet) ([]worksheet, error) {
	s := &submissionIndex{
		parentIndexColumn: counted.header.findColumn("_parent_index"), parentNameColumn: counted.header.findColumn("_parent_table_name"),
		byIndex: map[uint64]submission{},
	}
	index := slices.IndexFunc(others, func(w worksheet) bool {
		return w.header.findColumn("_index") >= 0 && w.header.findColumn("_parent_index") < 0
	})
	if s.parentIndexColumn < 0 || s.parentNameColumn < 0 || index < 0 {
		return others, nil
	}
	parent := others[index]
	s.tableName, t.submissions = supply.FoldName(parent.Name), s // the export replaces punctuation in a worksheet's name
	if err := t.readSubmissions(parent); err != nil {
		return nil, parent.wrapError(err)
	}
	return slices.Delete(others, index, index+1), nil
}

func (t *table) readSubmissions(parent worksheet) error {
	h, s := parent.header, t.submissions
	h.resolveRoles(&t.asker, false)
	for index := range h.columns {
		if c := &h.columns[index]; c.role == itemRole || c.role == quantityRole || c.role == detailRole || c.role == movementRole {
			c.raiseDoubt("The items and their quantities are in the repeat group.")
		}
	}
	s.hasSites = h.indexes[siteRole] >= 0
	rows, err := t.openDisplayedRows(parent)
	if err != nil {
		return err
	}
	indexColumn, previous := h.findColumn("_index"), &submissionDetails{}
	err = sheet.VisitRows(rows, func(row *sheet.Row) error {
		if row.Number <= h.rowNumber {
			return nil
		}
		site, details, err := t.readSubmission(h, row)
		key := extendHash(0, row.GetText(indexColumn))
		if _, isRepeated := s.byIndex[key]; isRepeated && row.GetText(indexColumn) != "" {
			err = fmt.Errorf("an earlier row has the same _index %.20q", row.GetText(indexColumn))
		}
		if details != *previous {
			details.unit, details.reference = strings.Clone(details.unit), strings.Clone(details.reference)
			previous, t.sums.termsSize = new(details), t.sums.termsSize+detailsSize+len(details.unit)+len(details.reference)
		}
		s.byIndex[key], t.sums.termsSize = submission{site, previous}, t.sums.termsSize+submissionSize
		if err = cmp.Or(err, t.sums.checkLimits()); err != nil {
			return fmt.Errorf("row %d: %w", row.Number, err)
		}
		return nil
	})
	t.askAboutColumns(h, " of the submissions")
	if len(s.byIndex) > maxGroupCount/4 {
		sheet.CollectGarbage() // the repeat group needs the memory of these checks
	}
	return err
}

func (t *table) readSubmission(h *header, row *sheet.Row) (site *term, details submissionDetails, err error) {
	r := record{rowNumber: row.Number, name: supply.Name{Site: readName(row, h.indexes[siteRole]),
		Unit: row.GetText(h.indexes[unitRole])}}
	r.quantity.values = quantities{1, 1} // the quantities are in the repeat group
	r.applyOtherChoices(h, row)
	if err := checkNameCells(h, row); err != nil {
		return nil, details, err
	}
	if row.IsHidden {
		return nil, details, errHiddenRow
	}
	if err = t.readOtherCells(h, row, &r); err == nil && r.submissionHash != 0 {
		var earlierRowNumber int32
		if earlierRowNumber, err = t.repeats.addIdentifier(combineHashes(r.submissionHash), row.Number); earlierRowNumber != 0 {
			r.isExcluded = t.addRepeat(row.Number, earlierRowNumber) || r.isExcluded
		}
	}
	return t.sums.internTerm(&t.sums.sites, r.name.Site), submissionDetails{r.name.Unit, r.rowDetails}, err
}

// applySubmission gives r what it inherits from its submission.
func (s *submissionIndex) applySubmission(row *sheet.Row, r *record) error {
	parentName, parentIndex := row.GetText(s.parentNameColumn), row.GetText(s.parentIndexColumn)
	parent, isFound := s.byIndex[extendHash(0, parentIndex)]
	// A worksheet's name is cut to 31 characters. In a nested group, the parent is another group.
	key := supply.FoldName(parentName)
	if !isFound || parentIndex == "" || key != s.tableName && (len(parentName) <= 31 || !strings.HasPrefix(key, s.tableName)) {
		return fmt.Errorf("no worksheet has a site for the _parent_index %.20q of %.40q", parentIndex, parentName)
	}
	r.name.Site, r.rowDetails = cmp.Or(r.name.Site, parent.site.spelling), parent.rowDetails
	if r.name.Site == "" {
		return fmt.Errorf("the site of the submission with the _index %.20q is empty", parentIndex)
	}
	r.inheritedUnit = parent.unit
	return nil
}
