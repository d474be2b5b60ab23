package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

const (
	// maxRecalculatedCellCount keeps the numbers and deferred formulas of a recalculation inside a job's memory.
	maxRecalculatedCellCount = 150_000
	// maxConcurrentCellCount replaces it while the rows of a large workbook are counted, which needs most of that memory.
	maxConcurrentCellCount = 4_000
	largeWorkbookFormulas  = "all formulas of a workbook of this size"
)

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
	// recentTexts has the text of the last two rows, by row number modulo 2, which textRuns may lack.
	recentTexts [2]textRun
	// firstRowNumbers indexes the first indexedRunCount of textRuns for lookups.
	firstRowNumbers map[textHash]int32
	indexedRunCount int
	// keptRunCount is the length of textRuns after discardUnhashedText.
	keptRunCount int
	// sources are the columns that its formulas refer to.
	sources []*numberColumn
	// isVisited ends findProblem on a cycle.
	isVisited bool
	// unverified describes its first formula that cannot be evaluated.
	unverified string
	// staleError reports its first result that its cells contradict.
	staleError error
}

// findProblem returns the first unverified formula and the first stale result of c and of the columns that it depends on.
func (c *numberColumn) findProblem() (unverified string, err error) {
	if c.isVisited {
		return "", nil
	}
	c.isVisited, unverified, err = true, c.unverified, c.staleError
	for _, source := range c.sources {
		sourceUnverified, sourceErr := source.findProblem()
		unverified, err = cmp.Or(unverified, sourceUnverified), cmp.Or(err, sourceErr)
	}
	return unverified, err
}

// CountedCells describes the cells of a worksheet whose formulas must all be evaluated.
type CountedCells struct {
	// Indexes are those of the columns of quantities. NameIndexes are those of other columns, whose formulas may be unknown.
	Indexes, NameIndexes []int
	// Titles are those of all columns.
	Titles []string
	// SkippedRowNumbers lists, in ascending order, the rows that are not counted.
	SkippedRowNumbers *[]int
}

