package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"cepheid.example/ceres/examples/tally/sheet"
)

// worksheet is a worksheet that has rows, with the row that is nearest to a header.
type worksheet struct {
	*sheet.Worksheet
	header *header
}

// hasQuantities reports whether the worksheet has quantities of a site or an item.
func (w worksheet) hasQuantities() bool {
	h := w.header
	if h.isComplete() {
		return !h.hasNoRows
	}
	// A catalogue of items with their weights has none.
	return h.countRequiredRoles() == 2 && h.hasRole(quantityRole) && h.columns[h.getIndex(quantityRole)].rank > secondaryRank
}

func (w worksheet) wrapError(err error) error { return fmt.Errorf("worksheet %.40q: %w", w.Name, err) }

// countWorkbook counts the one worksheet that has quantities. A second one may
// be more rows, a copy or a summary, so it is an error.
func countWorkbook(input io.Reader) (tableResult, error) {
	worksheets, err := listWorksheets(input)
	if err != nil {
		return tableResult{}, err
	}
	index := max(0, slices.IndexFunc(worksheets, worksheet.hasQuantities))
	counted := worksheets[index]
	others := slices.Delete(worksheets, index, index+1)
	if second := slices.IndexFunc(others, worksheet.hasQuantities); second >= 0 {
		return tableResult{}, fmt.Errorf("the worksheets %.40q and %.40q both have quantities, and one may repeat the other; send each one to count as its own file",
			counted.Name, others[second].Name)
	}
	t := newTable(counted.header)
	t.submissions, others, err = joinSubmissions(counted, others)
	if err != nil {
		return tableResult{}, err
	}
	result, err := countWorksheet(counted, t)
	if err != nil {
		return tableResult{}, counted.wrapError(err)
	}
	for _, other := range others {
		err = checkSkippedWorksheet(other, t)
		if err != nil {
			return tableResult{}, other.wrapError(err)
		}
		result.notes = append(result.notes, fmt.Sprintf("skipped the worksheet %.40q, which has no table of quantities", other.Name))
	}
	return result, nil
}

func listWorksheets(input io.Reader) (worksheets []worksheet, err error) {
	workbook, err := sheet.OpenWorkbook(input)
	if err != nil {
		return nil, err
	}
	for _, source := range workbook.Worksheets {
		w := worksheet{Worksheet: source}
		rows, err := source.OpenRows()
		if err == nil {
			w.header, err = findHeader(rows)
		}
		if err != nil {
			return nil, w.wrapError(err)
		}
		if w.header != nil {
			worksheets = append(worksheets, w)
		}
	}
	if len(worksheets) == 0 {
		return nil, errors.New("the workbook is empty: no header row names the columns site, item and quantity")
	}
	return worksheets, nil
}

func countWorksheet(w worksheet, t *table) (tableResult, error) {
	if w.IsHidden && w.hasQuantities() {
		return tableResult{}, errors.New("it is hidden; show it to count it")
	}
	rows, err := w.OpenFilledRows()
	if err != nil {
		return tableResult{}, err
	}
	return t.countRows(rows)
}

// checkSkippedWorksheet refuses a worksheet that continues the table without a header.
func checkSkippedWorksheet(w worksheet, t *table) error {
	rows, err := w.OpenRows()
	for rowCount := 0; err == nil && rowCount < maxTitleRowCount; rowCount++ {
		var row *sheet.Row
		row, err = rows.ReadRow()
		if err != nil {
			break
		}
		r := readRecord(t.header, row)
		key := r.name.Fold()
		isKnown := t.sums.sites.byFolded[key.Site] != nil || t.sums.items.byFolded[key.Item] != nil
		if key.Site != "" && key.Item != "" && r.quantity.isNumber() && (isKnown || rowCount == 0) {
			return fmt.Errorf("row %d: it looks like data, but has no header; move it below the other rows, or delete the worksheet", row.Number)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
