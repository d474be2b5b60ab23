package main

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/examples/tally/sheet"
)

const (
	// notStockWord says that goods are absent, unusable, or those of an earlier count.
	notStockWord = plannedWord | outflowWord | lossWord | cancelledWord | openingWord
	onHandWord   = stockWord | closingWord | remainderWord
	// countedStatusWord is any word that the status of a counted row may have.
	countedStatusWord = onHandWord | inflowWord | usableWord | yesWord

	statusAdvice = "delete the row if it is not on hand, and otherwise clear that cell"
)

// findDoubtfulWord returns the first word of free text that has one of the kinds,
// or a negation such as "not received". It returns "" if there is none.
func findDoubtfulWord(text string, kinds wordKind) string {
	candidate, isNegated := "", false
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		kind := getWordKind(word)
		if candidate != "" && !kind.has(anySiteWord) { // "Transit centre" is a site
			return candidate
		}
		candidate = ""
		switch {
		case isNegated && kind.has(countedStatusWord) && !kind.has(neutralWord):
			return "not " + word
		case kind.has(kinds) && (!isNegated || !kind.has(lossWord|outflowWord)):
			candidate = word
		}
		isNegated = kind.has(noWord) && len(word) > 1 || isNegated && kind.has(neutralWord)
	}
	return candidate
}

// checkHeading refuses a title, a worksheet name or a comment which says that the quantities of h are not stock.
func checkHeading(h *header, text string) error {
	kinds := notStockWord &^ openingWord
	if h.getQuantityKind() != plainKind {
		kinds = lossWord | cancelledWord // the column's own title prevails over "Stock and needs"
	}
	word := findDoubtfulWord(text, kinds)
	if word == "" || isSignature(text) {
		return nil
	}
	return fmt.Errorf("says %q, so the quantities may not be stock on hand or received; delete what is not, and then that word", word)
}

// checkSiteName refuses a site such as "In transit" or "North (expired)", whose rows would add to an item's total.
func checkSiteName(site string) error {
	t := newTitleWords(splitWords(site[strings.LastIndexAny(site, "([-,:/")+1:]))
	if t.union.has(notStockWord) && t.hasOnly(notStockWord|stateWord|anyItemWord) && !t.hasOnly(openingWord) {
		return fmt.Errorf("the site %q may mean that the row is not on hand; delete the row, or rename the site", site)
	}
	return nil
}

// statusChecker refuses the rows that another cell marks as something other than stock on hand or received.
type statusChecker struct {
	columns []statusColumn
}

type statusColumn struct {
	// checkedText is the last text that was accepted. It often repeats.
	checkedText []byte
	// These are the first cells of each class, which must not meet the opposite class.
	firstYes, firstNo, firstOnHand, firstDelivery cellReference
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
	case c.isArea, c.words.has(personWord | submissionWord):
		return nil
	}
	return s.checkText(h, index, text, r)
}

func (s *statusChecker) checkText(h *header, index int, text string, r *record) error {
	for len(s.columns) <= index {
		s.columns = append(s.columns, statusColumn{})
	}
	c, state := h.getColumn(index), &s.columns[index]
	if text != "" && text == string(state.checkedText) {
		return nil
	}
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
		isCounted = text == "-" || isCountedStatus(text)
	case c.isFlag && c.words.has(notStockWord):
		isCounted = kind.has(noWord|zeroWord) || text == "0" || c.role == quantityRole && (c.isSuperseded && c.kind == plannedKind || parseQuantity(text).isNumber())
	case c.isFlag && !c.isSuperseded:
		isCounted = startsWithNumber(text) && text != "0" || isCountedStatus(text)
	case c.words.has(lossWord|cancelledWord|transitWord) && kind.has(yesWord):
		isCounted = false
	default:
		isCounted = findDoubtfulWord(text, c.getDoubtfulKinds(h)) == ""
	}
	if !isCounted {
		return fmt.Errorf("%s says %.60q; %s", h.describeColumn(index), text, statusAdvice)
	}
	if len(text) <= maxCellSize {
		state.checkedText = append(state.checkedText[:0], text...)
	}
	opposite := state.addValue(c, kind, cellReference{text, r.rowNumber})
	if opposite.rowNumber != 0 {
		return fmt.Errorf("%s says %q, and %q in row %d; send one kind of row, or title that column \"other\" if both count",
			h.describeColumn(index), text, opposite.text, opposite.rowNumber)
	}
	return nil
}

func (c *column) getDoubtfulKinds(h *header) wordKind {
	if h.getQuantityKind() == stockKind && c.words.has(remarkWord) {
		return notStockWord &^ needWord // "more needed" does not contradict "Stock on hand"
	}
	return notStockWord
}

// addValue returns an earlier cell of the column that says the opposite, if any.
func (s *statusColumn) addValue(c *column, kind wordKind, cell cellReference) cellReference {
	var first, opposite *cellReference
	switch mayExclude := c.isFlag && !c.words.has(notStockWord) && !c.isSuperseded || c.role == noRole && !c.words.has(propertyWord|remarkWord|statusWord); {
	case c.words.has(ignoredWord):
		return cellReference{}
	case mayExclude && kind.has(yesWord):
		first, opposite = &s.firstYes, &s.firstNo
	case mayExclude && kind.has(noWord):
		first, opposite = &s.firstNo, &s.firstYes
	case kind.has(onHandWord):
		first, opposite = &s.firstOnHand, &s.firstDelivery
	case kind.has(inflowWord):
		first, opposite = &s.firstDelivery, &s.firstOnHand
	default:
		return cellReference{}
	}
	if first.rowNumber == 0 {
		*first = cellReference{strings.Clone(cell.text), cell.rowNumber}
	}
	return *opposite
}

func isCountedStatus(text string) bool {
	t := newTitleWords(splitWords(text))
	return getWordKind(text).has(yesWord) || t.union.has(countedStatusWord) && t.hasOnly(countedStatusWord|statusWord|anySiteWord) && !t.union.has(notStockWord)
}

// checkExpiry refuses a row whose expiry date precedes its own date. It compares
// only ISO dates and a workbook's stored dates, whose order is certain.
func checkExpiry(h *header, row *sheet.Row) error {
	if h.dateIndex < 0 || h.expiryIndex < 0 {
		return nil
	}
	date, expiry := getDay(row, h.dateIndex), getDay(row, h.expiryIndex)
	areStored := row.GetProperties(h.dateIndex).IsNumber && row.GetProperties(h.expiryIndex).IsNumber && len(date) == len(expiry)
	if (areStored || isISODate(date) && isISODate(expiry)) && expiry < date[:min(len(date), len(expiry))] {
		return fmt.Errorf("%s is earlier than %s; delete the row if it has expired, and otherwise clear that cell", h.describeColumn(h.expiryIndex), h.describeColumn(h.dateIndex))
	}
	return nil
}

func isISODate(text string) bool {
	return (len(text) == len("2006-01") || len(text) == len("2006-01-02")) && text[0] == '2' && text[4] == '-'
}

// getDay returns a cell without its time of day.
func getDay(row *sheet.Row, index int) string {
	text := row.GetText(index)
	if day, _, _ := strings.Cut(text, "."); row.GetProperties(index).IsNumber && day != "0" {
		return day
	}
	if end := strings.LastIndexAny(text[:max(0, strings.IndexByte(text, ':'))], "T "); end > 0 {
		return text[:end]
	}
	return text
}
