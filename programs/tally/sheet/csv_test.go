package sheet

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestCSVReaderAgreesWithTheStandardLibrary(t *testing.T) {
	pieces := []string{",", ",", "\t", `"`, `"`, `""`, "\n", "\r", "\r\n", " ", "a", "b c", "é", "\u00a0", "\x01", "\xff"}
	for seed := range uint64(30_000) {
		random, text := rand.New(rand.NewPCG(seed, 0)), ""
		for range random.IntN(14) {
			text += pieces[random.IntN(len(pieces))]
		}
		delimiter, startSize := rune(",\t"[seed%2]), random.IntN(len(text)+1)
		var actual []string
		err := VisitRows(NewCSVReader(text[:startSize], strings.NewReader(text[startSize:]), delimiter), func(row *Row) error {
			if row.IsClean && slices.ContainsFunc(row.Cells, func(cell string) bool { return CleanText(cell) != cell }) {
				t.Fatalf("%q gives the cells %q, which are marked as clean", text, row.Cells)
			}
			actual = append(actual, fmt.Sprintf("%d %q", row.Number, row.Cells))
			return nil
		})
		if expected := readWithStandardLibrary(text, delimiter); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("%q with the delimiter %q gives %q, %v; expected %q", text, delimiter, actual, err, expected)
		}
	}
}

func readWithStandardLibrary(text string, delimiter rune) (rows []string) {
	records := csv.NewReader(strings.NewReader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)))
	records.Comma, records.FieldsPerRecord, records.LazyQuotes, records.TrimLeadingSpace = delimiter, -1, true, delimiter != '\t'
	for cells, err := records.Read(); err == nil; cells, err = records.Read() {
		if lineNumber, _ := records.FieldPos(0); !AreBlank(cells) {
			rows = append(rows, fmt.Sprintf("%d %q", lineNumber, cells))
		}
	}
	return rows
}
