package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

const maxCellSize = 200

var errHiddenRow = errors.New("it is hidden or filtered out; show it to count it, or delete it")

// record is the cells of a row that the header gives a role.
type record struct {
	rowNumber    int
	name         supply.Name
	quantityText string
	quantity     writtenQuantity
	// packSize joins the row's pack sizes, which must be equal in rows that are summed.
	packSize    string
	fingerprint fingerprint
	// hasInheritedSite means that the site is that of the row above.
	hasInheritedSite bool
	// hasExplicitUnit means that the quantity's cell or title names the unit.
	hasExplicitUnit bool
	// date is that of the row's KoboToolbox submission.
	date writtenDate
}

func readRecord(h *header, row *sheet.Row) record {
	r := record{
		rowNumber:    row.Number,
		name:         supply.Name{Site: readName(row, h.getIndex(siteRole)), Item: readName(row, h.getIndex(itemRole)), Unit: row.GetText(h.getIndex(unitRole))},
		quantityText: row.GetText(h.getIndex(quantityRole)),
	}
	r.quantity = readQuantity(row, h.getIndex(quantityRole), r.quantityText)
	return r
}

// readQuantity parses the cell at index, whose cleaned content is text.
func readQuantity(row *sheet.Row, index int, text string) (quantity writtenQuantity) {
	if properties := row.GetProperties(index); properties.IsNumber {
		quantity = parseStoredNumber(text)
		quantity.unit = properties.Format.GetDisplay(text).Label
	} else if text != "" && len(text) <= maxCellSize && !strings.Contains(strings.TrimSpace(row.Cells[index]), "\n") {
		// Two lines, 5 and 600, are not the grouped number 5 600.
		quantity = parseQuantity(text)
	}
	return quantity
}

// readName returns a stored number with the 15 digits that a spreadsheet shows.
func readName(row *sheet.Row, index int) string {
	text := row.GetText(index)
	if !row.GetProperties(index).IsNumber {
		return text
	}
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return text
	}
	return strconv.FormatFloat(number, 'g', 15, 64)
}

// checkCells returns an error unless the record can be counted as it stands.
func (r *record) checkCells(h *header, row *sheet.Row) error {
	if row.IsHidden {
		return errHiddenRow
	}
	for target, text := range [countedRoleCount]string{r.name.Site, r.name.Item, r.quantityText, r.name.Unit} {
		err := checkCell(role(target), text, row.GetProperties(h.getIndex(role(target))))
		if err != nil {
			return fmt.Errorf("the %s %w", roleNames[target], err)
		}
	}
	if h.getQuantityKind().isStock() && r.quantity.isNegative() {
		return fmt.Errorf("the stock %q is negative; write the amount that is on hand", r.quantityText)
	}
	if prefix := "of which "; len(r.name.Item) > len(prefix) && strings.EqualFold(r.name.Item[:len(prefix)], prefix) {
		return fmt.Errorf("the item %q is a part of another row; delete it, and subtract it there if it is not on hand", r.name.Item)
	}
	if !r.quantity.isNumber() {
		return fmt.Errorf("the quantity %q is not an exact number of at most %d digits; a unit goes in the column \"unit\"", r.quantityText, supply.IntegerDigits)
	}
	return nil
}

func checkCell(target role, text string, properties sheet.CellProperties) error {
	if target != quantityRole {
		properties.Anomalies &^= sheet.MixedDigits
	}
	switch {
	case text == "" && target == unitRole:
		return nil
	case text == "":
		return errors.New("is empty")
	case len(text) > maxCellSize:
		return fmt.Errorf("%.40q has %d bytes; the limit is %d", text, len(text), maxCellSize)
	case !utf8.ValidString(text) || strings.Contains(text, "\ufffd"):
		return fmt.Errorf("%q is not UTF-8; %s", text, encodingAdvice)
	case properties.Anomalies&sheet.Uncalculated != 0:
		return errors.New(properties.Anomalies.Describe())
	case properties.Anomalies != 0:
		return fmt.Errorf("%q %s", text, properties.Anomalies.Describe())
	case target == quantityRole:
		return checkQuantityCell(text, properties)
	case properties.IsNumber && properties.Format.GetDisplay(text) != sheet.Display{}:
		return fmt.Errorf("is stored as the number %s, and displayed as something else; format the cell as text and type it again", text)
	case sheet.IsError(text), isDittoMark(text),
		target != unitRole && !strings.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) }):
		return fmt.Errorf("%q is not a name; write it out", text)
	case target == unitRole && startsWithNumber(text) && !strings.ContainsFunc(text, unicode.IsLetter):
		return fmt.Errorf("%q is a number; expected a name such as kg", text)
	}
	return nil
}

// isDittoMark runs for each name of each row, so a name that starts and ends with an ASCII letter or digit is first tested by its size.
func isDittoMark(text string) bool {
	isAlphanumeric := func(character byte) bool { return (character|0x20)-'a' < 26 || character-'0' < 10 }
	if len(text) > len("same as above.") || isAlphanumeric(text[0]) && isAlphanumeric(text[len(text)-1]) && dittoWordSizes[text[0]|0x20]>>len(text)&1 == 0 {
		return false
	}
	return getWordKind(strings.Trim(text, "-–—() ")).has(dittoWord)
}

func checkQuantityCell(text string, properties sheet.CellProperties) error {
	if properties.IsMerged {
		return errors.New("is merged with the row above; give each row its own")
	}
	if !properties.IsNumber {
		return nil
	}
	switch display := properties.Format.GetDisplay(text); {
	case display.Problem != "":
		return fmt.Errorf("%s %s; set the number format to General, and check the number", text, display.Problem)
	case display.Label != "" && !getWordKind(display.Label).has(anyUnitName|unitWord):
		return fmt.Errorf("%s is displayed with %.40q, which is no known unit; set the number format to General, and put units in a column \"unit\"", text, display.Label)
	}
	return nil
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
	r.name.Unit, r.hasExplicitUnit = unit, r.quantity.unit != "" || titleUnit != ""
	return nil
}

// areSameUnit ignores letter case and an English plural.
func areSameUnit(a, b string) bool {
	return strings.TrimSuffix(supply.FoldName(a), "s") == strings.TrimSuffix(supply.FoldName(b), "s")
}
