package main

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"cepheid.example/ceres/examples/tally/sheet"
	"cepheid.example/ceres/internal/crew/supply"
)

// expiryChecker refuses a row whose expiry date precedes its own date. The dateOrder of a file may be known only at its last row.
type expiryChecker struct {
	isExcluded [dateOrderCount]bool
	// firstErrors has the first row that has expired under only that order.
	firstErrors [dateOrderCount]error
	// titleDate is the zero value if no title row has a date.
	titleDate writtenDate
	// parsedDates has recent cells.
	parsedDates map[string]writtenDate
}

// checkRow compares each expiry date of row with each of its dates, and with r.date.
func (c *expiryChecker) checkRow(h *header, row *sheet.Row, r *record) error {
	for _, expiryIndex := range h.expiryIndexes {
		if row.GetText(expiryIndex) == "" {
			continue
		}
		isDated := r.date != writtenDate{}
		err := c.compareDates(h, row, expiryIndex, r.date)
		for _, index := range h.dateIndexes {
			// "Week" is less exact than "Date", and "Usage per month" is no date.
			if err != nil || isDated && h.columns[index].words.has(periodWord) {
				break
			}
			if date := c.readDate(row, index); date != (writtenDate{}) {
				isDated, err = true, c.compareDates(h, row, expiryIndex, date)
			} else {
				err = checkUnreadDate(h, row, index, expiryIndex, c.readDate(row, expiryIndex))
			}
		}
		if err == nil && (!isDated || h.getQuantityKind() != deliveryKind) { // a log of deliveries can span years
			err = c.compareDates(h, row, expiryIndex, c.titleDate)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addTitle records the first date with a day and a year that a title has, in its earlier dateOrder. label is the cell before text.
func (c *expiryChecker) addTitle(label, text string) {
	if len(text) > maxCellSize || c.titleDate != (writtenDate{}) || hasListedWord(label+" "+text, futureWords) {
		return
	}
	words := splitTokens(trimTime(text, false))
	for end := len(words); end >= 3 && c.titleDate == (writtenDate{}); end-- {
		if candidate := strings.Join(words[end-3:end], " "); isDateText(candidate) && (isYear(words[end-3]) || isYear(words[end-1])) {
			date := parseDate(candidate)
			earliest := min(cmp.Or(date[dayFirst], date[monthFirst]), cmp.Or(date[monthFirst], date[dayFirst]))
			c.titleDate = writtenDate{earliest, earliest}
		}
	}
}

// compareDates does nothing if date is the zero value.
func (c *expiryChecker) compareDates(h *header, row *sheet.Row, expiryIndex int, date writtenDate) error {
	if date == (writtenDate{}) {
		return nil
	}
	expiry := c.readDate(row, expiryIndex)
	if expiry == (writtenDate{}) {
		if text := row.GetText(expiryIndex); mayBeExpiryDate(text) && findYear(text) <= max(date[dayFirst], date[monthFirst])/10000 {
			return makeUnreadDateError(h, row, expiryIndex)
		}
		return nil
	}
	var isExpired [dateOrderCount]bool
	for order := range dateOrderCount {
		c.isExcluded[order] = c.isExcluded[order] || date[order] == 0 || expiry[order] == 0
		isExpired[order] = cmp.Or(expiry[order], expiry[1-order]) < getPeriodStart(cmp.Or(date[order], date[1-order]))
	}
	if isExpired[dayFirst] && isExpired[monthFirst] {
		return fmt.Errorf("%s is earlier than the date of the row or the title; delete the row if it has expired, and otherwise clear that cell", h.describeColumn(expiryIndex))
	}
	for order := range dateOrderCount {
		if isExpired[order] && c.firstErrors[order] == nil {
			c.firstErrors[order] = fmt.Errorf("row %d: %s may be earlier than the row's date, depending on the order of day and month; write both as YYYY-MM-DD", row.Number, h.describeColumn(expiryIndex))
		}
	}
	return nil
}

// mayBeExpiryDate is false for "N/A", "90" and "6 months".
func mayBeExpiryDate(text string) bool {
	return strings.ContainsFunc(text, unicode.IsDigit) && (len(text) > len("365") || !supply.AreDigits(text)) && !strings.HasSuffix(text, "s")
}

// checkUnreadDate refuses a row's date that parseDate cannot read, unless it is too short to have a year or its year precedes expiry.
func checkUnreadDate(h *header, row *sheet.Row, index, expiryIndex int, expiry writtenDate) error {
	text, _, _ := strings.Cut(trimTime(row.GetText(index), false), ":")
	digitCount, year := 0, findYear(text)
	for _, character := range text {
		if unicode.IsDigit(character) {
			digitCount++
		}
	}
	isTimeOfDay := strings.HasPrefix(text, "0.") // as a spreadsheet stores it
	hasYear := year != 0 || digitCount > len("2801") || digitCount > len("28") && len(splitWords(text)) != 2
	isOtherNumber := index != h.dateIndexes[0] && h.columns[index].words.has(periodWord)
	if !hasYear || isTimeOfDay || isOtherNumber || !mayBeExpiryDate(row.GetText(expiryIndex)) || year != 0 && year < max(expiry[dayFirst], expiry[monthFirst])/10000 {
		return nil
	}
	return makeUnreadDateError(h, row, index)
}

func makeUnreadDateError(h *header, row *sheet.Row, index int) error {
	return fmt.Errorf("%s says %.40q, which is not understood; write the date as YYYY-MM-DD", h.describeColumn(index), row.GetText(index))
}

// readRowDate returns the latest date of row under each dateOrder.
func (c *expiryChecker) readRowDate(h *header, row *sheet.Row) (latest writtenDate) {
	for _, index := range h.dateIndexes {
		if latest != (writtenDate{}) && h.columns[index].words.has(periodWord) {
			break
		}
		date := c.readDate(row, index)
		latest = writtenDate{max(latest[dayFirst], date[dayFirst]), max(latest[monthFirst], date[monthFirst])}
	}
	return latest
}

// futureWords mark a date that may follow the count.
const futureWords = " next due expected planned scheduled forecast projected estimated eta reorder stockout until till before expiring review retest disposal warranty contract lease " +
	"prochain prochaine prevu prevue proximo proxima previsto prevista "

// findDateColumns lists the expiry dates, and the dates that cannot follow the count. A period such as "Week" follows all others.
func (h *header) findDateColumns() {
	h.dateIndexes, h.expiryIndexes = nil, nil
	exactCount := 0
	for index := range h.columns {
		switch c := &h.columns[index]; {
		case c.words.has(expiryWord):
			isDate := !c.words.has(periodWord|remarkWord|statusWord) && (c.words.has(dateWord) || !c.words.has(unknownWord)) // unlike "Days to expiry"
			if len(h.expiryIndexes) == 0 || isDate {
				h.expiryIndexes = append(h.expiryIndexes, index)
			}
		case !c.words.has(dateWord) || c.words.has(ignoredWord) || c.role < metadataRole || hasListedWord(c.title, futureWords):
		case strings.HasSuffix(strings.ToLower(c.title), "to date"):
		case c.words.has(periodWord):
			h.dateIndexes = append(h.dateIndexes, index)
		default:
			h.dateIndexes = append(h.dateIndexes, 0)
			copy(h.dateIndexes[exactCount+1:], h.dateIndexes[exactCount:])
			h.dateIndexes[exactCount] = index
			exactCount++
		}
	}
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
