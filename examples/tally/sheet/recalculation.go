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

// numberTable has the numbers of a worksheet by column index, up to lastRowNumber.
type numberTable struct {
	columns       [][]numberCell
	lastRowNumber int
}

// sumCells returns the sum of a column from firstRowNumber to lastRowNumber. Text is 0 in a range, and NaN by itself.
func (t *numberTable) sumCells(columnIndex, firstRowNumber, lastRowNumber int) (sum float64) {
	cells := t.columns[columnIndex]
	compareRow := func(cell numberCell, rowNumber int) int { return int(cell.rowNumber) - rowNumber }
	start, isFound := slices.BinarySearchFunc(cells, firstRowNumber, compareRow)
	end, _ := slices.BinarySearchFunc(cells, lastRowNumber+1, compareRow)
	switch {
	case isFound && firstRowNumber == lastRowNumber && cells[start].isText:
		return math.NaN()
	case start == end:
		return 0
	case start == 0:
		return cells[end-1].sum
	}
	return cells[end-1].sum - cells[start-1].sum
}

// recalculation compares saved results with their formulas.
type recalculation struct {
	tables    map[*Worksheet]*numberTable
	cellCount int
	// err is the first error of a worksheet that a formula refers to.
	err error
}

// CheckFormulas returns an error if a saved result contradicts its formula, in w or a worksheet that it refers to.
func (w *Worksheet) CheckFormulas() error {
	w.workbook.archive.remainingWorkSize += maxPartSize // for the second pass
	r := recalculation{tables: map[*Worksheet]*numberTable{}}
	err := r.checkWorksheet(w)
	if r.err != nil {
		return r.err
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
				r.cellCount += 16 // its largest size, in numberCells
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
		} else if text != "true" && strings.IndexAny(text, " +-.0123456789") != 0 { // no spreadsheet converts it to a number
			continue
		}
		for len(table.columns) <= index {
			table.columns = append(table.columns, nil)
		}
		if column := table.columns[index]; len(column) > 0 {
			cell.sum += column[len(column)-1].sum
		}
		table.columns[index] = append(table.columns[index], cell)
		r.cellCount++
	}
}

// checkCell reports isDeferred if the formula refers to a row that has not been read.
func (r *recalculation) checkCell(w *Worksheet, cell formulaCell) (isDeferred bool, err error) {
	e := evaluator{
		remainingText: cell.formula.text, recalculation: r, worksheet: w,
		rowOffset: cell.rowNumber - cell.formula.rowNumber, columnOffset: cell.columnIndex - cell.formula.columnIndex,
	}
	if result := e.evaluateFormula(); math.Abs(result-cell.savedResult) > 1e-4+1e-7*math.Abs(result) {
		return false, fmt.Errorf("row %d: the number %v in column %d is not the result of its formula, %v; recalculate the workbook and save it, or type the number",
			cell.rowNumber, cell.savedResult, cell.columnIndex+1, result)
	}
	return e.isDeferred, nil
}
