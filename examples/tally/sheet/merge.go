package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const maxMergedRangeCount = 20_000

// mergedRange is the first column of a merged cell that spans several rows.
type mergedRange struct {
	columnIndex, firstRowNumber, lastRowNumber int
	text                                       string
}

// readMergedRanges returns the ranges by first row. They follow the rows in the
// part, so it skips there without parsing.
func (w *Worksheet) readMergedRanges() (ranges []mergedRange, err error) {
	scanner, err := w.workbook.archive.openPart(w.partName)
	if err != nil {
		return nil, err
	}
	// Either way the part is read to its end, which verifies its checksum.
	err = scanner.skipThrough("mergeCells")
	if errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = scanner.visitDescendants(tag{}, func(element tag) error {
		if element.name != "mergeCell" {
			return nil
		}
		first, last, _ := strings.Cut(element.getAttribute("ref"), ":")
		columnIndex, firstRowNumber := parseReference(first)
		_, lastRowNumber := parseReference(last)
		if columnIndex >= 0 && lastRowNumber > firstRowNumber {
			ranges = append(ranges, mergedRange{columnIndex: columnIndex, firstRowNumber: firstRowNumber, lastRowNumber: lastRowNumber})
		}
		if len(ranges) > maxMergedRangeCount {
			return fmt.Errorf("it has more than %d merged cells", maxMergedRangeCount)
		}
		return nil
	})
	slices.SortFunc(ranges, func(a, b mergedRange) int { return cmp.Compare(a.firstRowNumber, b.firstRowNumber) })
	return ranges, err
}

// fillMergedCells repeats the text of each merged cell in the later rows that it spans.
func (r *worksheetReader) fillMergedCells() {
	for len(r.laterRanges) > 0 && r.laterRanges[0].firstRowNumber <= r.row.Number {
		merged := r.laterRanges[0]
		if merged.firstRowNumber == r.row.Number {
			merged.text = strings.Clone(r.row.GetText(merged.columnIndex))
		}
		r.currentRanges, r.laterRanges = append(r.currentRanges, merged), r.laterRanges[1:]
	}
	r.currentRanges = slices.DeleteFunc(r.currentRanges, func(merged mergedRange) bool { return merged.lastRowNumber < r.row.Number })
	for _, merged := range r.currentRanges {
		if merged.firstRowNumber < r.row.Number {
			r.setCell(merged.columnIndex, merged.text, CellProperties{IsMerged: true})
		}
	}
}
