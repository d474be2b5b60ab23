package load

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"cepheid.example/ceres/client"
)

const sheetHeader = "site,item,quantity,unit\n"

// sheetItems is sorted by name, as tally's output is.
var sheetItems = []struct{ name, unit string }{
	{"beans", "kg"}, {"chlorine", "kg"}, {"diesel", "l"}, {"flour", "kg"}, {"lentils", "kg"},
	{"milk", "l"}, {"rice", "kg"}, {"salt", "kg"}, {"sugar", "kg"}, {"water", "l"},
}

// GenerateSheet returns a CSV sheet of about size bytes and tally's output for it.
// The sheet has one row per site and item, in random order.
func GenerateSheet(size int) (input, expectedOutput []byte) {
	var rows [][]byte
	expectedOutput = []byte(sheetHeader)
	for len(rows) == 0 || len(expectedOutput) < size {
		site, item := 100+len(rows)/len(sheetItems), sheetItems[len(rows)%len(sheetItems)]
		// No quantity in this range is a sum of others, which tally would take for a total row.
		row := fmt.Appendf(nil, "camp %d,%s,%d,%s\n", site, item.name, 500+rand.IntN(500), item.unit)
		rows, expectedOutput = append(rows, row), append(expectedOutput, row...)
	}
	rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return append([]byte(sheetHeader), bytes.Join(rows, nil)...), expectedOutput
}

// MaxSheetSize keeps tally's output, which is as large as the sheet, embedded in the outcome.
const MaxSheetSize = client.MaxEmbeddedOutputSize - 1<<10

func (g *Generator) generateSheetJob(size int) *Job {
	input, expectedOutput := GenerateSheet(size)
	return NewJob(g.tally, input, expectedOutput)
}
