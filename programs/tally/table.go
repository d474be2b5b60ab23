package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// maxRowErrorCount limits the rows that one run reports, so that they fit an outcome's stderr.
const maxRowErrorCount = 8

// table counts the rows of one CSV file or worksheet.
type table struct {
	header *header
	// isBelowHeader means that no data row has followed the header yet, so hashtags may still add to it.
	isBelowHeader bool
	// hasStock and hasDeliveries describe the headers so far.
	hasStock, hasDeliveries bool
	kind                    supply.Kind
	// signatureRowNumber is that of the last signature row, or 0.
	signatureRowNumber int
	// formulas has the columns in which a counted row has a formula.
	formulas sheet.CountedCells
	// rowErrors has the errors that do not affect later rows.
	rowErrors []error
	// submissions gives the sites of a KoboToolbox repeat group, and is nil otherwise.
	submissions *submissionSites

	sums      *accumulator
	marks     markDetector
	summaries summaryDetector
	shape     shapeChecker
	context   *contextChecker
	headings  headingChecker
	gaps      rowGaps
	repeats   repeatChecker
	sites     siteFiller
	omissions omissionList
}

type tableResult struct {
	groups    []*group
	mark      decimalMark
	omissions []supply.Omission
	kind      supply.Kind
}

// newTable returns a table whose first header is h, as findHeader returned it.
//
//go:noinline
func newTable(h *header) *table {
	sums := newAccumulator()
	t := &table{header: h, sums: sums, summaries: summaryDetector{sums: sums, doubtfulSites: map[string]cellReference{}}}
	t.context = newContextChecker(&t.omissions)
	return t
}

// countRows reads the sheet from its first row.
func (t *table) countRows(rows sheet.Reader) (tableResult, error) {
	err := t.header.checkColumns()
	if err != nil {
		return tableResult{}, err
	}
	for {
		row, err := rows.ReadRow()
		if err == nil {
			err = t.addRow(row)
		}
		switch {
		case len(t.rowErrors) == maxRowErrorCount, len(t.rowErrors) > 0 && err != nil: // err may only follow from them
			return tableResult{}, errors.Join(t.rowErrors...)
		case errors.Is(err, io.EOF):
			return t.getResult()
		case err != nil:
			return tableResult{}, err
		}
	}
}

func (t *table) getResult() (tableResult, error) {
	err := t.summaries.checkDoubtfulSites()
	if err != nil {
		return tableResult{}, err
	}
	mark, err := t.marks.getDecimalMark()
	if err != nil {
		return tableResult{}, err
	}
	if len(t.sums.groups) == 0 && len(t.omissions.rowNumbers[totalReason]) > 0 {
		return tableResult{}, errors.New("every row is marked as a total of other rows; write each row's site and item without such a word")
	}
	err = cmp.Or(t.repeats.checkGroups(t.header, t.sums), t.context.expiries.checkFile())
	if err != nil {
		return tableResult{}, err
	}
	groups := t.sums.takeGroups()
	if len(groups) > maxGroupCount/4 {
		// Nothing below yields to the collector, and the output needs the memory of the maps.
		t.repeats, t.context.firstAreas = repeatChecker{}, nil
		if t.submissions != nil {
			t.submissions.byIndex = nil
		}
		runtime.GC()
	}
	err = checkUnlabelledTotals(groups, mark, t.gaps)
	if len(groups) > maxGroupCount/4 {
		runtime.GC()
	}
	if err == nil && t.header.getQuantityKind() == plainKind {
		err = t.headings.checkUnknownWords(groups)
	}
	sortGroups(groups, func(a, b *group) int { return supply.CompareNames(a.getFoldedName(), b.getFoldedName()) })
	if err == nil && t.hasStock {
		err = checkUnits(groups)
	}
	result := tableResult{groups: groups, mark: mark, omissions: t.omissions.listOmissions(), kind: t.kind}
	return result, err
}

func (t *table) addRow(row *sheet.Row) error {
	err := checkQuotes(t.header, row)
	switch {
	case err != nil:
	case row.Number < t.header.rowNumber:
		t.omissions.addRow(titleReason, row.Number)
		t.headings.addTitleRow(row)
		err = t.context.checkTitleRow(t.header, row)
	case row.Number == t.header.rowNumber:
		t.isBelowHeader, err = true, t.header.checkDisplay(row)
	default:
		r := readRecord(t.header, row)
		if !r.quantity.isNumber() && t.replaceHeader(row) {
			err = t.header.checkDisplay(row)
			break
		}
		if t.isBelowHeader {
			t.isBelowHeader = false
			err = t.startSection()
			if err != nil {
				return err
			}
		}
		err = t.addRecord(row, &r)
	}
	if err != nil {
		return fmt.Errorf("row %d: %w", row.Number, err)
	}
	return nil
}