// numberTable has the numbers of a worksheet by column index, up to lastRowNumber.
type numberTable struct {
	columns       []*numberColumn
	lastRowNumber int
	// discardedRowNumber is the last row that was discarded to save memory.
	discardedRowNumber int
	// deferredCells refer to rows that had not been read.
	deferredCells []formulaCell
	// cellCount is this table's part of recalculation.cellCount.
	cellCount int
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

// recalculation compares saved results with their formulas, while the rows are counted. A second pass doubles a
// job's time, and so follows only if a quantity is a formula and a number depends on a discarded row.
type recalculation struct {
	// tables is empty until a counted cell has a formula.
	tables                                    map[*Worksheet]*numberTable
	cellCount, maxCellCount, deferredTextSize int
	remainingTextRunCount                     int
	// isIncomplete means that an operand could not be checked, because of discarded rows.
	isIncomplete bool
	// remainingWorkSize is the XML that it may read besides the rows that it receives.
	remainingWorkSize int
	// counted is a column of worksheet.
	worksheet *Worksheet
	counted   *CountedCells
	// err is the first error in reading a worksheet. numberError applies only if a quantity is a formula.
	err, numberError error
}

// WatchFormulas makes the next OpenDisplayedRows recalculate w. The caller updates counted after each row, and then calls CheckFormulas.
func (w *Worksheet) WatchFormulas(counted *CountedCells) {
	w.recalculation = newRecalculation(w, counted)
	if w.workbook.archive.isLarge {
		w.recalculation.maxCellCount = maxConcurrentCellCount
	}
}

//go:noinline
func newRecalculation(w *Worksheet, counted *CountedCells) *recalculation {
	r := &recalculation{
		tables: map[*Worksheet]*numberTable{}, maxCellCount: maxRecalculatedCellCount, remainingTextRunCount: maxTextRunCount,
		remainingWorkSize: maxWorkSize, worksheet: w, counted: counted,
	}
	if archive := w.workbook.archive; archive.skipsTextFormulas {
		r.remainingTextRunCount = 0
	} else if archive.isLarge {
		r.remainingTextRunCount = maxLargeTextRunCount
	}
	return r
}

// needsSecondPass reports whether the rest of this pass is useless.
func (r *recalculation) needsSecondPass() bool {
	return r.isIncomplete && r.maxCellCount < maxRecalculatedCellCount && len(r.counted.Indexes) > 0
}

// CheckFormulas returns an error if a saved result contradicts its formula, in w or a worksheet that it refers to.
// Otherwise unverified describes a formula that the counted cells depend on and that was not evaluated, or is empty.
func (w *Worksheet) CheckFormulas() (unverified string, err error) {
	r := w.recalculation
	w.recalculation = nil
	if len(r.counted.NameIndexes) > 0 && w.workbook.archive.skipsTextFormulas {
		unverified = largeWorkbookFormulas
	}
	if r.tables[w] == nil {
		return unverified, nil
	}
	r.checkDeferredCells(w)
	if r.needsSecondPass() {
		r = newRecalculation(w, r.counted)
		CollectGarbage()
		r.loadTable(w)
	}
	err = r.err
	if err == nil && len(r.counted.Indexes) > 0 {
		err = r.numberError
	}
	for _, index := range slices.Concat(r.counted.Indexes, r.counted.NameIndexes) {
		if columns := r.tables[w].columns; index < len(columns) {
			columnUnverified, columnErr := columns[index].findProblem()
			unverified, err = cmp.Or(unverified, columnUnverified), cmp.Or(err, columnErr)
		}
	}
	return unverified, err
}

// startRow takes a row of r.worksheet as it is stored.
func (r *recalculation) startRow(row *Row) {
	if table := r.tables[r.worksheet]; table != nil && !r.needsSecondPass() {
		r.addNumbers(table, row)
	}
}

// finishRow takes that row again once it is counted or skipped. At the first counted formula, it reads the rows so far.
func (r *recalculation) finishRow(row *Row) {
	if r.needsSecondPass() {
		return
	}
	if r.tables[r.worksheet] != nil {
		r.checkRow(r.worksheet, row)
	} else if len(r.counted.Indexes) > 0 || len(r.counted.NameIndexes) > 0 && !r.worksheet.workbook.archive.skipsTextFormulas {
		r.readTable(r.worksheet, row.Number)
	}
}

// loadTable returns the numbers of w, and checks w at the first call.
func (r *recalculation) loadTable(w *Worksheet) *numberTable {
	if r.tables[w] == nil {
		r.readTable(w, math.MaxInt32)
		r.checkDeferredCells(w)
	}
	return r.tables[w]
}

// readTable reads and checks w up to lastRowNumber.
func (r *recalculation) readTable(w *Worksheet, lastRowNumber int) {
	table, archive := &numberTable{}, w.workbook.archive
	r.tables[w] = table
	rows, err := w.openReader(nil, true)
	for err == nil && table.lastRowNumber < lastRowNumber && !r.needsSecondPass() {
		var row *Row
		archive.remainingWorkSize, r.remainingWorkSize = r.remainingWorkSize, archive.remainingWorkSize
		row, err = rows.ReadRow()
		archive.remainingWorkSize, r.remainingWorkSize = r.remainingWorkSize, archive.remainingWorkSize
		if err == nil {
			r.addNumbers(table, row)
			r.checkRow(w, row)
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		r.recordError(&r.err, w, err)
	}
}

//go:noinline
func (r *recalculation) recordError(first *error, w *Worksheet, err error) {
	if *first == nil && w != r.worksheet {
		*first = fmt.Errorf("it refers to the worksheet %.40q: %w", w.Name, err)
	} else if *first == nil {
		*first = err
	}
}

func (r *recalculation) checkRow(w *Worksheet, row *Row) {
	table := r.tables[w]
	for _, cell := range row.formulaCells {
		if !r.checkCell(w, cell) {
			continue
		}
		size := 8 + len(cell.formula.text)/16 // in numberCells
		if r.isOperand(w, &cell) {
			r.addCellCount(table, size)
		} else if r.deferredTextSize += size; r.deferredTextSize > r.maxCellCount/4 {
			table.getColumn(cell.columnIndex).unverified = largeWorkbookFormulas
			continue
		}
		cell.formula.text = strings.Clone(cell.formula.text)
		table.deferredCells = append(table.deferredCells, cell)
	}
	if r.cellCount <= r.maxCellCount {
		return
	}
	if r.numberError == nil && r.maxCellCount == maxRecalculatedCellCount {
		r.recordError(&r.numberError, w, fmt.Errorf("row %d: too many numbers and formulas to recalculate; paste the quantities as values", row.Number))
	}
	// Most formulas refer to their own row, or to the text of a catalogue.
	for _, column := range table.columns {
		column.cells = column.cells[:0]
		column.discardUnhashedText()
	}
	for _, cell := range table.deferredCells {
		table.getColumn(cell.columnIndex).unverified = largeWorkbookFormulas
	}
	r.cellCount -= table.cellCount
	r.isIncomplete = r.isIncomplete || len(table.deferredCells) > 0
	table.cellCount, table.deferredCells, table.discardedRowNumber = 0, nil, row.Number
}

func (r *recalculation) addCellCount(table *numberTable, count int) {
	r.cellCount += count
	table.cellCount += count
}

func (r *recalculation) checkDeferredCells(w *Worksheet) {
	table := r.tables[w]
	table.lastRowNumber = math.MaxInt32
	for _, cell := range table.deferredCells {
		r.checkCell(w, cell)
	}
	table.deferredCells = nil
}

// isOperand reports whether cell is a number or a counted quantity, and not other text such as a name.
func (r *recalculation) isOperand(w *Worksheet, cell *formulaCell) bool {
	return cell.savedText == noText || cell.savedText != emptyText && w == r.worksheet && slices.Contains(r.counted.Indexes, cell.columnIndex)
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
			r.addText(table, table.getColumn(cell.columnIndex), int32(row.Number), "")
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
		if cell.isText {
			mayBeNumber := text == "true" || text == "false" || strings.IndexByte(" +-.0123456789", text[0]) >= 0 && strings.ContainsAny(text, "0123456789")
			r.addText(table, column, cell.rowNumber, text)
			if !mayBeNumber {
				continue
			}
		}
		if len(column.cells) > 0 {
			cell.sum += column.cells[len(column.cells)-1].sum
		}
		column.cells = append(column.cells, cell)
		r.addCellCount(table, 1)
	}
}

// checkCell reports isDeferred if the formula refers to a row that has not been read.
func (r *recalculation) checkCell(w *Worksheet, cell formulaCell) (isDeferred bool) {
	e := evaluator{
		remainingText: cell.formula.text, recalculation: r, worksheet: w, column: r.tables[w].getColumn(cell.columnIndex), rowNumber: cell.rowNumber,
		rowOffset: cell.rowNumber - cell.formula.rowNumber, columnOffset: cell.columnIndex - cell.formula.columnIndex, isTextSaved: cell.savedText != noText,
	}
	e.isOperand = r.isOperand(w, &cell)
	retry := e
	result := e.evaluateFormula()
	if e.hasReadEmptyText && cell.contradicts(result, e.text) {
		retry.isEmptyTextAnError = true
		if other := retry.evaluateFormula(); (isFinite(other) || retry.text > unknownText) && !cell.contradicts(other, retry.text) {
			result, e.text = other, retry.text
		}
	}
	if e.isDeferred {
		return true
	}
	_, isSkipped := slices.BinarySearch(*r.counted.SkippedRowNumbers, cell.rowNumber)
	isSkipped = isSkipped && w == r.worksheet
	if e.hasReadDiscardedRow {
		if table := r.tables[w]; e.isOperand && isSkipped { // a total needs a second pass only if a counted row refers to it
			table.discardedRowNumber = max(table.discardedRowNumber, cell.rowNumber)
		} else if e.isOperand {
			r.isIncomplete = true
		}
		if !isSkipped {
			e.column.unverified = largeWorkbookFormulas
		}
		return false
	}
	isStale := cell.contradicts(result, e.text) && (e.isOperand || !e.hasReadError)
	// A name needs no check of the numbers beside it.
	if isStale && !e.isTextSaved && isFinite(result) && r.numberError == nil {
		r.recordError(&r.numberError, w, fmt.Errorf("row %d: the number %v in column %d is not the result of its formula, %v; recalculate the workbook and save it, or type the number",
			cell.rowNumber, cell.savedResult, cell.columnIndex+1, result))
	}
	if isSkipped {
		return false
	}
	if isStale && e.column.staleError == nil {
		e.column.staleError = fmt.Errorf("the saved value in row %d, column %d of %.40q is not the result of its formula; recalculate the workbook and save it, or type the value",
			cell.rowNumber, cell.columnIndex+1, w.Name)
	}
	isUnknown := !isFinite(result) && e.text <= unknownText || e.hasReadError && !e.isOperand
	if isUnknown && e.column.unverified == "" {
		e.column.unverified = fmt.Sprintf("the formula in row %d, column %d of %.40q", cell.rowNumber, cell.columnIndex+1, w.Name)
	}
	return false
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
