package count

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

// record is the content of a row, by role.
type record struct {
	rowNumber    int
	name         supply.Name
	key          groupKey
	quantityText string
	quantity     writtenQuantity
	// hasInheritedSite means that the site is that of the row above.
	hasInheritedSite bool
	// inheritedUnit is that of the row's KoboToolbox submission.
	inheritedUnit string
	rowDetails
	// submissionHash covers the _uuid, and is 0 without one.
	submissionHash uint64
}

// rowDetails is what a row of a KoboToolbox repeat group inherits from its submission.
type rowDetails struct {
	reference string
	isReceipt bool
	// lotHash covers the batch, shelf and expiry, and is 0 without any.
	lotHash      uint64
	date, expiry writtenDate
	// isExcluded means that an answer about a status or a note leaves the row out.
	isExcluded bool
}

// readCells fills the zero record.
func (r *record) readCells(h *header, row *sheet.Row) {
	r.rowNumber, r.quantityText, r.name.Unit = row.Number, row.GetText(h.indexes[quantityRole]), row.GetText(h.indexes[unitRole])
	r.name.Site, r.name.Item = readName(row, h.indexes[siteRole]), readName(row, h.indexes[itemRole])
	r.quantity = readQuantity(row, h.indexes[quantityRole], r.quantityText)
}

// readQuantity parses the cell at index, whose cleaned content is text.
func readQuantity(row *sheet.Row, index int, text string) (quantity writtenQuantity) {
	if properties := row.GetProperties(index); properties.IsNumber {
		quantity = parseStoredNumber(text)
		quantity.unit = properties.Format.GetDisplay(text).Label
	} else if text != "" && len(text) <= maxCellSize &&
		(row.IsClean || text == row.Cells[index] || !strings.Contains(strings.TrimSpace(row.Cells[index]), "\n")) {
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

// applyOtherChoices replaces a form's choice "other" with what was typed for it.
func (r *record) applyOtherChoices(h *header, row *sheet.Row) {
	for index := range h.columns {
		c := &h.columns[index]
		if c.role != otherChoiceRole || row.GetText(index) == "" {
			continue
		}
		names := [unitRole + 1]*string{siteRole: &r.name.Site, itemRole: &r.name.Item, unitRole: &r.name.Unit}
		if c.targetRole <= unitRole && names[c.targetRole] != nil && otherCells.hasCell(*names[c.targetRole]) {
			*names[c.targetRole] = row.GetText(index)
		} else {
			c.raiseDoubt(fmt.Sprintf("Row %d has text in it without the choice \"other\".", row.Number))
		}
	}
}

// checkNames returns an error unless the row's names can be counted as they stand.
func (r *record) checkNames(h *header, row *sheet.Row) (err error) {
	if row.Delimiter == "" {
		err = checkNameCells(h, row)
	}
	if err != nil || r.key.site.isChecked && r.key.item.isChecked {
		return err
	}
	return cmp.Or(r.key.site.checkName(siteRole), r.key.item.checkName(itemRole))
}

func (t *term) checkName(target role) error {
	if !t.isChecked {
		if err := checkName(target, t.spelling); err != nil {
			return fmt.Errorf("the %s %w", roleNames[target], err)
		}
		t.isChecked = true
	}
	return nil
}

// checkNameCells returns an error unless a person sees the site, item and unit as they are stored.
func checkNameCells(h *header, row *sheet.Row) error {
	for _, target := range [...]role{siteRole, itemRole, unitRole} {
		if err := checkNameDisplay(row.GetText(h.indexes[target]), row.GetProperties(h.indexes[target])); err != nil {
			return fmt.Errorf("the %s %w", roleNames[target], err)
		}
	}
	return nil
}

func checkName(target role, text string) error {
	switch {
	case text == "" && target == unitRole:
		return nil
	case text == "":
		return errors.New("is empty")
	case len(text) > maxCellSize:
		return fmt.Errorf("%.40q is too long; the limit is %d bytes", text, maxCellSize)
	case !utf8.ValidString(text) || strings.Contains(text, "\ufffd"):
		return fmt.Errorf("%q is not UTF-8; %s", text, encodingAdvice)
	case sheet.IsError(text), isDittoMark(text), target == unitRole && otherCells.hasCell(text),
		target != unitRole && !strings.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) }):
		return fmt.Errorf("%q is not a name; write it out", text)
	case target == unitRole && startsWithNumber(text) && !strings.ContainsFunc(text, unicode.IsLetter):
		return fmt.Errorf("%q is a number; expected a name such as kg", text)
	}
	return nil
}

//go:noinline
func isDittoMark(text string) bool {
	return text != "" && (text[0]|0x20)-'a' >= 26 && strings.Trim(text, `"'”“〃,`) == "" || dittoCells.hasCell(text)
}

