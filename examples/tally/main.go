// Tally sums supply quantities per site, item and unit.
//
// The input is CSV as a spreadsheet saves it, with a header row that names the
// columns site, item and quantity, and optionally unit. The output is CSV with
// the header "site,item,quantity,unit", sorted without regard to letter case.
// Input that cannot be read with certainty gives exit code 1 and a message that
// names the row.
package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// maxGroupCount keeps the totals well inside a job's memory.
const maxGroupCount = 10_000

// groupName identifies one total.
type groupName struct {
	site, item, unit string
}

type group struct {
	name   groupName // as first spelled
	totals quantities
}

func main() {
	// Garbage may not double the heap, or the largest sheet comes near a job's memory limit.
	debug.SetGCPercent(50)
	if err := tallySupplies(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "tally:", err)
		os.Exit(1)
	}
}

func tallySupplies(input io.Reader, output io.Writer) error {
	sheet, err := openSheet(input)
	if err != nil {
		return err
	}
	groups := map[groupName]*group{}
	var parser quantityParser
	for {
		row, err := sheet.readRow()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		values, err := parser.parseQuantity(row.quantity, row.number)
		if err == nil {
			err = addToGroup(groups, row.name, values)
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", row.number, err)
		}
	}
	mark, err := parser.getDecimalMark()
	if err != nil {
		return err
	}
	return writeTotals(output, groups, mark)
}

func addToGroup(groups map[groupName]*group, name groupName, values quantities) error {
	key := groupName{foldText(name.site), foldText(name.item), foldText(name.unit)}
	target := groups[key]
	if target == nil {
		if len(groups) == maxGroupCount {
			return fmt.Errorf("more than %d combinations of site, item and unit; split the file", maxGroupCount)
		}
		// A cell is a substring of its row, which must not stay in memory.
		target = &group{name: name.clone()}
		groups[key.clone()] = target
	}
	return target.totals.add(values)
}

func (n groupName) clone() groupName {
	return groupName{strings.Clone(n.site), strings.Clone(n.item), strings.Clone(n.unit)}
}

// foldText maps the spellings that differ in letter case, Unicode form or final punctuation to one.
func foldText(text string) string {
	if !isPlainText(text) {
		text = strings.ToUpper(norm.NFKC.String(text))
	}
	return strings.ToLower(strings.TrimRight(text, ".:"))
}

func writeTotals(output io.Writer, groups map[groupName]*group, mark decimalMark) error {
	keys := slices.SortedFunc(maps.Keys(groups), func(a, b groupName) int {
		return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.item, b.item), cmp.Compare(a.unit, b.unit))
	})
	writer := csv.NewWriter(output)
	_ = writer.Write([]string{"site", "item", "quantity", "unit"}) // writer.Error reports failures
	for _, key := range keys {
		name, total := groups[key].name, groups[key].totals[mark]
		_ = writer.Write([]string{escapeFormula(name.site), escapeFormula(name.item), formatQuantity(total), escapeFormula(name.unit)})
	}
	writer.Flush()
	return writer.Error()
}

// escapeFormula stops a spreadsheet from evaluating text.
func escapeFormula(text string) string {
	if strings.IndexAny(text, "=+-@") == 0 {
		return "'" + text
	}
	return text
}
