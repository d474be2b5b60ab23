package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"strings"
)

const (
	maxRangeCount = 20_000
	// No digit is legible below these sizes, in points and in characters.
	minVisibleHeight, minVisibleWidth = 4, 1
)

// cellRange is a merged cell, or else cells that share an anomaly.
type cellRange struct {
	firstColumnIndex, lastColumnIndex, firstRowNumber, lastRowNumber int32
	anomaly                                                          Anomaly
}

// rangesByRow uses the sort that archive/zip links already. A generic one would reduce the largest input.
type rangesByRow []cellRange

func (r rangesByRow) Len() int           { return len(r) }
func (r rangesByRow) Less(i, j int) bool { return r[i].firstRowNumber < r[j].firstRowNumber }
func (r rangesByRow) Swap(i, j int)      { r[i], r[j] = r[j], r[i] }

// activeRange is a range that spans the current row. For a merged cell, it has the content.
type activeRange struct {
	cellRange
	text       string
	properties CellProperties
}

// layout is what a worksheet stores before and after its rows.
type layout struct {
	// ranges is sorted by first row.
	ranges      []cellRange
	hasDrawings bool
}

// readLayout skips the rows without parsing them. It reads the part to its end, which verifies the checksum.
func (w *Worksheet) readLayout() (result layout, err error) {
	err = w.workbook.archive.visitPart(w.partName, func(scanner *xmlScanner, element tag) error {
		switch element.name {
		case "sheetData":
			if !element.isEmpty {
				return scanner.skipThrough("sheetData")
			}
		case "col":
			if isTrue(element.getAttribute("hidden")) || element.hasValueBelow("width", minVisibleWidth) {
				return result.addRange(cellRange{int32(element.getIndex("min") - 1), int32(element.getIndex("max") - 1), 1, math.MaxInt32, HiddenColumn})
			}
		case "mergeCell":
			return result.addRange(parseRange(element.getAttribute("ref"), 0))
		case "conditionalFormatting":
			return result.readConditionalFormat(scanner, element, &w.workbook.styles)
		case "sheetCalcPr":
			w.workbook.isCalculated = w.workbook.isCalculated && !isTrue(element.getAttribute("fullCalcOnLoad"))
		case "drawing", "legacyDrawing":
			result.hasDrawings = true
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		err = errInvalidXML
	}
	sort.Sort(rangesByRow(result.ranges))
	return result, err
}

// readConditionalFormat does not evaluate the rules. In the syntax of Excel 2010, dxf and sqref are descendants.
func (l *layout) readConditionalFormat(scanner *xmlScanner, parent tag, styles *styleSheet) error {
	references, changesMeaning := parent.getAttribute("sqref"), false
	err := scanner.visitDescendants(parent, func(element tag) (err error) {
		var format appearance
		switch {
		case element.name == "cfRule" && element.getAttribute("dxfId") != "":
			format = getEntry(styles.conditionalFormats, element.getIndex("dxfId"))
		case element.name == "dxf":
			format, err = readAppearance(scanner, element)
		case element.name == "sqref":
			references, err = scanner.readText(element)
		}
		changesMeaning = changesMeaning || format.changesMeaning() || isFalse(element.getAttribute("showValue"))
		return err
	})
	for reference := range strings.FieldsSeq(references) {
		if err == nil && changesMeaning {
			err = l.addRange(parseRange(reference, ConditionallyFormatted))
		}
	}
	return err
}

func (l *layout) addRange(cells cellRange) error {
	if len(l.ranges) == maxRangeCount {
		return fmt.Errorf("it has more than %d merged cells, hidden columns and conditional formats", maxRangeCount)
	}
	if cells.firstColumnIndex >= 0 {
		l.ranges = append(l.ranges, cells)
	}
	return nil
}

// parseRange parses C7, A1:C7, A:C or 1:7.
func parseRange(reference string, anomaly Anomaly) cellRange {
	first, last, _ := strings.Cut(strings.ReplaceAll(reference, "$", ""), ":")
	firstIndex, firstNumber := parseReference(first)
	lastIndex, lastNumber := parseReference(cmp.Or(last, first))
	if firstIndex < 0 && firstNumber > 0 {
		firstIndex, lastIndex = 0, maxColumnCount
	}
	return cellRange{int32(firstIndex), int32(lastIndex), int32(firstNumber), int32(cmp.Or(lastNumber, math.MaxInt32)), anomaly}
}

// applyRanges marks anomalies, repeats each merged cell in the later rows of its
// first column, and clears the other cells that it covers.
func (r *worksheetReader) applyRanges() {
	for len(r.laterRanges) > 0 && int(r.laterRanges[0].firstRowNumber) <= r.row.Number {
		active := activeRange{cellRange: r.laterRanges[0]}
		if index := int(active.firstColumnIndex); active.anomaly == 0 && int(active.firstRowNumber) == r.row.Number {
			active.text, active.properties = strings.Clone(r.row.GetText(index)), r.row.GetProperties(index)
		}
		active.properties.IsMerged = true
		r.activeRanges, r.laterRanges = append(r.activeRanges, active), r.laterRanges[1:]
	}
	r.activeRanges = slices.DeleteFunc(r.activeRanges, func(active activeRange) bool { return int(active.lastRowNumber) < r.row.Number })
	for _, active := range r.activeRanges {
		firstIndex := int(active.firstColumnIndex)
		if active.anomaly == 0 && int(active.firstRowNumber) < r.row.Number {
			r.setCell(firstIndex, active.text, active.properties)
		}
		for index := firstIndex; index <= min(int(active.lastColumnIndex), len(r.row.Cells)-1); index++ {
			r.row.properties[index].Anomalies |= active.anomaly
			if active.anomaly == 0 && index > firstIndex {
				r.row.Cells[index], r.row.properties[index] = "", CellProperties{}
			}
			r.workbook.archive.remainingWorkSize--
		}
	}
}

// visitAnnotations calls visit with the location and text of each comment and text box.
func (w *Worksheet) visitAnnotations(visit func(location, text string) error) error {
	relationships, err := readRelationships(w.workbook.archive, w.partName)
	for _, part := range relationships {
		if err != nil {
			break
		}
		err = w.workbook.archive.visitPart(part.partName, func(scanner *xmlScanner, element tag) error {
			location := "A text box"
			if element.name == "comment" {
				location = fmt.Sprintf("Cell %.10q", element.getAttribute("ref"))
			} else if element.name != "txBody" {
				return nil
			}
			text, _, err := readRichText(scanner, element)
			if err != nil {
				return err
			}
			return visit(location, text)
		})
	}
	return err
}
