package sheet

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// maxRecalculatedCellCount keeps the numbers and deferred formulas of a recalculation inside a job's memory.
const maxRecalculatedCellCount = 150_000

// numberCell is a number of a column. sum covers the column up to this cell, so a range needs two searches.
type numberCell struct {
	rowNumber int32
	isText    bool
	sum       float64
}

// numberColumn has the numbers of a column, and what its formulas depend on.
type numberColumn struct {
	cells    []numberCell
	textRuns []textRun
	// firstRowNumbers indexes the first indexedRunCount of textRuns for lookups.
	firstRowNumbers map[textHash]int32
	indexedRunCount int
	// sources are the columns that its formulas refer to, and textSources those of the formulas that are no operands.
	sources, textSources []*numberColumn
	// isVisited and isVisitedAsOperand end findError on a cycle.
	isVisited, isVisitedAsOperand bool
	// err reports its first formula that cannot be evaluated, and staleError its first result that its cells contradict.
	err, staleError error
}

// findError returns an error of c or of a column that it depends on. Only an operand of a quantity must be evaluable.
func (c *numberColumn) findError(isOperand bool) error {
	if c.isVisitedAsOperand || c.isVisited && !isOperand {
		return nil
	}
	c.isVisited, c.isVisitedAsOperand = true, isOperand
	err := c.staleError
	if err == nil && isOperand {
		err = c.err
	}
	for index, source := range slices.Concat(c.sources, c.textSources) {
		if err == nil {
			err = source.findError(isOperand && index < len(c.sources))
		}
	}
	return err
}

// CountedCells describes the cells of a worksheet whose formulas must all be evaluated.
type CountedCells struct {
	// Indexes are those of the columns of quantities. NameIndexes are those of other columns, whose formulas may be unknown.
	Indexes, NameIndexes []int
	// HasTextResults means that a formula of these columns gives text.
	HasTextResults bool
	// Titles are those of all columns.
	Titles []string
	// SkippedRowNumbers lists, in ascending order, the rows that are not counted.
	SkippedRowNumbers []int
}

// numberTable has the numbers of a worksheet by column index, up to lastRowNumber.
type numberTable struct {
	columns       []*numberColumn
	lastRowNumber int
}

// sumCells returns the sum of a column from firstRowNumber to lastRowNumber. Text is 0 in a range. By itself
// it is NaN if a spreadsheet may convert it to a number, and otherwise infinite, which stands for an error.
func (c *numberColumn) sumCells(firstRowNumber, lastRowNumber int) (sum float64, isEmpty bool) {
	cells := c.cells
	compareRow := func(cell numberCell, rowNumber int) int { return int(cell.rowNumber) - rowNumber }
	start, isFound := slices.BinarySearchFunc(cells, firstRowNumber, compareRow)
	end, _ := slices.BinarySearchFunc(cells, lastRowNumber+1, compareRow)
	switch {
	case isFound && firstRowNumber == lastRowNumber && cells[start].isText:
		return math.NaN(), false
	case firstRowNumber == lastRowNumber && c.getText(firstRowNumber) != noText:
		return math.Inf(1), c.getText(firstRowNumber) == emptyText
	case start == end:
		return 0, true
	case start == 0:
		return cells[end-1].sum, false
	}
	return cells[end-1].sum - cells[start-1].sum, false
}

// recalculation compares saved results with their formulas.
type recalculation struct {
	tables                  map[*Worksheet]*numberTable
	cellCount, textRunCount int
	// counted is a column of worksheet.
	worksheet *Worksheet
	counted   CountedCells
	// err is the first error of a worksheet that a formula refers to.
	err error
}

// CheckFormulas returns an error if a saved result contradicts its formula, in w or a worksheet that it refers to,
// or if counted depends on a formula that cannot be evaluated.
func (w *Worksheet) CheckFormulas(counted CountedCells) error {
	if w.workbook.archive.trustsSavedText {
		if len(counted.Indexes) == 0 {
			return nil
		}
		counted.NameIndexes, counted.HasTextResults = nil, false
	}
	w.workbook.archive.remainingWorkSize += maxPartSize // for the second pass
	r := recalculation{tables: map[*Worksheet]*numberTable{}, worksheet: w, counted: counted}
	err := r.checkWorksheet(w)
	if r.err != nil {
		return r.err
	}
	for position, index := range slices.Concat(counted.Indexes, counted.NameIndexes) {
		if columns := r.tables[w].columns; err == nil && index < len(columns) {
			err = columns[index].findError(position < len(counted.Indexes))
		}
	}
	return err
}

// loadTable returns the numbers of w, and checks w at the first call.
func (r *recalculation) loadTable(w *Worksheet) *numberTable {
	if r.tables[w] == nil {
		err := r.checkWorksheet(w)
		if err != nil && r.err == nil {
			r.err = fmt.Errorf("it refers to the worksheet %.40q: %w", w.Name, err)
		}
	}
	return r.tables[w]
}