func checkNameDisplay(text string, properties sheet.CellProperties) error {
	properties.Anomalies &^= sheet.MixedDigits
	if err := checkAnomalies(text, properties.Anomalies); err != nil {
		return err
	}
	if properties.IsNumber && properties.Format.GetDisplay(text) != (sheet.Display{}) {
		return fmt.Errorf("is stored as the number %s, and displayed as something else; format the cell as text and type it again",
			text)
	}
	return nil
}

func checkAnomalies(text string, anomalies sheet.Anomaly) error {
	switch {
	case text == "" || anomalies == 0:
		return nil
	case anomalies&sheet.Uncalculated != 0:
		return errors.New(anomalies.Describe())
	}
	return fmt.Errorf("%.60q %s", text, anomalies.Describe())
}

// checkQuantity returns an error unless the quantity is a number that a person sees as it is stored.
func (r *record) checkQuantity(h *header, row *sheet.Row) error {
	if row.Delimiter != "" && r.quantity.isNumber() && r.quantity.unit == "" && !r.quantity.isNegative() {
		return nil
	}
	properties := row.GetProperties(h.indexes[quantityRole])
	if err := checkAnomalies(r.quantityText, properties.Anomalies); err != nil {
		return fmt.Errorf("the quantity %w", err)
	}
	var display sheet.Display
	if properties.IsNumber {
		display = properties.Format.GetDisplay(r.quantityText)
	}
	switch {
	case properties.IsMerged:
		return errors.New("the quantity is merged with the row above; give each row its own")
	case display.Problem != "":
		return fmt.Errorf("the quantity %s %s; set the number format to General, and check the number", r.quantityText,
			display.Problem)
	case display.Label != "" && !isListedUnit(display.Label):
		return fmt.Errorf("the quantity %s is displayed with %.40q, which is no known unit; set the number format to General, and put units in a column \"unit\"",
			r.quantityText, display.Label)
	case !r.quantity.isNumber():
		return fmt.Errorf("the quantity %.60q is not an exact number of at most %d digits; a unit goes in the column \"unit\"",
			r.quantityText, supply.IntegerDigits)
	case strings.EqualFold(r.quantity.unit, "m") && r.name.Unit == "" && !properties.IsNumber:
		return fmt.Errorf("the quantity %q may be millions or metres; write it in full, and put units in a column \"unit\"",
			r.quantityText)
	case r.quantity.isNegative() && h.getKind().isStock():
		return fmt.Errorf("the stock %q is negative; write the amount that is on hand", r.quantityText)
	}
	return nil
}

//go:noinline
func isListedUnit(text string) bool {
	_, isListed := supply.FoldUnit(text)
	return isListed
}

// resolveUnit returns the unit from the unit column, the quantity's cell and its title, which must agree, or else from a title row.
func (t *table) resolveUnit(r *record) (unit *term, err error) {
	for _, text := range &[...]*string{&r.name.Unit, &r.inheritedUnit, &r.quantity.unit,
		&t.header.columns[t.header.indexes[quantityRole]].unit} {
		if *text == "" {
			continue
		}
		other := t.sums.internTerm(&t.sums.units, *text)
		if other.target == nil {
			if err = other.checkName(unitRole); err != nil {
				return nil, err
			}
			if other.target, err = t.askAboutUnit(other, r.rowNumber); err != nil {
				return nil, err
			}
		}
		if unit != nil && other.target != unit && other.target.spelling != "" && t.openCount == 0 {
			return nil, fmt.Errorf("it has two units, %q and %q; keep one", unit.spelling, other.spelling)
		} else if unit == nil && other.target.spelling != "" {
			unit = other.target
		}
	}
	if unit == nil {
		unit = t.sums.internTerm(&t.sums.units, t.getTitleUnit())
	}
	return unit, nil
}

// askAboutUnit returns the unit that a spelling stands for.
func (t *table) askAboutUnit(unit *term, rowNumber int) (*term, error) {
	if isListedUnit(unit.spelling) || isBlank(unit.spelling) {
		return unit, nil
	}
	const ownValue, noneValue = "own", "none"
	value, err := t.askOrRefuse(fmt.Sprintf("Row %d has the unit %.60q. Which unit is that?", rowNumber, unit.spelling),
		"It multiplies the quantity, as \"thousands\" does",
		makeChoices("unit:"+makeKeyPart(unit.spelling), ownValue, "A unit of its own, with its own totals", "kg", "Kilograms",
			"t", "Tonnes",
			"l", "Litres", "pcs", "Pieces", "bags", "Bags", "boxes", "Boxes", "cartons", "Cartons", noneValue, "It is no unit")...)
	switch {
	case err != nil:
		return nil, err
	case value == "" || value == ownValue:
		return unit, nil
	case value == noneValue:
		value = ""
	}
	return t.sums.internTerm(&t.sums.units, value), nil
}
