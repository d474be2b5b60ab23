package cli

import (
	"encoding/csv"
	"io"
	"regexp"

	"cepheid.example/ceres/internal/crew/supply"
)

var plainNumber = regexp.MustCompile(`^[-+]?[0-9]+([.,][0-9]+)?$`)

// csvWriter writes cells that stay text in a spreadsheet and on a terminal.
type csvWriter struct {
	rows       *csv.Writer
	isTerminal bool
}

func newCSVWriter(output io.Writer, console *Console) *csvWriter {
	return &csvWriter{rows: csv.NewWriter(output), isTerminal: isTerminal(console.Stdout)}
}

func (w *csvWriter) writeRow(cells []string) error {
	for index, cell := range cells {
		cells[index] = neutralizeFormula(cell)
		if w.isTerminal {
			cells[index] = escapeText(cells[index])
		}
	}
	return w.rows.Write(cells)
}

func (w *csvWriter) writeTable(rows [][]string) error {
	for _, row := range rows {
		_ = w.writeRow(row) // flushRows returns the first error
	}
	return w.flushRows()
}

func (w *csvWriter) flushRows() error {
	w.rows.Flush()
	return w.rows.Error()
}

// neutralizeFormula puts an apostrophe before text that a spreadsheet would evaluate, and leaves a signed number as it is.
func neutralizeFormula(cell string) string {
	escaped := supply.EscapeFormula(cell)
	if len(escaped) != len(cell) && plainNumber.MatchString(cell) {
		return cell
	}
	return escaped
}
