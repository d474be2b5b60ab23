package sheet

import (
	"errors"
	"fmt"
	"io"
	"strconv"
)

// maxColumnCount is the limit of the xlsx format.
const maxColumnCount = 16_384

// Worksheet is one sheet of a Workbook.
type Worksheet struct {
	Name     string
	IsHidden bool
	// HasDrawings means that it has comments, text boxes, shapes, charts or pictures.
	HasDrawings bool

	workbook *Workbook
	partName string
	// recalculation is set by WatchFormulas.
	recalculation *recalculation
}

type worksheetReader struct {
	workbook *Workbook
	scanner  *xmlScanner
	row      Row
	// activeRanges span the current row, and laterRanges start after it.
	activeRanges []activeRange
	laterRanges  []cellRange
	// sharedFormulas has, by ID, the shared formulas that are not the zero value.
	sharedFormulas map[string]formula
	// keepsFormulaRows includes the blank rows whose formulas give empty text.
	keepsFormulaRows bool
	// recalculation, unless nil, receives each row.
	recalculation *recalculation
}

// OpenRows returns a Reader that disregards merged cells, hidden columns and conditional formats.
func (w *Worksheet) OpenRows() (Reader, error) { return w.openReader(nil, false) }

// OpenDisplayedRows returns a Reader that gives the text of a merged cell in each of its rows, and all
// anomalies. It first calls visitAnnotation for each comment and text box, and sets w.HasDrawings.
func (w *Worksheet) OpenDisplayedRows(visitAnnotation func(location, text string) error) (Reader, error) {
	layout, err := w.readLayout()
	if err == nil && layout.hasDrawings {
		w.HasDrawings = true
		err = w.visitAnnotations(visitAnnotation)
	}
	if err != nil {
		return nil, err
	}
	rows, err := w.openReader(layout.ranges, false)
	if err == nil {
		rows.recalculation = w.recalculation
	}
	return rows, err
}

func (w *Worksheet) openReader(ranges []cellRange, keepsFormulaRows bool) (*worksheetReader, error) {
	scanner, err := w.workbook.archive.openPart(w.partName)
	if err != nil {
		return nil, err
	}
	return &worksheetReader{workbook: w.workbook, scanner: scanner, laterRanges: ranges, sharedFormulas: map[string]formula{}, keepsFormulaRows: keepsFormulaRows}, nil
}

func (r *worksheetReader) ReadRow() (*Row, error) {
	if r.recalculation != nil {
		r.recalculation.finishRow(&r.row)
	}
	for {
		element, _, err := r.scanner.readTag()
		switch {
		case err != nil && errors.Is(err, io.EOF):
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
		if r.recalculation != nil {
			r.recalculation.startRow(&r.row)
		}
		if !isBlank && len(r.activeRanges)+len(r.laterRanges) > 0 {
			r.applyRanges()
			isBlank = AreBlank(r.row.Cells)
		}
		// A few bytes can refer to a distant column or a long shared string.
		size := 2 * (len(r.activeRanges) + len(r.row.Cells))
		for _, cell := range r.row.Cells {
			size += len(cell) / 16
		}
		err = r.workbook.archive.chargeXMLSize(size)
		if err != nil || !isBlank || r.keepsFormulaRows && len(r.row.formulaCells) > 0 {
			return &r.row, err
		}
		if r.recalculation != nil {
			r.recalculation.finishRow(&r.row)
		}
	}
}

func (r *worksheetReader) readCells(row tag) error {
	number := r.row.Number + 1
	if text := row.getAttribute("r"); text != "" {
		if written, err := strconv.Atoi(text); err == nil {
			number = written
		}
	}
	if number <= r.row.Number {
		return fmt.Errorf("the workbook is damaged: row %d follows", number)
	}
	r.row = Row{
		Number: number, IsHidden: isTrue(row.getAttribute("hidden")) || row.hasValueBelow("ht", minVisibleHeight),
		Cells: r.row.Cells[:0], properties: r.row.properties[:0], formulaCells: r.row.formulaCells[:0],
	}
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
	var text string
	var anomalies Anomaly
	var cellFormula formula
	hasFormula, hasValue := false, false
	err := r.scanner.visitDescendants(cell, func(element tag) (err error) {
		switch element.name {
		case "v":
			hasValue = true
			text, err = r.scanner.readText(element)
		case "is":
			text, anomalies, err = readRichText(r.scanner, element)
		case "f":
			hasFormula = true
			cellFormula, err = r.readFormula(element, columnIndex)
		}
		return err
	})
	if err != nil {
		return err
	}
	if hasFormula && !r.workbook.isCalculated {
		anomalies |= Stale
	} else if cellFormula.isVolatile {
		anomalies |= Volatile
	}
	properties := CellProperties{Style: getEntry(r.workbook.styles.cellStyles, cell.getIndex("s")), HasFormula: hasFormula, IsColumnSum: cellFormula.isColumnSum}
	kind := cell.getAttribute("t")
	if hasFormula && kind == "str" && hasValue && !r.workbook.archive.skipsTextFormulas {
		r.row.formulaCells = append(r.row.formulaCells, formulaCell{columnIndex, r.row.Number, 0, hashText(decodeEscapes(text)), cellFormula})
	}
	switch {
	case hasFormula && text == "" && (kind != "str" || !hasValue || !r.workbook.isCalculated):
		text, anomalies = "=", Uncalculated
	case text == "":
		return nil
	case kind == "s":
		properties.Anomalies |= anomalies
		text, anomalies, err = r.workbook.getSharedString(text)
	case kind == "str":
		text = decodeEscapes(text)
	case kind == "b":
		text = strconv.FormatBool(isTrue(text))
	case kind == "d":
		anomalies |= ReformattedText
	case kind == "" || kind == "n":
		properties.IsNumber = true
	}
	if hasFormula && properties.IsNumber {
		r.row.formulaCells = append(r.row.formulaCells, formulaCell{columnIndex, r.row.Number, parseNumber(text), noText, cellFormula})
	}
	if !properties.IsNumber && properties.Format != nil && properties.Format.changesText {
		anomalies |= ReformattedText
	}
	properties.Anomalies |= anomalies
	r.setCell(columnIndex, text, properties)
	return err
}

func (r *worksheetReader) setCell(columnIndex int, text string, properties CellProperties) {
	for len(r.row.Cells) <= columnIndex {
		r.row.Cells, r.row.properties = append(r.row.Cells, ""), append(r.row.properties, CellProperties{})
	}
	r.row.Cells[columnIndex], r.row.properties[columnIndex] = text, properties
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
