package main

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"cepheid.example/ceres/examples/tally/sheet"
	"cepheid.example/ceres/internal/crew/supply"
)

// dateOrder is a convention for a date such as 03/06/2027.
type dateOrder int

const (
	dayFirst dateOrder = iota
	monthFirst
	dateOrderCount
)

// writtenDate has a date as the number YYYYMMDD under each dateOrder, or 0 if it is invalid under that order.
type writtenDate [dateOrderCount]int

// These stand for a day and a month that a date omits. They sort after all others.
const (
	endOfMonth = 99
	endOfYear  = 99
)

// getPeriodStart returns a number that precedes each day of date, which may be a month or a year.
func getPeriodStart(date int) int {
	switch {
	case date/100%100 == endOfYear:
		return date - date%10000
	case date%100 == endOfMonth:
		return date - endOfMonth
	}
	return date
}

// monthPrefixes starts the English, French, Spanish and Portuguese names of each month.
var monthPrefixes = [...]string{"jan ene", "feb fev fév", "mar", "apr avr abr", "may mai", "jun juin", "jul juil", "aug ao ago", "sep set", "oct out", "nov", "dec déc dic dez"}

// expiryChecker refuses a row whose expiry date precedes its own date. The dateOrder of a file may be known only at its last row.
type expiryChecker struct {
	isExcluded [dateOrderCount]bool
	// firstErrors has the first row that has expired under only that order.
	firstErrors [dateOrderCount]error
	// parsedDates has recent cells.
	parsedDates map[string]writtenDate
}

// checkRow compares the expiry date of row with its date, or else with r.date.
func (c *expiryChecker) checkRow(h *header, row *sheet.Row, r *record) error {
	text := row.GetText(h.expiryIndex)
	if text == "" {
		return nil
	}
	date, expiry := c.readRowDate(h, row), c.readDate(row, h.expiryIndex)
	if date == (writtenDate{}) {
		date = r.date
	}
	if date == (writtenDate{}) {
		return checkUnreadDate(h, row, expiry)
	}
	if expiry == (writtenDate{}) {
		if mayBeExpiryDate(text) {
			return makeUnreadDateError(h, row, h.expiryIndex)
		}
		return nil
	}
	var isExpired [dateOrderCount]bool
	for order := range dateOrderCount {
		c.isExcluded[order] = c.isExcluded[order] || date[order] == 0 || expiry[order] == 0
		isExpired[order] = cmp.Or(expiry[order], expiry[1-order]) < getPeriodStart(cmp.Or(date[order], date[1-order]))
	}
	if isExpired[dayFirst] && isExpired[monthFirst] {
		return fmt.Errorf("%s is earlier than the row's date; delete the row if it has expired, and otherwise clear that cell", h.describeColumn(h.expiryIndex))
	}
	for order := range dateOrderCount {
		if isExpired[order] && c.firstErrors[order] == nil {
			c.firstErrors[order] = fmt.Errorf("row %d: %s may be earlier than the row's date, depending on the order of day and month; write both as YYYY-MM-DD", row.Number, h.describeColumn(h.expiryIndex))
		}
	}
	return nil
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

// checkOrder returns the error of an order that the file's dates allow. If they mix both, each is possible.
func (c *expiryChecker) checkOrder() error {
	for order, err := range c.firstErrors {
		if err != nil && (!c.isExcluded[order] || c.isExcluded[1-order]) {
			return err
		}
	}
	return nil
}

func (c *expiryChecker) readDate(row *sheet.Row, index int) writtenDate {
	text := trimTime(row.GetText(index), row.GetProperties(index).IsNumber)
	date, isCached := c.parsedDates[text]
	if !isCached && len(text) <= maxCellSize {
		if len(c.parsedDates)%maxCachedWordCount == 0 {
			c.parsedDates = map[string]writtenDate{}
		}
		date = parseDate(text)
		c.parsedDates[strings.Clone(text)] = date
	}
	return date
}

// parseDate reads a date that has a year. A month or a year stands for its end.
func parseDate(text string) writtenDate {
	numbers, month, hasOtherWord := make([]int, 0, 4), 0, false
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		if number, err := strconv.Atoi(strings.TrimRight(word, "stndrh")); err == nil { // "3rd"
			numbers = append(numbers, number)
		} else if named := findMonth(word); named != 0 {
			month = named
		} else {
			hasOtherWord = true
		}
	}
	count := len(numbers)
	numbers = append(numbers, 0, 0, 0)
	first, second, third := numbers[0], numbers[1], numbers[2]
	var date int
	switch {
	case first <= 31 && (month != 0 && count == 1 && startsWithNumber(text) || month == 0 && count == 2 && first > 12): // "28-Jan" and "28/01" have no year
	case month != 0 && count == 1 && (first > 99 || !strings.Contains(text, " ")): // "Dec-26" has a year, and "Dec 26" a day
		date = encodeDate(first, month, endOfMonth)
	case month != 0 && count == 2 && first > 99:
		date = encodeDate(first, month, second)
	case month != 0 && count == 2:
		date = encodeDate(second, month, first)
	case month != 0 || hasOtherWord && count < 3:
	case count == 3 && first > 99:
		date = encodeDate(first, second, third)
	case count == 3:
		return writtenDate{encodeDate(third, second, first), encodeDate(third, first, second)}
	case count == 2:
		date = encodeDate(max(first, second), min(first, second), endOfMonth)
	case !supply.AreDigits(text):
	case len(text) == len("2027") && (first < 2100 || first == 9999): // unlike the month 2612
		date = encodeDate(first, endOfYear, endOfMonth)
	case len(text) == len("20270109"):
		date = encodeDate(first/10000, first/100%100, first%100)
	case len(text) == len("46396"): // a spreadsheet's serial number
		const unixEpochSerial, secondsPerDay = 25569, 86400
		year, month, day := time.Unix(int64(first-unixEpochSerial)*secondsPerDay, 0).UTC().Date()
		date = encodeDate(year, int(month), day)
	}
	return writtenDate{date, date}
}

func findMonth(word string) int {
	word = strings.ToLower(word)
	for index, prefixes := range &monthPrefixes {
		for prefix, remainingText := cutWord(prefixes); prefix != ""; prefix, remainingText = cutWord(remainingText) {
			if strings.HasPrefix(word, prefix) {
				return index + 1
			}
		}
	}
	return 0
}

//go:noinline
func encodeDate(year, month, day int) int {
	if year > 12 && year < 100 {
		year += 2000
	}
	if year < 1900 || year > 9999 || month < 1 || month > 12 && month != endOfYear || day < 1 || day > 31 && day != endOfMonth {
		return 0
	}
	return year*10000 + month*100 + day
}

// trimTime returns a cell without its time of day.
func trimTime(text string, isStoredNumber bool) string {
	end := strings.LastIndexAny(text[:max(0, strings.IndexByte(text, ':'))], "T ")
	if isStoredNumber && !strings.HasPrefix(text, "0") {
		end = strings.IndexByte(text, '.')
	}
	if end > 0 {
		return text[:end]
	}
	return text
}
