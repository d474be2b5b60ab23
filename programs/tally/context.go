package main

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// contextChecker looks for what would change a quantity's meaning in the cells
// that are not counted: the title rows, and the columns without a role.
type contextChecker struct {
	// titleUnit and titleScale are words of a title row, such as "tonnes" and "thousands".
	titleUnit, titleScale cellReference
	// tableRowCount counts the title rows that look like rows of another table.
	tableRowCount int
	// firstUnits has the first unit of each column.
	firstUnits    map[int]cellReference
	statuses      statusChecker
	expiries      expiryChecker
	omissions     *omissionList
	acceptedCells hashCache
	names         nameHashCache
	// firstAreas has the first area of each site in each column.
	firstAreas map[areaKey]areaReference
}

//go:noinline
func newContextChecker(omissions *omissionList) *contextChecker {
	return &contextChecker{firstUnits: map[int]cellReference{}, firstAreas: map[areaKey]areaReference{}, omissions: omissions}
}

// areaKey is a hash, so that 20,000 sites fit a job's memory.
type areaKey uint64

type areaReference struct {
	hash      uint32
	rowNumber int32
}

// checkTitleRow checks a row above the header.
func (c *contextChecker) checkTitleRow(h *header, row *sheet.Row) error {
	c.expiries.title.addRow(row)
	numberCount, nameCount := 0, 0
	isUnitExpected := false
	for index := range row.Cells {
		text := row.GetText(index)
		if parseQuantity(text).isNumber() {
			numberCount++
		} else if text != "" && !strings.HasSuffix(text, ":") {
			nameCount++
		}
		if err := checkHeading(h, text); err != nil {
			return fmt.Errorf("the title %w", err)
		}
		words := splitWords(text)
		c.addTitleWords(words, row.Number, isUnitExpected || len(words) == 1 && index == h.getIndex(quantityRole))
		isUnitExpected = len(words) > 0 && getWordKind(words[len(words)-1]).has(unitWord)
	}
	if numberCount > 0 && nameCount > 1 {
		c.tableRowCount++
	}
	if r := readRecord(h, row); c.tableRowCount > 1 || r.name.Site != "" && r.name.Item != "" && r.quantity.isNumber() {
		return fmt.Errorf("it looks like data, but is above the header in row %d; move or delete it", h.rowNumber)
	}
	return nil
}

func (c *contextChecker) addTitleWords(words []string, rowNumber int, isUnitExpected bool) {
	for _, word := range words {
		kind := getWordKind(word)
		if kind.has(scaleWord) {
			c.titleScale = cellReference{word, rowNumber}
		} else if isUnitName(word, kind, isUnitExpected) {
			c.titleUnit = cellReference{word, rowNumber}
		}
		isUnitExpected = isUnitExpected || kind.has(unitWord) || strings.EqualFold(word, "in")
	}
}

// isUnitName reports whether a word is a unit. "L" and "kits" have other
// meanings, so they count only where a unit is expected.
//
//go:noinline
func isUnitName(word string, kind wordKind, isUnitExpected bool) bool {
	return isUnitExpected && kind.has(anyUnitName) || kind.has(measureWord) && utf8.RuneCountInString(word) > 1
}

// checkDataRow checks the other cells of a row that is about to be counted, and sets r.packSize.
func (c *contextChecker) checkDataRow(h *header, row *sheet.Row, r *record) error {
	if c.titleScale.rowNumber != 0 {
		return fmt.Errorf("the title in row %d says %q; write the quantities in full and delete that word", c.titleScale.rowNumber, c.titleScale.text)
	}
	if c.titleUnit.rowNumber != 0 && r.name.Unit == "" {
		return fmt.Errorf("it has no unit, but the title in row %d says %q; put units in a column \"unit\"", c.titleUnit.rowNumber, c.titleUnit.text)
	}
	// The status of a cell depends only on its header, its text, its anomalies and the sign of the quantity.
	rowClass := uint64(h.sectionIndex) << 32
	if r.quantity.isZero() {
		rowClass |= 1 << 16
	} else if r.quantity.isNegative() {
		rowClass |= 2 << 16
	}
	for index, cell := range row.Cells {
		if h.isCountedColumn(index) || index >= len(h.columns)+len(h.untitledColumns) && (cell == "" || sheet.CleanText(cell) == "") {
			continue
		}
		if index >= maxColumnCount {
			return fmt.Errorf("it has more than %d columns", maxColumnCount)
		}
		other, text := h.getColumn(index), sheet.CleanText(cell)
		textHash := extendHash(0, text)
		if key := combineHashes(textHash, uint64(index), rowClass|uint64(row.GetProperties(index).Anomalies)); !c.acceptedCells.hasHash(key) {
			err := c.statuses.checkCell(h, row, index, text, r)
			if err != nil {
				return err
			}
			c.acceptedCells.addHash(key)
		}
		if text == "" {
			continue
		}
		r.fingerprint.addCell(other, row, index, text, textHash)
		err := c.checkOtherCell(h, row, index, text, r)
		if err != nil {
			return err
		}
	}
	return c.expiries.checkRow(h, row, r)
}

