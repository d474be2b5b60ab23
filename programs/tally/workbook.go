package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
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
	workbook, err := sheet.OpenWorkbook(input)
	if err != nil {
		return tableResult{}, err
	}
	worksheets, err := listWorksheets(workbook)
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
	if t.submissions != nil {
		t.sums.termsSize += len(t.submissions.byIndex) * submissionSize
	}
	result, err := countWorksheet(counted, t)
	if err != nil {
		return tableResult{}, counted.wrapError(err)
	}
	if t.submissions != nil {
		result.omissions = append(result.omissions, t.submissions.omissions...)
	}
	for _, other := range others {
		err = checkSkippedWorksheet(other)
		if err != nil {
			return tableResult{}, other.wrapError(err)
		}
		result.addOmission("skipped the worksheet %.40q, which has no table of quantities", other.Name)
	}
	for _, name := range workbook.OtherSheetNames {
		result.addOmission("skipped the tab %.40q, which is not a worksheet", name)
	}
	if counted.HasDrawings {
		result.addOmission("did not use the comments, shapes or pictures of the worksheet %.40q", counted.Name)
	}
	return result, nil
}

func (r *tableResult) addOmission(format, worksheetName string) {
	r.omissions = append(r.omissions, supply.Omission(fmt.Sprintf(format, worksheetName)))
}

func listWorksheets(workbook *sheet.Workbook) (worksheets []worksheet, err error) {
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
	if err := checkHeading(w.header, w.Name); err != nil && w.header.isComplete() {
		return tableResult{}, fmt.Errorf("its name %w", err)
	}
	t.formulas.SkippedRowNumbers = &t.omissions.allRowNumbers
	w.WatchFormulas(&t.formulas)
	rows, err := w.openDisplayedRows()
	if err != nil {
		return tableResult{}, err
	}
	if w.header.submissionIndex < 0 && t.submissions == nil { // KoboToolbox names a worksheet after its form or group
		t.headings.addHeading("its name", w.Name)
	}
	result, err := t.countRows(rows)
	if err == nil {
		err = w.CheckFormulas()
	}
	return result, err
}

func (w worksheet) openDisplayedRows() (sheet.Reader, error) {
	return w.OpenDisplayedRows(func(location, text string) error {
		if word := findDoubtfulWord(text, notStockWord|scaleWord); word != "" && w.header.hasRole(siteRole) {
			return fmt.Errorf("%s says %q; correct the rows that it refers to, and delete it", location, word)
		}
		return nil
	})
}

// checkSkippedWorksheet refuses a visible worksheet that has a number beside
// text, unless a title or a label says that the number is no quantity.
func checkSkippedWorksheet(w worksheet) error {
	if w.IsHidden {
		return nil
	}
	rows, err := w.OpenRows()
	if err != nil {
		return err
	}
	return sheet.VisitRows(rows, func(row *sheet.Row) error {
		if number := findUnexplainedNumber(w.header, row); number != "" {
			return fmt.Errorf("row %d: it looks like data, with the number %.20q, but has no header; move it below the other rows, or delete the worksheet", row.Number, number)
		}
		return nil
	})
}

func findUnexplainedNumber(h *header, row *sheet.Row) (number string) {
	const explanationWord = metadataWord | codeWord | moneyWord | packSizeWord | weightWord | thresholdWord | submissionWord | lineNumberWord
	label, textCount := "", 0
	for index := range row.Cells {
		switch text := row.GetText(index); {
		case text == "":
		case len(text) > maxCellSize || !startsWithNumber(text) || !row.GetProperties(index).IsNumber && !parseQuantity(text).isNumber():
			label = text
			textCount++
		case row.GetProperties(index).Format.IsDate():
		case row.Number > h.rowNumber && index < len(h.columns) && (h.columns[index].words.has(explanationWord) || h.columns[index].isLineNumber):
		case textCount == 1 && getWordKind(label).has(dateWord|codeWord|submissionWord|unrelatedWord): // "Version: 2"
		default:
			number = text
		}
	}
	if textCount == 0 {
		return ""
	}
	return number
}
