// Package supply defines the arguments and the output of the tally program: its questions, how
// names compare, how quantities add and how totals are written. The tally guest compiles it in,
// so a change here needs `go run -C internal/programs generate.go tally`.
package supply

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

var header = []string{"site", "item", "quantity", "unit"}

// Total is one row of tally's output.
type Total struct {
	Name
	Quantity Quantity
}

// OutputHeader is the first line of tally's output.
const OutputHeader = "site,item,quantity,unit\n"

// FormatField returns a name without line breaks as a field of tally's output.
func FormatField(name string) string {
	name = EscapeFormula(name)
	if strings.ContainsAny(name, `,"`) {
		return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
	}
	return name
}

// WriteTotals writes a header and the totals, in the given order, as CSV.
func WriteTotals(output io.Writer, totals []Total) error {
	writer := csv.NewWriter(output)
	_ = writer.Write(header) // writer.Error reports failures
	for _, total := range totals {
		_ = writer.Write([]string{EscapeFormula(total.Site), EscapeFormula(total.Item), total.Quantity.String(), EscapeFormula(total.Unit)})
	}
	writer.Flush()
	return writer.Error()
}

// ParseTotals parses the output of any version of tally, and nothing else.
func ParseTotals(output []byte) ([]Total, error) {
	records, err := csv.NewReader(bytes.NewReader(output)).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(records) == 0 || !slices.Equal(records[0], header) {
		return nil, errors.New("the first row is not " + strings.Join(header, ","))
	}
	totals := make([]Total, len(records)-1)
	for index, record := range records[1:] {
		magnitude, isNegative := strings.CutPrefix(record[2], "-")
		integer, fraction, _ := strings.Cut(magnitude, ".")
		quantity, isValid := ParseDigits(integer, fraction)
		if !isValid {
			return nil, fmt.Errorf("row %d: the quantity %q is not a number", index+2, record[2])
		}
		if isNegative {
			quantity = -quantity
		}
		totals[index] = Total{Name{record[0], record[1], record[3]}, quantity}
	}
	return totals, nil
}