func (c *contextChecker) checkOtherCell(h *header, row *sheet.Row, index int, text string, r *record) error {
	other := h.getColumn(index)
	if !other.isListed {
		c.omissions.addColumn(h, index, cellReference{text, row.Number})
	}
	err := c.checkQualifier(h, other, index, text, r)
	switch {
	case err != nil:
	case isPackSize(other, text):
		if !getWordKind(r.name.Unit).has(measureWord) { // kilograms add up however they are packed
			r.packSize = strings.TrimSpace(r.packSize + " " + strings.ReplaceAll(supply.FoldText(text), " ", ""))
		} else if !r.hasExplicitUnit && text != "1" && !other.words.has(measureWord) && !strings.ContainsFunc(text, unicode.IsLetter) {
			err = fmt.Errorf("%s says %q, so the quantity may count packs and not %q; write the unit in that cell, and that of the quantity in the column \"unit\"", h.describeColumn(index), text, r.name.Unit)
		}
	case !startsWithNumber(text):
		err = c.checkOtherWord(h, other, index, text, r)
	case !row.GetProperties(index).Format.IsDate():
		err = checkOtherNumber(h, other, index, text, r)
	}
	return err
}

// checkQualifier refuses a row that differs from those that it would be summed with in its currency or its site's area.
func (c *contextChecker) checkQualifier(h *header, other *column, index int, text string, r *record) error {
	switch {
	case other.isCurrency:
		isOfPrice := slices.ContainsFunc(h.columns, func(c column) bool { return c.role == moneyRole && !c.isCurrency || c.mayBeMoney })
		if r.name.Unit == "" && !isOfPrice {
			return fmt.Errorf("it has no unit, but %s says %q; title that column \"unit\" if the quantities are money, and \"other\" if not", h.describeColumn(index), text)
		}
		if !isOfPrice && !getWordKind(r.name.Unit).has(anyUnitName) && !areSameUnit(r.name.Unit, text) {
			return fmt.Errorf("it has the unit %q, and %s says %q; put the currency in the unit, or title that column \"other\"", r.name.Unit, h.describeColumn(index), text)
		}
	case other.isArea:
		key, hash := areaKey(combineHashes(other.titleHash, c.names.hashName(r.name.Site))), uint32(c.names.hashName(text))
		first, isKnown := c.firstAreas[key]
		if isKnown && first.hash != hash {
			return fmt.Errorf("%s says %q, but has another value for the site %q in row %d; give two sites different names, or title that column \"other\"",
				h.describeColumn(index), text, r.name.Site, first.rowNumber)
		}
		if !isKnown && len(c.firstAreas) < maxAreaCount {
			c.firstAreas[key] = areaReference{hash, int32(r.rowNumber)}
		} else if !isKnown {
			return fmt.Errorf("more than %d combinations of a site and an area column; split the file", maxAreaCount)
		}
	}
	return nil
}

// checkOtherNumber refuses a number that may be the real quantity.
func checkOtherNumber(h *header, other *column, index int, text string, r *record) error {
	quantityIndex := h.getIndex(quantityRole)
	if quantityIndex < 0 || !h.mayCompete(index) || text == r.quantityText && other.kind.isCounted() && !other.words.has(lossWord) && other.title != "" {
		return nil
	}
	if number := parseQuantity(text); !number.isNumber() || number.isZero() && other.words.has(notStockWord) {
		return nil
	}
	return fmt.Errorf("%s has the number %q, so %s may not be the quantity %q; title the one to sum \"quantity\", and the other \"other\"",
		h.describeColumn(index), text, h.describeColumn(quantityIndex), r.quantityText)
}

func (c *contextChecker) checkOtherWord(h *header, other *column, index int, text string, r *record) error {
	kind := getWordKind(text)
	distance := index - h.getIndex(quantityRole)
	switch {
	case other.role == itemRole && other.rank == secondaryRank && r.name.Item != "" && len(r.name.Item) <= 3 && supply.AreDigits(r.name.Item):
		return fmt.Errorf("the item %q may be a line number, and %s the item; delete one of the columns", r.name.Item, h.describeColumn(index))
	case r.name.Unit == "" && isUnitName(text, kind, distance == 1 && index > 0 || other.role == packSizeRole || other.role == quantityRole):
		return fmt.Errorf("it has no unit, but %s says %q; put units in a column \"unit\"", h.describeColumn(index), text)
	case kind.has(scaleWord):
		return fmt.Errorf("%s says %q; write the quantity in full", h.describeColumn(index), text)
	case r.name.Unit == "" && kind.has(packagingWord):
		if c.firstUnits[index].rowNumber == 0 {
			c.firstUnits[index] = cellReference{strings.Clone(text), r.rowNumber}
		}
		if first := c.firstUnits[index]; !areSameUnit(first.text, text) {
			return fmt.Errorf("it has no unit, but %s says %q, and %q in row %d; put units in a column \"unit\"", h.describeColumn(index), text, first.text, first.rowNumber)
		}
	}
	return nil
}

// isPackSize reports whether a cell tells how much one unit holds.
func isPackSize(other *column, text string) bool {
	if other.role == packSizeRole {
		return strings.ContainsFunc(text, unicode.IsDigit)
	}
	if last := text[len(text)-1]; other.role != noRole && other.role != itemRole || !startsWithNumber(text) || last >= '0' && last <= '9' {
		return false
	}
	// "25 kg" or "50kg bag", as a description
	t := newTitleWords(splitWords(strings.TrimLeft(text[:min(len(text), maxCellSize)], "0123456789., ")))
	return t.union.has(anyUnitName) && t.hasOnly(anyUnitName)
}
