// Tally sums supply quantities per site, item and unit.
//
// The input is a CSV file or an xlsx workbook, with a header row that names the
// columns site, item and quantity, and optionally unit. The output is CSV with
// the header "site,item,quantity,unit", sorted without regard to letter case.
// Input that cannot be read with certainty gives exit code 1 and a message that
// names the row or column. On success, stderr lists what was not counted.
//
// The module and its input share a job's 8 MiB, so the functions whose inlining
// enlarges the module most are marked go:noinline.
package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

const (
	// maxPreambleSize is how far into a CSV file the header row may end.
	maxPreambleSize = 64 << 10
	encodingAdvice  = `save the sheet as "CSV UTF-8" or xlsx`
)

func main() {
	// Garbage may not double the heap, or the largest sheet exceeds a job's 16 MiB.
	debug.SetGCPercent(50)
	debug.SetMemoryLimit(11 << 20)
	if err := tallySupplies(os.Stdin, os.Stdout, os.Stderr); err != nil {
		fmt.Fprintln(os.Stderr, "tally:", err)
		os.Exit(1)
	}
}

// tallySupplies writes the totals of input to output, and what it skipped to notes.
func tallySupplies(input io.Reader, output, notes io.Writer) error {
	buffered := bufio.NewReaderSize(input, 512)
	countInput := countCSV
	if signature, _ := buffered.Peek(4); string(signature) == "PK\x03\x04" {
		countInput = countWorkbook
	}
	result, err := countInput(buffered)
	if err != nil {
		return err
	}
	omissions, err := supply.FormatStderr(result.omissions, result.kind)
	if err != nil {
		return err
	}
	if omissions != "" {
		fmt.Fprint(notes, omissions)
	}
	return writeGroups(output, result.groups, result.mark)
}

// countCSV chooses the delimiter that gives the most complete header.
func countCSV(input io.Reader) (tableResult, error) {
	text := sheet.DecodeText(input)
	// A buffer of maxPreambleSize would take a tenth of a small sheet's time.
	preamble, err := io.ReadAll(io.LimitReader(text, maxPreambleSize))
	if err != nil {
		return tableResult{}, err
	}
	if bytes.IndexByte(preamble, 0) >= 0 {
		return tableResult{}, errors.New("the input is not CSV text or an xlsx workbook without a password; " + encodingAdvice)
	}
	var best *header
	var bestDelimiter rune
	for _, delimiter := range ",;\t|" {
		if best != nil && (best.isComplete() || !bytes.ContainsRune(preamble, delimiter)) {
			continue
		}
		found, err := findHeader(sheet.NewCSVReader(bytes.NewReader(preamble), delimiter))
		if err != nil {
			return tableResult{}, err
		}
		if found != nil && (best == nil || found.countRequiredRoles() > best.countRequiredRoles()) {
			best, bestDelimiter = found, delimiter
		}
	}
	if best == nil {
		return tableResult{}, errors.New("the input is empty: no header row names the columns site, item and quantity")
	}
	return newTable(best).countRows(sheet.NewCSVReader(io.MultiReader(bytes.NewReader(preamble), text), bestDelimiter))
}
