package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/examples/tally/sheet"
	"cepheid.example/ceres/internal/supply"
)

const maxCellSize = 200

// record is the cells of a row that the header gives a role.
type record struct {
	rowNumber    int
	name         supply.Name
	quantityText string
	quantity     writtenQuantity
	// packSize joins the row's pack sizes, which must be equal in rows that are summed.
	packSize string
}

func readRecord(h *header, row *sheet.Row) record {
	r := record{
		rowNumber:    row.Number,
		name:         supply.Name{Site: row.GetText(h.getIndex(siteRole)), Item: row.GetText(h.getIndex(itemRole)), Unit: row.GetText(h.getIndex(unitRole))},
		quantityText: row.GetText(h.getIndex(quantityRole)),
	}
	if properties := row.GetProperties(h.getIndex(quantityRole)); properties.IsNumber {
		r.quantity = parseStoredNumber(r.quantityText)
		if properties.Format != nil {
			r.quantity.unit = properties.Format.Label
		}
	} else if r.quantityText != "" && len(r.quantityText) <= maxCellSize && !strings.Contains(strings.TrimSpace(row.Cells[h.getIndex(quantityRole)]), "\n") {
		// Two lines, 5 and 600, are not the grouped number 5 600.
		r.quantity = parseQuantity(r.quantityText)
	}
	return r
}

// checkCells returns an error unless the record can be counted as it stands.
func (r *record) checkCells(h *header, row *sheet.Row) error {
	if row.IsHidden {
		return errors.New("it is hidden or filtered out; show it to count it, or delete it")
	}
	for target, text := range [countedRoleCount]string{r.name.Site, r.name.Item, r.quantityText, r.name.Unit} {
		err := checkCell(role(target), text, row.GetProperties(h.getIndex(role(target))))
		if err != nil {
			return fmt.Errorf("the %s %w", roleNames[target], err)
		}
	}
	if !r.quantity.isNumber() {
		return fmt.Errorf("the quantity %q is not an exact number of at most %d digits; a unit goes in the column \"unit\"", r.quantityText, supply.IntegerDigits)
	}
	return nil
}

func checkCell(target role, text string, properties sheet.CellProperties) error {
	switch {
	case text == "" && target == unitRole:
		return nil
	case text == "":
		return errors.New("is empty")
	case len(text) > maxCellSize:
		return fmt.Errorf("%.40q has %d bytes; the limit is %d", text, len(text), maxCellSize)
	case !utf8.ValidString(text) || strings.Contains(text, "\ufffd"):
		return fmt.Errorf("%q is not UTF-8; %s", text, encodingAdvice)
	case properties.IsUncalculated:
		return errors.New("is a formula without a saved result; recalculate the workbook in a spreadsheet program and save it")
	case properties.IsStruckOut:
		return fmt.Errorf("%q is struck out; delete the row, or clear the format to count it", text)
	case target == quantityRole:
		return checkQuantityCell(text, properties)
	case isSpreadsheetError(text), len(text) <= len("same as above.") && getWordKind(text).has(dittoWord),
		target != unitRole && !strings.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) }):
		return fmt.Errorf("%q is not a name; write it out", text)
	case target == unitRole && startsWithNumber(text) && !strings.ContainsFunc(text, unicode.IsLetter):
		return fmt.Errorf("%q is a number; expected a name such as kg", text)
	}
	return nil
}

func checkQuantityCell(text string, properties sheet.CellProperties) error {
	switch {
	case properties.IsMerged:
		return errors.New("is merged with the row above; give each row its own")
	case properties.IsNumber && properties.Format != nil && properties.Format.Kind != "":
		return fmt.Errorf("%s is formatted as %s; enter it as a number", text, properties.Format.Kind)
	}
	return nil
}

func isSpreadsheetError(text string) bool {
	return text[0] == '#' && (text == "#N/A" || text == "#NAME?" || strings.HasSuffix(text, "!"))
}

// resolveUnit sets the unit from the unit column, the quantity cell or the quantity title, which must agree.
func (r *record) resolveUnit(titleUnit string) error {
	unit := cmp.Or(r.name.Unit, r.quantity.unit, titleUnit)
	for _, other := range [...]string{r.quantity.unit, titleUnit} {
		if other != "" && !areSameUnit(unit, other) {
			return fmt.Errorf("it has two units, %q and %q; keep one", unit, other)
		}
	}
	if len(unit) > maxCellSize {
		return fmt.Errorf("the unit %.40q has %d bytes; the limit is %d", unit, len(unit), maxCellSize)
	}
	r.name.Unit = unit
	return nil
}

// areSameUnit ignores letter case and an English plural.
func areSameUnit(a, b string) bool {
	return strings.TrimSuffix(supply.FoldText(a), "s") == strings.TrimSuffix(supply.FoldText(b), "s")
}
