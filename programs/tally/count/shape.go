package count

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// shapeChecker finds the CSV rows that a missing quote has split wrongly.
type shapeChecker struct {
	// firstWidth and minWidth are cell counts of the data rows under the current header.
	firstWidth, minWidth int
	// splitNumber is the widest row with digits on both sides of the comma after its quantity.
	splitNumber      cellReference
	splitNumberWidth int
}

func (s *shapeChecker) checkWidth(h *header, row *sheet.Row) error {
	if row.Delimiter == "" {
		return nil
	}
	width, headerWidth := len(row.Cells), h.titleCount
	if s.firstWidth == 0 {
		s.firstWidth, s.minWidth = width, width
	}
	if width > headerWidth && (width != s.firstWidth || !sheet.AreBlank(row.Cells[headerWidth:])) {
		return fmt.Errorf("it has %d cells and the header has %d; quote any cell that contains %q", width, headerWidth, row.Delimiter)
	}
	s.minWidth = min(s.minWidth, width)
	next := h.indexes[quantityRole] + 1
	if row.Delimiter == "," && next < width && width > s.splitNumberWidth && startsWithNumber(row.Cells[next]) && supply.AreDigits(strings.Replace(row.Cells[next], ".", "", 1)) {
		s.splitNumber, s.splitNumberWidth = cellReference{row.Cells[next-1] + "," + row.Cells[next], row.Number}, width
	}
	if s.splitNumberWidth > min(s.minWidth, headerWidth) {
		return fmt.Errorf("rows differ in cell count, so %q in row %d may be one number; quote it if it is, and otherwise give every row %d cells",
			s.splitNumber.text, s.splitNumber.rowNumber, headerWidth)
	}
	return nil
}

// checkQuotes finds a quote that was not closed, and so took in the rows after it.
func checkQuotes(h *header, row *sheet.Row) error {
	if row.Delimiter == "" || row.IsClean {
		return nil
	}
	for index, cell := range row.Cells {
		if strings.IndexByte(cell, '\n') < 0 {
			continue
		}
		firstLine, laterLines, _ := strings.Cut(cell, "\n")
		// The first line continues the row at this cell, and each later line would be a row.
		hasRow := index < h.indexes[quantityRole] && hasQuantityAt(firstLine, row.Delimiter, h.indexes[quantityRole]-index)
		for line := range strings.SplitSeq(laterLines, "\n") {
			hasQuotedCell := strings.HasPrefix(line, `"`) || strings.Contains(line, row.Delimiter+`"`)
			hasRow = hasRow || hasQuotedCell || hasQuantityAt(line, row.Delimiter, h.indexes[quantityRole])
		}
		if hasRow {
			return fmt.Errorf("the cell %.40q seems to contain later rows; close its quote", cell)
		}
	}
	return nil
}

func hasQuantityAt(line, delimiter string, index int) bool {
	cells := strings.SplitN(line, delimiter, index+2)
	return index >= 0 && len(cells) > max(1, index) && startsWithNumber(cells[index])
}