// startSection checks the header, once its first data row shows that it is whole.
func (t *table) startSection() error {
	if err := t.header.checkColumns(); err != nil {
		return err
	}
	t.formulas.Titles = nil
	for index := range t.header.columns {
		t.formulas.Titles = append(t.formulas.Titles, t.header.columns[index].title)
	}
	if t.header.getQuantityKind() == deliveryKind {
		t.hasDeliveries, t.kind = true, supply.KindReceived
	} else {
		t.hasStock = true
	}
	if t.header.getQuantityKind().isStock() {
		t.kind = supply.KindStock
	}
	if t.hasDeliveries && t.hasStock {
		return fmt.Errorf("row %d: one table has deliveries and another stock, which may include them; send each as its own file", t.header.rowNumber)
	}
	return nil
}

// replaceHeader reports whether row is a header. Joined files repeat theirs, not always with the same columns.
func (t *table) replaceHeader(row *sheet.Row) bool {
	var next *header
	switch {
	case !isHashtagRow(row):
		next = parseHeader(row)
	case t.isBelowHeader && t.header.hasHashtags:
		return true // findHeader has read them
	case t.isBelowHeader:
		next = t.header.addHashtags(row)
	default:
		next = (&header{}).addHashtags(row)
	}
	if !next.hasRole(siteRole) {
		next.titleSite = t.header.titleSite
	}
	// The row "Depot,Supplies,many" is data with an invalid quantity.
	if !next.isComplete() || !next.hasItemTitleLike(t.header) {
		return false
	}
	if t.isBelowHeader {
		// In a header of two rows, the upper one may name the unit.
		t.context.addTitleWords(splitWords(t.header.columns[t.header.getIndex(quantityRole)].title), t.header.rowNumber, true)
		next.sectionIndex = t.header.sectionIndex
		next.inheritQuantityKind(t.header)
	} else {
		next.sectionIndex = t.header.sectionIndex + 1
		t.omissions.addRow(headerReason, row.Number)
	}
	t.header, t.isBelowHeader, t.shape, t.context.statuses = next, true, shapeChecker{}, statusChecker{}
	return true
}

func (t *table) addRecord(row *sheet.Row, r *record) (err error) {
	if t.submissions != nil {
		err = t.submissions.applySubmission(row, r)
		if err != nil {
			return err
		}
	}
	if !r.quantity.isNumber() {
		if reason, isSkipped := classifyTextRow(t.header, row); isSkipped {
			t.omissions.addRow(reason, row.Number)
			if reason == signatureReason {
				t.signatureRowNumber = row.Number
			}
			return nil
		}
	}
	isSummary, err := t.summaries.skipIfSummary(t.header, row, r, t.header.titleSite != "" || t.sites.canInherit(row.Number))
	if isSummary {
		t.omissions.addRow(totalReason, row.Number)
	}
	if isSummary || err != nil {
		return err
	}
	if t.signatureRowNumber != 0 {
		return fmt.Errorf("it follows the signature or date in row %d, and may belong to another count; delete either row", t.signatureRowNumber)
	}
	r.name.Site = cmp.Or(r.name.Site, t.header.titleSite)
	r.fingerprint.hashes[occasionDistinction] += t.header.sectionIndex // a second table may be a second count
	err = t.sites.fillSite(r)
	if err == nil {
		err = t.repeats.checkSubmission(t.header, row)
	}
	if err == nil {
		err = t.checkRecord(row, r)
	}
	if err != nil {
		t.rowErrors = append(t.rowErrors, fmt.Errorf("row %d: %w", row.Number, err))
		return nil
	}
	t.addFormulas(row)
	t.gaps.addRow(int32(row.Number))
	t.marks.addEvidence(r.quantity, r.quantityText, row.Number)
	return cmp.Or(t.sums.addRecord(t.header, r, &t.repeats), t.header.checkBalance(row, r))
}

// addFormulas records the formulas that give a counted row its quantity, its names or a status.
func (t *table) addFormulas(row *sheet.Row) {
	for index := 0; row.Delimiter == "" && index < len(row.Cells); index++ {
		properties, indexes := row.GetProperties(index), &t.formulas.NameIndexes
		if !properties.HasFormula || properties.IsNumber && !t.header.isCountedColumn(index) || t.header.getColumn(index).words.has(ignoredWord) {
			continue
		}
		if index == t.header.getIndex(quantityRole) {
			indexes = &t.formulas.Indexes
		}
		if !slices.Contains(*indexes, index) {
			*indexes = append(*indexes, index)
		}
	}
}

func (t *table) checkRecord(row *sheet.Row, r *record) error {
	if err := t.shape.checkWidth(t.header, row); err != nil {
		return err
	}
	if err := r.checkCells(t.header, row); err != nil {
		return err
	}
	if err := r.resolveUnit(t.header.columns[t.header.getIndex(quantityRole)].unit); err != nil {
		return err
	}
	return t.context.checkDataRow(t.header, row, r)
}
