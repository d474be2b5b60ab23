package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

const (
	// maxUnclearDateRowNumber spares a long sheet without compact dates the time of findUnclearDate.
	maxUnclearDateRowNumber = 1_000
	// minExpiryDate excludes the 1900 or 1970 that programs write for a missing date.
	minExpiryDate = 2000_00_00
	// maxCachedDateCount covers the days of ten years.
	maxCachedDateCount = 4_096
)

// expiryChecker refuses a row whose expiry date precedes the date of its count. The dateOrder of a file may be known only at its last row.
//
// It compares a row's first date with its first expiry column, whatever else their titles say. Other dates only add
// refusals, and only if their labels are wholly understood.
type expiryChecker struct {
	isExcluded [dateOrderCount]bool
	// firstErrors has the first row that has expired under only that order.
	firstErrors [dateOrderCount]error
	// parsedDates has recent cells.
	parsedDates map[string]cachedDate
	title       titleDate
	// previousDate is the first date of the row above, which a ditto mark repeats.
	previousDate writtenDate
	// compactDateError refuses the first date such as 09Jan2027. It applies only if hasUnclearDate, which
	// means that a row may have expired by a date whose label is not understood.
	compactDateError error
	hasUnclearDate   bool
}

func (c *expiryChecker) checkRow(h *header, row *sheet.Row, r *record) error {
	if h.expiryIndex < 0 && len(h.certainExpiryIndexes) == 0 {
		return nil
	}
	if text := row.GetText(h.dateIndex); text != "" && !isDittoMark(text) {
		c.previousDate = c.readAnyDate(row, h.dateIndex)
	}
	err := c.readCountDates(h, row)
	if err != nil || r.quantity.isZero() {
		return err
	}
	if row.GetText(h.expiryIndex) != "" {
		err = c.checkFirstDates(h, row, r)
	}
	for _, index := range h.certainExpiryIndexes {
		if err == nil && !r.quantity.isNegative() { // expired goods may leave a ledger
			err = c.checkCertainExpiry(h, row, index)
		}
	}
	return err
}

// readCountDates updates h.countDates. A cell without a date, such as an empty one or a ditto mark, leaves that of the row above.
func (c *expiryChecker) readCountDates(h *header, row *sheet.Row) error {
	for position := range h.countDates {
		column := &h.countDates[position]
		date := c.readCountDate(row, column.index, &h.columns[column.index])
		if !date.isValid() || max(date[dayFirst], date[monthFirst]) > maxGregorianDate {
			continue
		}
		if column.rowNumber == 0 && column.undatedExpiry.precedes(date) {
			return fmt.Errorf("row %d has no date, and its expiry is earlier than %s of this row; delete it if it has expired, and otherwise write its date",
				column.undatedRowNumber, h.describeColumn(column.index))
		}
		column.date, column.rowNumber = date, row.Number
	}
	return nil
}

// readCountDate returns no date for a cell that may be something else. Of a date in an unknown language, it returns the year.
func (c *expiryChecker) readCountDate(row *sheet.Row, index int, title *column) writtenDate {
	date, text := c.readAnyDate(row, index), row.GetText(index)
	switch {
	case !date.isValid():
		if tokens := splitTokens(text); len(tokens) == 3 && startsWithNumber(text) && !startsWithNumber(tokens[1]) {
			return findLastYear(tokens[2])
		}
	case date[dayFirst]%100 == endOfMonth && !strings.Contains(text, "20"), // "Jan-28" may be a day
		supply.AreDigits(text) && !title.words.has(dateWord) && !row.GetProperties(index).Format.IsDate(),
		len(text) <= len("08.10.45") && strings.Count(text, ".") == 2 && strings.Contains(strings.ToLower(title.title), "time"):
		return writtenDate{}
	}
	return date
}

