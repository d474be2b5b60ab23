package main

import (
	"errors"
	"fmt"
	"io"

	"cepheid.example/ceres/examples/tally/sheet"
	"cepheid.example/ceres/internal/supply"
)

// table counts the rows of one CSV file or worksheet.
type table struct {
	header *header
	// isBelowHeader means that no data row has followed the header yet, so hashtags may still add to it.
	isBelowHeader bool
	// submissions gives the sites of a KoboToolbox repeat group, and is nil otherwise.
	submissions *submissionSites

	sums      *accumulator
	marks     markDetector
	summaries summaryDetector
	shape     shapeChecker
	context   contextChecker
}

type tableResult struct {
	totals []supply.Total
	notes  []string
}

// newTable returns a table whose first header is h, as findHeader returned it.
func newTable(h *header) *table {
	sums := newAccumulator()
	return &table{
		header: h, sums: sums, summaries: summaryDetector{sums: sums, doubtfulSites: map[string]cellReference{}},
		context: contextChecker{firstWords: map[wordKey]cellReference{}, firstAreas: map[areaKey]areaReference{}},
	}
}

// countRows reads the sheet from its first row.
func (t *table) countRows(rows sheet.Reader) (tableResult, error) {
	err := t.header.checkColumns()
	if err != nil {
		return tableResult{}, err
	}
	for {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			return t.getResult()
		} else if err != nil {
			return tableResult{}, err
		}
		err = t.addRow(row)
		if err != nil {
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
	return tableResult{t.sums.listTotals(mark), t.summaries.listNotes()}, err
}

func (t *table) addRow(row *sheet.Row) error {
	err := checkQuotes(t.header, row)
	switch {
	case err != nil:
	case row.Number < t.header.rowNumber:
		err = t.context.checkTitleRow(t.header, row)
	case row.Number == t.header.rowNumber:
		t.isBelowHeader = true
	default:
		r := readRecord(t.header, row)
		if !r.quantity.isNumber() && t.replaceHeader(row) {
			return nil
		}
		if t.isBelowHeader {
			t.isBelowHeader = false
			if err := t.header.checkColumns(); err != nil {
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
	// The row "Depot,Supplies,many" is data with an invalid quantity.
	if !next.isComplete() || !next.hasItemTitleLike(t.header) {
		return false
	}
	if t.isBelowHeader {
		// In a header of two rows, the upper one may name the unit.
		t.context.addTitleWords(splitWords(t.header.columns[t.header.getIndex(quantityRole)].title), t.header.rowNumber, true)
	}
	t.header, t.isBelowHeader, t.shape = next, true, shapeChecker{}
	return true
}

func (t *table) addRecord(row *sheet.Row, r *record) (err error) {
	if t.submissions != nil {
		r.name.Site, err = t.submissions.findSite(row)
		if err != nil {
			return err
		}
	}
	isSummary, err := t.summaries.skipIfSummary(t.header, row, r)
	if isSummary || err != nil {
		return err
	}
	err = t.checkRecord(row, r)
	if err != nil {
		return err
	}
	t.marks.addEvidence(r.quantity, r.quantityText, row.Number)
	return t.sums.addRecord(r)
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