func (r *recalculation) checkWorksheet(w *Worksheet) error {
	table := &numberTable{}
	r.tables[w] = table
	rows, err := w.openReader(nil, true)
	if err != nil {
		return err
	}
	var deferredCells []formulaCell
	err = VisitRows(rows, func(row *Row) error {
		r.addNumbers(table, row)
		for _, cell := range row.formulaCells {
			isDeferred, err := r.checkCell(w, cell)
			if err != nil {
				return err
			}
			if isDeferred {
				cell.formula.text = strings.Clone(cell.formula.text)
				deferredCells = append(deferredCells, cell)
				r.cellCount += 8 + len(cell.formula.text)/16 // its size, in numberCells
			}
		}
		if r.cellCount > maxRecalculatedCellCount {
			return fmt.Errorf("row %d: too many numbers and formulas to recalculate; paste the quantities as values", row.Number)
		}
		return nil
	})
	table.lastRowNumber = math.MaxInt32
	for index := 0; index < len(deferredCells) && err == nil; index++ {
		_, err = r.checkCell(w, deferredCells[index])
	}
	return err
}

func (t *numberTable) getColumn(index int) *numberColumn {
	for len(t.columns) <= index {
		t.columns = append(t.columns, &numberColumn{})
	}
	return t.columns[index]
}

func (r *recalculation) addNumbers(table *numberTable, row *Row) {
	table.lastRowNumber = row.Number
	for _, cell := range row.formulaCells {
		if cell.savedText == emptyText {
			r.addText(table.getColumn(cell.columnIndex), int32(row.Number), "")
		}
	}
	for index, text := range row.Cells {
		cell := numberCell{rowNumber: int32(row.Number), isText: !row.properties[index].IsNumber}
		if !cell.isText {
			cell.sum = parseNumber(text)
		} else if text == "" || row.properties[index].IsMerged {
			continue
		}
		column := table.getColumn(index)
		mayBeNumber := text == "true" || text == "false" || strings.IndexAny(text, " +-.0123456789") == 0 && strings.ContainsAny(text, "0123456789")
		if cell.isText {
			r.addText(column, cell.rowNumber, text)
			if !mayBeNumber {
				continue
			}
		}
		if len(column.cells) > 0 {
			cell.sum += column.cells[len(column.cells)-1].sum
		}
		column.cells = append(column.cells, cell)
		r.cellCount++
	}
}

// checkCell reports isDeferred if the formula refers to a row that has not been read.
func (r *recalculation) checkCell(w *Worksheet, cell formulaCell) (isDeferred bool, err error) {
	e := evaluator{
		remainingText: cell.formula.text, recalculation: r, worksheet: w, column: r.tables[w].getColumn(cell.columnIndex), rowNumber: cell.rowNumber,
		rowOffset: cell.rowNumber - cell.formula.rowNumber, columnOffset: cell.columnIndex - cell.formula.columnIndex, isTextSaved: cell.savedText != noText,
	}
	e.isOperand = !e.isTextSaved || cell.savedText != emptyText && w == r.worksheet && slices.Contains(r.counted.Indexes, cell.columnIndex)
	retry := e
	result := e.evaluateFormula()
	if e.hasReadEmptyText && cell.contradicts(result, e.text) {
		retry.isEmptyTextAnError = true
		if other := retry.evaluateFormula(); (isFinite(other) || retry.text > unknownText) && !cell.contradicts(other, retry.text) {
			result, e.text = other, retry.text
		}
	}
	if e.isDeferred {
		return e.isOperand || r.cellCount < maxRecalculatedCellCount/4, nil
	}
	isStale := cell.contradicts(result, e.text) && (e.isOperand || !e.hasReadError)
	// A name needs no check of the numbers beside it.
	if isStale && !e.isTextSaved && isFinite(result) && len(r.counted.Indexes) > 0 {
		return false, fmt.Errorf("row %d: the number %v in column %d is not the result of its formula, %v; recalculate the workbook and save it, or type the number",
			cell.rowNumber, cell.savedResult, cell.columnIndex+1, result)
	}
	if _, isSkipped := slices.BinarySearch(r.counted.SkippedRowNumbers, cell.rowNumber); isSkipped && w == r.worksheet {
		return false, nil
	}
	if isStale && e.column.staleError == nil {
		e.column.staleError = fmt.Errorf("the saved value in row %d, column %d of %.40q is not the result of its formula; recalculate the workbook and save it, or type the value",
			cell.rowNumber, cell.columnIndex+1, w.Name)
	}
	if !isFinite(result) && e.text <= unknownText && e.isOperand && e.column.err == nil {
		e.column.err = fmt.Errorf("the quantities depend on a formula that cannot be checked, in row %d, column %d of %.40q; recalculate the workbook, and paste the quantities as values",
			cell.rowNumber, cell.columnIndex+1, w.Name)
	}
	return false, nil
}

func isFinite(number float64) bool { return !math.IsNaN(number) && !math.IsInf(number, 0) }

// contradicts reports whether the saved result differs from an evaluated number or text. Some spreadsheets save a reference to an empty cell as "".
func (c *formulaCell) contradicts(number float64, text textHash) bool {
	switch {
	case !isFinite(number) || text > unknownText && c.savedText != noText:
		return text > unknownText && !text.isSimilar(c.savedText)
	case c.savedText != noText:
		return number != 0 || c.savedText != emptyText
	}
	return math.Abs(number-c.savedResult) > 1e-4+1e-7*math.Abs(number)
}