// checkCertainExpiry compares the expiry at index with each of h.countDates and with the title's date.
func (c *expiryChecker) checkCertainExpiry(h *header, row *sheet.Row, index int) error {
	expiry := c.readAnyDate(row, index)
	if max(expiry[dayFirst], expiry[monthFirst]) < minExpiryDate {
		return nil
	}
	// A log can span more time than its goods last.
	isDatedDelivery := h.getQuantityKind() == deliveryKind &&
		(strings.ContainsAny(row.GetText(h.dateIndex), "0123456789") || slices.ContainsFunc(h.countDates, func(column countDate) bool { return column.rowNumber == row.Number }))
	for position := range h.countDates {
		switch column := &h.countDates[position]; {
		case isDatedDelivery && column.rowNumber != row.Number:
		case expiry.precedes(column.date):
			return makeExpiredError(h, index, fmt.Sprintf("%s in row %d", h.describeColumn(column.index), column.rowNumber))
		case column.rowNumber == 0 && (column.undatedRowNumber == 0 || expiry.precedes(column.undatedExpiry)):
			column.undatedExpiry, column.undatedRowNumber = expiry, row.Number
		}
	}
	if isDatedDelivery || !expiry.precedes(c.title.date) {
		return nil
	}
	// A delivery or a row of a ledger may be long before the title's date.
	if kind := h.getQuantityKind(); kind == deliveryKind || kind == plainKind && h.isCountDate(h.dateIndex) && c.previousDate.isValid() {
		c.hasUnclearDate = true
		return nil
	}
	return makeExpiredError(h, index, "the title's date")
}

//go:noinline
func makeExpiredError(h *header, expiryIndex int, dateDescription string) error {
	return fmt.Errorf("%s is earlier than %s; delete the row if it has expired, and otherwise clear that cell", h.describeColumn(expiryIndex), dateDescription)
}

// checkFirstDates compares the first expiry date of row with its first date, or else with r.date.
func (c *expiryChecker) checkFirstDates(h *header, row *sheet.Row, r *record) error {
	date, expiry := c.readRowDate(h, row), c.readDate(row, h.expiryIndex)
	if !date.isValid() {
		date = r.date
	}
	dateText := row.GetText(h.dateIndex)
	if !date.isValid() && dateText != "" && isDittoMark(dateText) {
		date = c.previousDate
	}
	if !date.isValid() {
		date = c.readAnyDate(row, h.dateIndex)
		// The first compact date that checkUnreadDate refuses suffices, and formatting each would double the time.
		if !date.isValid() || c.compactDateError == nil {
			err := checkUnreadDate(h, row, expiry)
			if err == nil || !date.isValid() {
				c.hasUnclearDate = c.hasUnclearDate || !h.hasKnownDateTitle(h.dateIndex) && mayBeExpiryDate(row.GetText(h.expiryIndex))
				return err
			}
			c.compactDateError = fmt.Errorf("row %d: %w", row.Number, err)
		}
	}
	if !expiry.isValid() {
		if !mayBeExpiryDate(row.GetText(h.expiryIndex)) {
			return nil
		}
		if expiry = c.readAnyDate(row, h.expiryIndex); !expiry.isValid() {
			return makeUnreadDateError(h, row, h.expiryIndex)
		}
		if c.compactDateError == nil {
			c.compactDateError = fmt.Errorf("row %d: %w", row.Number, makeUnreadDateError(h, row, h.expiryIndex))
		}
	}
	c.hasUnclearDate = c.hasUnclearDate || row.Number > maxUnclearDateRowNumber && c.compactDateError == nil || c.findUnclearDate(h, row, date, expiry)
	var isExpired [dateOrderCount]bool
	for order := range dateOrderCount {
		c.isExcluded[order] = c.isExcluded[order] || date[order] == 0 || expiry[order] == 0
		isExpired[order] = cmp.Or(expiry[order], expiry[1-order]) < getPeriodStart(cmp.Or(date[order], date[1-order]))
	}
	if isExpired[dayFirst] && isExpired[monthFirst] {
		return makeExpiredError(h, h.expiryIndex, "the row's date")
	}
	for order := range dateOrderCount {
		if isExpired[order] && c.firstErrors[order] == nil {
			c.firstErrors[order] = fmt.Errorf("row %d: %s may be earlier than the row's date, depending on the order of day and month; write both as YYYY-MM-DD", row.Number, h.describeColumn(h.expiryIndex))
		}
	}
	return nil
}

// mayBeDateText is a fast test that excludes names, numbers and most codes.
func mayBeDateText(text string) bool {
	if len(text) < len("Dec26") || supply.AreDigits(text) {
		return false
	}
	token, _ := cutToken(text)
	return startsWithNumber(token) || len(token) >= len("Dec") && text[len(text)-1]-'0' < 10 && isMonthName(token)
}

