package sheet

import (
	"fmt"
	"math"
	"slices"
	"sort"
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
	cells []numberCell
	// textBounds has the first row of each run of text that is no number, and the row after its last.
	textBounds []int
	// sources are the columns that its formulas refer to.
	sources []*numberColumn
	// err reports its first formula that cannot be evaluated.
	err error
}

// findError returns the err of c or of a column that it depends on. It clears sources, which may form cycles.
func (c *numberColumn) findError() error {
	sources := c.sources
	c.sources = nil
	for index := 0; index < len(sources) && c.err == nil; index++ {
		c.err = sources[index].findError()
	}
	return c.err
}

// hasText reports whether the cell at rowNumber has text that is no number.
func (c *numberColumn) hasText(rowNumber int) bool {
	return sort.SearchInts(c.textBounds, rowNumber+1)%2 == 1
}

// CountedCells describes the cells of a worksheet whose formulas must all be evaluated.
type CountedCells struct {
	// Indexes are those of the columns.
	Indexes []int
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
	case firstRowNumber == lastRowNumber && c.hasText(firstRowNumber):
		return math.Inf(1), false
	case start == end:
		return 0, true
	case start == 0:
		return cells[end-1].sum, false
	}
	return cells[end-1].sum - cells[start-1].sum, false
}

// recalculation compares saved results with their formulas.
type recalculation struct {
	tables    map[*Worksheet]*numberTable
	cellCount int
	// counted is a column of worksheet.
	worksheet *Worksheet
	counted   CountedCells
	// err is the first error of a worksheet that a formula refers to.
	err error
}

// CheckFormulas returns an error if a saved result contradicts its formula, in w or a worksheet that it refers to,
// or if counted depends on a formula that cannot be evaluated.
func (w *Worksheet) CheckFormulas(counted CountedCells) error {
	w.workbook.archive.remainingWorkSize += maxPartSize // for the second pass
	r := recalculation{tables: map[*Worksheet]*numberTable{}, worksheet: w, counted: counted}
	err := r.checkWorksheet(w)
	if r.err != nil {
		return r.err
	}
	for _, index := range counted.Indexes {
		if columns := r.tables[w].columns; err == nil && index < len(columns) {
			err = columns[index].findError()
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
	rows, err := w.OpenRows()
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

func (r *recalculation) addNumbers(table *numberTable, row *Row) {
	table.lastRowNumber = row.Number
	for index, text := range row.Cells {
		cell := numberCell{rowNumber: int32(row.Number), isText: !row.properties[index].IsNumber}
		if !cell.isText {
			cell.sum = parseNumber(text)
		} else if text == "" || row.properties[index].IsMerged {
			continue
		}
		for len(table.columns) <= index {
			table.columns = append(table.columns, &numberColumn{})
		}
		column := table.columns[index]
		mayBeNumber := text == "true" || strings.IndexAny(text, " +-.0123456789") == 0 && strings.ContainsAny(text, "0123456789")
		if cell.isText && !mayBeNumber {
			if last := len(column.textBounds) - 1; last > 0 && column.textBounds[last] == row.Number {
				column.textBounds[last]++
			} else {
				column.textBounds = append(column.textBounds, row.Number, row.Number+1)
				r.cellCount++
			}
			continue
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
		remainingText: cell.formula.text, recalculation: r, worksheet: w, column: r.tables[w].columns[cell.columnIndex], rowNumber: cell.rowNumber,
		rowOffset: cell.rowNumber - cell.formula.rowNumber, columnOffset: cell.columnIndex - cell.formula.columnIndex,
	}
	result := e.evaluateFormula()
	if e.isDeferred {
		return true, nil
	}
	if math.Abs(result-cell.savedResult) > 1e-4+1e-7*math.Abs(result) {
		return false, fmt.Errorf("row %d: the number %v in column %d is not the result of its formula, %v; recalculate the workbook and save it, or type the number",
			cell.rowNumber, cell.savedResult, cell.columnIndex+1, result)
	}
	if (math.IsNaN(result) || math.IsInf(result, 0)) && e.column.err == nil {
		if _, isSkipped := slices.BinarySearch(r.counted.SkippedRowNumbers, cell.rowNumber); !isSkipped || w != r.worksheet {
			e.column.err = fmt.Errorf("the quantities depend on a formula that cannot be checked, in row %d, column %d of %.40q; recalculate the workbook, and paste the quantities as values",
				cell.rowNumber, cell.columnIndex+1, w.Name)
		}
	}
	return false, nil
}
