// Package sheet reads the rows of CSV files and xlsx workbooks in bounded memory.
package sheet

import (
	"errors"
	"io"
	"runtime"
	"slices"
	"strings"
	"unicode"
)

// maxRecordSize limits a CSV record and an XML token, which are held in memory whole.
const maxRecordSize = 256 << 10

// Reader reads the rows of one sheet that are not blank.
type Reader interface {
	// ReadRow returns the next row, valid until the next call, or io.EOF.
	ReadRow() (*Row, error)
}

// VisitRows calls visit for each remaining row, until it returns an error.
func VisitRows(rows Reader, visit func(*Row) error) error {
	for {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(row)
		}
		if err != nil {
			return err
		}
	}
}

// Row is one record of a CSV file or one row of a worksheet.
type Row struct {
	// Number is the worksheet's row number, or the line on which the record starts.
	Number int
	Cells  []string
	// Delimiter is empty in a worksheet.
	Delimiter string
	IsHidden  bool
	// IsClean, if set, means that CleanText changes no cell.
	IsClean bool

	properties   []CellProperties // nil in a CSV file
	formulaCells []formulaCell
}

// CellProperties is what a worksheet stores about a cell besides its text.
type CellProperties struct {
	Style
	// IsNumber means that the text is a number in the syntax of strconv.ParseFloat.
	IsNumber bool
	// IsMerged means that the text is that of a merged cell that starts in an earlier row.
	IsMerged   bool
	HasFormula bool
	// IsColumnSum means that the cell is a formula that sums a range of its own column.
	IsColumnSum bool
}

// GetText returns the cleaned text of a cell, or "" if the row has no such index.
func (r *Row) GetText(index int) string {
	if index < 0 || index >= len(r.Cells) {
		return ""
	} else if r.IsClean {
		return r.Cells[index]
	}
	return CleanText(r.Cells[index])
}

// GetProperties returns the properties of a cell, or zero if it has none.
func (r *Row) GetProperties(index int) CellProperties {
	if index < 0 || index >= len(r.properties) {
		return CellProperties{}
	}
	return r.properties[index]
}

// ReplaceText returns a copy of the row in which a cell is plain text.
func (r *Row) ReplaceText(index int, text string) *Row {
	replaced := *r
	replaced.IsClean = false
	replaced.Cells, replaced.properties = make([]string, max(len(r.Cells), index+1)), make([]CellProperties, len(r.properties))
	copy(replaced.Cells, r.Cells)
	copy(replaced.properties, r.properties)
	if replaced.Cells[index] = text; index < len(r.properties) {
		replaced.properties[index] = CellProperties{}
	}
	return &replaced
}

// yieldToCollector lets a garbage collection finish. WebAssembly has no
// preemption, so without it the heap grows far past its goal.
func yieldToCollector() {
	if IsGuest {
		runtime.Gosched()
	}
}

// IsGuest is false in a node, whose heap is not a job's.
const IsGuest = runtime.GOARCH == "wasm"

// CollectGarbage makes a job's unused memory available again.
func CollectGarbage() {
	if IsGuest {
		runtime.GC()
	}
}

// AreBlank reports whether no cell has visible text.
//
//go:noinline
func AreBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return CleanText(cell) != "" })
}

// CleanText trims text and replaces each run of whitespace or invisible characters with one space.
func CleanText(text string) string {
	if isClean(text) {
		return text
	}
	return strings.Join(strings.FieldsFunc(text, isInvisible), " ")
}

func isInvisible(character rune) bool {
	return unicode.IsSpace(character) || unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character) || character == '\ufeff' || character == '\u200b'
}

// isClean reports whether text is visible words with one space between them.
func isClean(text string) bool {
	previous := ' '
	for _, current := range text {
		// These ranges, which hold most alphabets, need no table.
		isVisible := current > ' ' && current <= '~' || current > 0xa0 && current < 0x1680 && current != 0x61c
		if !isVisible && (current == ' ' && previous == ' ' || current != ' ' && isInvisible(current)) {
			return false
		}
		previous = current
	}
	return previous != ' ' || text == ""
}