// findUnclearDate reports whether a title or another cell has a date that would make the row expired, as its count's or as its expiry.
func (c *expiryChecker) findUnclearDate(h *header, row *sheet.Row, date, expiry writtenDate) bool {
	for index := range h.columns {
		column, text := &h.columns[index], row.GetText(index)
		if index == h.dateIndex || index == h.expiryIndex || column.role < metadataRole || column.words.has(ignoredWord|identifierWord|codeWord) || h.hasKnownDateTitle(index) {
			continue
		}
		var other writtenDate
		if row.GetProperties(index).Format.IsDate() || mayBeDateText(text) {
			other = c.readAnyDate(row, index)
		}
		if expiry.precedes(other) || (other.precedes(date) || column.isRowDate() && !startsWithNumber(text)) && !column.isPastEvent {
			return true
		}
	}
	return max(expiry[dayFirst], expiry[monthFirst]) < c.title.otherDate && !h.hasKnownDateTitle(h.dateIndex)
}

// mayBeExpiryDate is false for "N/A", "90" and "6 months".
func mayBeExpiryDate(text string) bool {
	return strings.ContainsFunc(text, unicode.IsDigit) && (len(text) > len("365") || !supply.AreDigits(text)) && !strings.HasSuffix(text, "s")
}

// checkUnreadDate refuses a row's date that parseDate cannot read, unless it is too short to have a year or its year precedes expiry.
func checkUnreadDate(h *header, row *sheet.Row, expiry writtenDate) error {
	text, _, _ := strings.Cut(trimTime(row.GetText(h.dateIndex), false), ":")
	digitCount, number, year := 0, 0, 0
	for _, character := range text + " " {
		if unicode.IsDigit(character) {
			digitCount, number = digitCount+1, 10*number+int(character-'0')
			continue
		}
		if number/100 == 20 {
			year = max(year, number)
		}
		number = 0
	}
	isTimeOfDay := strings.HasPrefix(text, "0.") // as a spreadsheet stores it
	hasYear := year != 0 || digitCount > len("2801") || digitCount > len("28") && len(splitWords(text)) != 2
	if !hasYear || isTimeOfDay || !mayBeExpiryDate(row.GetText(h.expiryIndex)) || year != 0 && year < max(expiry[dayFirst], expiry[monthFirst])/10000 {
		return nil
	}
	return makeUnreadDateError(h, row, h.dateIndex)
}

func makeUnreadDateError(h *header, row *sheet.Row, index int) error {
	return fmt.Errorf("%s says %.40q, which is not understood; write the date as YYYY-MM-DD", h.describeColumn(index), row.GetText(index))
}

// readRowDate returns the first readable date of row, because a column "Time" or "Week" can precede "Date".
func (c *expiryChecker) readRowDate(h *header, row *sheet.Row) (date writtenDate) {
	for index := h.dateIndex; index >= 0 && index < len(h.columns) && date == (writtenDate{}); index++ {
		if h.columns[index].isRowDate() {
			date = c.readDate(row, index)
		}
	}
	return date
}

func (c *column) isRowDate() bool {
	return c.words.has(dateWord) && c.distinction == occasionDistinction
}

// checkFile returns the error of an order that the file's dates allow, and else any compactDateError. If they mix both orders, each is possible.
func (c *expiryChecker) checkFile() error {
	for order, err := range c.firstErrors {
		if err != nil && (!c.isExcluded[order] || c.isExcluded[1-order]) {
			return err
		}
	}
	if c.hasUnclearDate {
		return c.compactDateError
	}
	return nil
}

// readAnyDate is readDate that also reads a date such as 09Jan2027.
func (c *expiryChecker) readAnyDate(row *sheet.Row, index int) writtenDate {
	return c.readCachedDate(row, index).date
}

func (c *expiryChecker) readDate(row *sheet.Row, index int) writtenDate {
	if cached := c.readCachedDate(row, index); !cached.isCompact {
		return cached.date
	}
	return writtenDate{}
}

type cachedDate struct {
	date      writtenDate
	isCompact bool
}

func (c *expiryChecker) readCachedDate(row *sheet.Row, index int) cachedDate {
	text := trimTime(row.GetText(index), row.GetProperties(index).IsNumber)
	cached, isCached := c.parsedDates[text]
	if !isCached && len(text) <= maxCellSize {
		if len(c.parsedDates)%maxCachedDateCount == 0 {
			c.parsedDates = map[string]cachedDate{}
		}
		if cached.date = parseDate(text); !cached.date.isValid() {
			cached.date = parseCompactDate(text)
			cached.isCompact = cached.date.isValid()
		}
		c.parsedDates[strings.Clone(text)] = cached
	}
	return cached
}
