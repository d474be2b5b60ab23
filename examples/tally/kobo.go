package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/examples/tally/sheet"
)

// submissionSites gives each row of a KoboToolbox repeat group the site of its
// submission. The export has them in separate worksheets, in which the row's
// _parent_index is the submission's _index.
type submissionSites struct {
	// tableName is the name of the worksheet of submissions, as getTableKey returns it.
	tableName                           string
	parentIndexColumn, parentNameColumn int
	sites                               map[string]string
}

// joinSubmissions returns nil and all of others unless counted is a repeat group without a site.
func joinSubmissions(counted worksheet, others []worksheet) (*submissionSites, []worksheet, error) {
	s := &submissionSites{
		parentIndexColumn: counted.header.findColumn("_parent_index"), parentNameColumn: counted.header.findColumn("_parent_table_name"),
		sites: map[string]string{},
	}
	index := slices.IndexFunc(others, func(w worksheet) bool { return w.header.hasRole(siteRole) && w.header.findColumn("_index") >= 0 })
	if counted.header.hasRole(siteRole) || s.parentIndexColumn < 0 || s.parentNameColumn < 0 || index < 0 {
		return nil, others, nil
	}
	parent := others[index]
	s.tableName = getTableKey(parent.Name)
	if err := s.readSites(parent); err != nil {
		return nil, nil, parent.wrapError(err)
	}
	counted.header.candidates[siteRole] = []int{s.parentIndexColumn}
	return s, slices.Delete(others, index, index+1), nil
}

// getTableKey drops punctuation, which the export replaces in a worksheet's name.
func getTableKey(name string) string { return strings.Join(splitWords(name), "") }

func (s *submissionSites) readSites(parent worksheet) error {
	if err := parent.header.checkRole(siteRole); err != nil {
		return err
	}
	rows, err := parent.openDisplayedRows()
	if err != nil {
		return err
	}
	var statuses statusChecker
	var repeats repeatChecker
	indexColumn := parent.header.findColumn("_index")
	return sheet.VisitRows(rows, func(row *sheet.Row) (err error) {
		index := row.GetText(indexColumn)
		if _, isRepeated := s.sites[index]; isRepeated && index != "" {
			return fmt.Errorf("row %d: an earlier row has the same _index %.20q", row.Number, index)
		}
		site := readName(row, parent.header.getIndex(siteRole))
		s.sites[strings.Clone(index)] = strings.Clone(site)
		if row.Number > parent.header.rowNumber && site != "" {
			err = cmp.Or(checkSubmissionRow(parent.header, row, site, &statuses), repeats.checkSubmission(parent.header, row))
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", row.Number, err)
		}
		return nil
	})
}

// checkSubmissionRow applies the checks of a counted row to the submission that gives it its site.
func checkSubmissionRow(h *header, row *sheet.Row, site string, statuses *statusChecker) error {
	if row.IsHidden {
		return errHiddenRow
	}
	if err := checkCell(siteRole, site, row.GetProperties(h.getIndex(siteRole))); err != nil {
		return fmt.Errorf("the site %w", err)
	}
	// The quantities are in the repeat group, so any positive one stands for them.
	r := record{rowNumber: row.Number, quantity: writtenQuantity{values: quantities{1, 1}}}
	for index := range row.Cells {
		if index == h.getIndex(siteRole) {
			continue
		}
		err := statuses.checkCell(h, row, index, row.GetText(index), &r)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *submissionSites) findSite(row *sheet.Row) (string, error) {
	parentName, parentIndex := row.GetText(s.parentNameColumn), row.GetText(s.parentIndexColumn)
	site, isFound := s.sites[parentIndex]
	// A worksheet's name is cut to 31 characters. In a nested group, the parent is another group.
	key := getTableKey(parentName)
	if !isFound || parentIndex == "" || key != s.tableName && (len(parentName) <= 31 || !strings.HasPrefix(key, s.tableName)) {
		return "", fmt.Errorf("no worksheet has a site for the _parent_index %.20q of %.40q", parentIndex, parentName)
	}
	return site, nil
}
