package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// maxColumnCount is the limit of the xlsx format.
const maxColumnCount = 16_384

// Worksheet is one sheet of a Workbook.
type Worksheet struct {
	Name     string
	IsHidden bool

	workbook *Workbook
	partName string
}

type worksheetReader struct {
	workbook *Workbook
	scanner  *xmlScanner
	row      Row
	// currentRanges span the current row, and laterRanges start after it.
	currentRanges, laterRanges []mergedRange
	// sharedSums has the IDs of the shared formulas that sum their own column.
	sharedSums map[string]bool
}

// OpenRows returns a Reader that gives the text of a merged cell in its first row only.
func (w *Worksheet) OpenRows() (Reader, error) { return w.openReader(nil) }

// OpenFilledRows returns a Reader that gives the text of a merged cell in each of its rows.
func (w *Worksheet) OpenFilledRows() (Reader, error) {
	ranges, err := w.readMergedRanges()
	if err != nil {
		return nil, err
	}
	return w.openReader(ranges)
}

func (w *Worksheet) openReader(ranges []mergedRange) (Reader, error) {
	scanner, err := w.workbook.archive.openPart(w.partName)
	if err != nil {
		return nil, err
	}
	return &worksheetReader{workbook: w.workbook, scanner: scanner, laterRanges: ranges, sharedSums: map[string]bool{}}, nil
}

func (r *worksheetReader) ReadRow() (*Row, error) {
	for {
		element, _, err := r.scanner.readTag()
		switch {
		case errors.Is(err, io.EOF):
			return nil, errInvalidXML
		case err != nil:
			return nil, err
		case element.name == "sheetData" && (element.isEnd || element.isEmpty):
			return nil, io.EOF
		case element.name != "row" || element.isEnd:
			continue
		}
		err = r.readCells(element)
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", r.row.Number, err)
		}
		isBlank := AreBlank(r.row.Cells)
		if !isBlank {
			r.fillMergedCells()
		}
		// A few bytes can refer to a distant column or a long shared string.
		size := 2 * (len(r.currentRanges) + len(r.row.Cells))
		for _, cell := range r.row.Cells {
			size += len(cell) / 16
		}
		err = r.workbook.archive.chargeXMLSize(size)
		if err != nil || !isBlank {
			return &r.row, err
		}
	}
}

func (r *worksheetReader) readCells(row tag) error {
	number, err := strconv.Atoi(row.getAttribute("r"))
	if err != nil {
		number = r.row.Number + 1
	}
	if number <= r.row.Number {
		return fmt.Errorf("the workbook is damaged: row %d follows", number)
	}
	r.row = Row{Number: number, IsHidden: isTrue(row.getAttribute("hidden")) || row.getAttribute("ht") == "0", Cells: r.row.Cells[:0], properties: r.row.properties[:0]}
	columnIndex := -1
	return r.scanner.visitDescendants(row, func(element tag) error {
		if element.name != "c" {
			return nil
		}
		previousIndex := columnIndex
		columnIndex++
		if reference := element.getAttribute("r"); reference != "" {
			columnIndex, _ = parseReference(reference)
		}
		if columnIndex <= previousIndex || columnIndex >= maxColumnCount {
			return errors.New("the workbook is damaged: its cells are out of order")
		}
		return r.readCell(element, columnIndex)
	})
}

func (r *worksheetReader) readCell(cell tag, columnIndex int) error {
	var properties CellProperties
	var text string
	hasFormula := false
	err := r.scanner.visitDescendants(cell, func(element tag) (err error) {
		switch element.name {
		case "v":
			text, err = r.scanner.readText(element)
		case "is":
			text, err = readRichText(r.scanner, element)
		case "f":
			hasFormula = true
			properties.IsColumnSum, err = r.readFormula(element, columnIndex)
		}
		return err
	})
	if err != nil {
		return err
	}
	if styleIndex, _ := strconv.Atoi(cmp.Or(cell.getAttribute("s"), "0")); styleIndex >= 0 && styleIndex < len(r.workbook.styles) {
		properties.Style = r.workbook.styles[styleIndex]
	}
	switch kind := cell.getAttribute("t"); {
	case hasFormula && (text == "" && kind != "str" || text == "0" && r.workbook.hasPlaceholderResults):
		text, properties.IsUncalculated = "=", true
	case text == "":
		return nil
	case kind == "s":
		text, err = r.workbook.getSharedString(text)
	case kind == "str":
		text = decodeEscapes(text)
	case kind == "b":
		text = strconv.FormatBool(isTrue(text))
	case kind == "" || kind == "n":
		properties.IsNumber = true
	}
	r.setCell(columnIndex, text, properties)
	return err
}

func (r *worksheetReader) setCell(columnIndex int, text string, properties CellProperties) {
	for len(r.row.Cells) <= columnIndex {
		r.row.Cells, r.row.properties = append(r.row.Cells, ""), append(r.row.properties, CellProperties{})
	}
	r.row.Cells[columnIndex], r.row.properties[columnIndex] = text, properties
}

// readFormula reports whether a formula sums its own column. Of the cells that
// share a formula, only the first has its text.
func (r *worksheetReader) readFormula(element tag, columnIndex int) (isColumnSum bool, err error) {
	formula, err := r.scanner.readText(element)
	sharedID := element.getAttribute("si")
	if formula == "" {
		return r.sharedSums[sharedID], err
	}
	isColumnSum = sumsColumn(formula, columnIndex)
	if isColumnSum && sharedID != "" {
		r.sharedSums[strings.Clone(sharedID)] = true
	}
	return isColumnSum, err
}

// sumsColumn reports whether formula is like SUM(C2:C9) or C2+C3 for the column C.
func sumsColumn(formula string, columnIndex int) bool {
	referenceCount := 0
	for operand := range strings.FieldsFuncSeq(strings.ReplaceAll(formula, "$", ""), func(r rune) bool { return strings.ContainsRune("(),+ ", r) }) {
		first, last, isRange := strings.Cut(operand, ":")
		firstIndex, firstRowNumber := parseReference(first)
		lastIndex, _ := parseReference(last)
		if isRange && firstIndex == columnIndex && lastIndex == columnIndex {
			referenceCount += 2
		} else if !isRange && firstIndex == columnIndex && firstRowNumber > 0 {
			referenceCount++
		}
	}
	return referenceCount >= 2
}

// parseReference parses a reference such as C7. It returns -1 or 0 for a missing or invalid column or row.
func parseReference(reference string) (columnIndex, rowNumber int) {
	letterCount := 0
	for ; letterCount < min(3, len(reference)) && reference[letterCount] >= 'A' && reference[letterCount] <= 'Z'; letterCount++ {
		columnIndex = columnIndex*26 + int(reference[letterCount]-'A') + 1
	}
	if letterCount < len(reference) {
		var err error
		rowNumber, err = strconv.Atoi(reference[letterCount:])
		if err != nil {
			return -1, 0
		}
	}
	return columnIndex - 1, rowNumber
}
