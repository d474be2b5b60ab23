package main

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/programs/tally/sheet"
)

// statusChecker refuses the rows that another cell marks as something other than stock on hand or received.
type statusChecker struct {
	columns []statusColumn
}

type statusColumn struct {
	// firstCells has the first cell of each valueClass.
	firstCells [valueClassCount]cellReference
}

// valueClass is what a whole cell says about its row.
type valueClass int

const (
	yesClass valueClass = iota
	noClass             // includes an empty cell
	onHandClass
	deliveryClass
	usableClass
	unknownClass
	valueClassCount
)

func classifyValue(text string, kind wordKind) valueClass {
	switch {
	case kind.has(yesWord):
		return yesClass
	case kind.has(noWord):
		return noClass
	case kind.has(onHandWord):
		return onHandClass
	case kind.has(inflowWord):
		return deliveryClass
	case strings.EqualFold(text, "ok"), strings.EqualFold(text, "good"):
		return usableClass
	}
	return unknownClass
}

// areOpposite reports whether rows with these values in the column may be of different kinds. It requires a < b.
func (c *column) areOpposite(a, b valueClass) bool {
	isUnknown := c.role == noRole && !c.words.has(propertyWord|remarkWord|statusWord)
	switch {
	case c.words.has(ignoredWord):
		return false
	case a == yesClass && b == noClass:
		return isUnknown || c.words.has(statusWord) || c.isFlag && !c.words.has(notStockWord) && !c.isSuperseded
	case a == noClass && b == deliveryClass:
		return isUnknown || c.words.has(statusWord)
	case a >= onHandClass && b == unknownClass: // the column is a status, whatever its title
		return isUnknown || a == deliveryClass && c.words.has(statusWord)
	}
	return a == onHandClass && b == deliveryClass
}

// checkCell checks a cell, which may be empty, of a column that is not counted.
func (s *statusChecker) checkCell(h *header, row *sheet.Row, index int, text string, r *record) error {
	c := h.getColumn(index)
	anomalies := row.GetProperties(index).Anomalies &^ sheet.HiddenColumn
	if !c.words.has(statusWord) && !c.isFlag || c.isSuperseded {
		anomalies &= sheet.StruckOut
	}
	switch {
	case r.quantity.isZero():
		return nil
	case anomalies != 0 && text != "":
		return fmt.Errorf("%s %s", h.describeColumn(index), anomalies.Describe())
	case text != "" && c.role >= metadataRole && !c.isFlag && c.words.has(plannedWord|outflowWord|lossWord) && !c.words.has(statusWord|remarkWord|thresholdWord|propertyWord) &&
		h.getQuantityKind() == plainKind && !getWordKind(text).has(noWord) && text != "0":
		// "Issued to" or "Date needed" describes the whole row.
		return fmt.Errorf("%s says %.60q; delete the row if it is not on hand, and otherwise title the quantity \"stock on hand\" or \"quantity received\"", h.describeColumn(index), text)
	case c.hasNames() && !isNotStockName(text):
		return nil
	}
	return s.checkText(h, index, text, r)
}

// hasNames reports whether the title can only mean names of areas, people or submissions, which may have any word.
func (c *column) hasNames() bool {
	return !c.words.has(remarkWord|statusWord|conditionWord) &&
		(c.isArea || c.words.has(personWord|submissionWord) && (!c.words.has(unknownWord) || c.words.has(byWord)))
}

func (s *statusChecker) checkText(h *header, index int, text string, r *record) error {
	for len(s.columns) <= index {
		s.columns = append(s.columns, statusColumn{})
	}
	c, state := h.getColumn(index), &s.columns[index]
	kind := getWordKind(text)
	if text == "" || text == "-" {
		kind = noWord
	}
	var isCounted bool
	switch {
	case text == "":
		isCounted = true
	case r.quantity.isNegative() && !kind.has(cancelledWord|plannedWord):
		return nil // what leaves a signed ledger
	case c.words.has(statusWord):
		// An order that is "confirmed" has not arrived.
		isCounted = (text == "-" || isCountedStatus(text)) && (!c.words.has(plannedWord|inflowWord|identifierWord) || kind.has(onHandWord|inflowWord))
	case c.isFlag && c.words.has(notStockWord):
		isCounted = kind.has(noWord|zeroWord) || text == "0" || c.role == quantityRole && (c.isSuperseded && c.kind == plannedKind || parseQuantity(text).isNumber())
	case c.isFlag && !c.isSuperseded:
		isCounted = startsWithNumber(text) && text != "0" || isCountedStatus(text)
	case c.words.has(lossWord|cancelledWord|transitWord) && kind.has(yesWord):
		isCounted = false
	default:
		isCounted = findDoubtfulWord(text, notStockWord|scaleWord) == "" || findDoubtfulWord(text, c.getDoubtfulKinds(h, text)) == ""
		isCounted = isCounted && (c.role != noRole || c.words.has(ignoredWord|remarkWord) || !hasDefectCount(text))
	}
	if !isCounted {
		return fmt.Errorf("%s says %.60q; delete the row if it is not on hand, and otherwise clear that cell", h.describeColumn(index), text)
	}
	if text != "" && (c.words.has(remarkWord) || c.title == "") && !c.hasExpectedValue(text) && !isHarmlessRemark(text) {
		return fmt.Errorf("%s says %.60q, which is not understood; delete each row that is not on hand, and then title that column \"other\"", h.describeColumn(index), text)
	}
	opposite := state.addValue(c, kind, cellReference{text, r.rowNumber})
	if opposite.rowNumber != 0 {
		return fmt.Errorf("%s says %.60q, and %.60q in row %d; send one kind of row, or title that column \"other\" if both count",
			h.describeColumn(index), text, opposite.text, opposite.rowNumber)
	}
	return nil
}

func (c *column) getDoubtfulKinds(h *header, text string) wordKind {
	switch {
	case c.role == itemRole && !getWordKind(text).has(notStockWord): // "used clothing", "two-way radio"
		return lossWord | cancelledWord | needWord
	case c.words.has(remarkWord) && (h.getQuantityKind() == stockKind || hasWord(text, restockWord)):
		return notStockWord&^needWord | scaleWord
	}
	return notStockWord | scaleWord
}

// addValue returns an earlier cell of the column that says the opposite, if any.
func (s *statusColumn) addValue(c *column, kind wordKind, cell cellReference) cellReference {
	class := classifyValue(cell.text, kind)
	if class == unknownClass && c.words.has(conditionWord) && isCountedStatus(cell.text) {
		class = usableClass
	}
	if s.firstCells[class].rowNumber != 0 {
		return cellReference{}
	}
	s.firstCells[class] = cellReference{strings.Clone(cell.text[:min(len(cell.text), maxCellSize)]), cell.rowNumber}
	for otherClass := range valueClassCount {
		if other := s.firstCells[otherClass]; otherClass != class && other.rowNumber != 0 && c.areOpposite(min(class, otherClass), max(class, otherClass)) {
			return other
		}
	}
	return cellReference{}
}

func isCountedStatus(text string) bool {
	t := newTitleWords(splitWords(text))
	return getWordKind(text).has(yesWord) || t.union.has(countedStatusWord) && t.hasOnly(countedStatusWord|statusWord|anySiteWord) && findDoubtfulWord(text, notStockWord) == ""
}
