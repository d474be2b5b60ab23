package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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
		for position, index := range h.dateIndexes {
			if err != nil || isDated && position >= h.primaryDateCount {
				break
			}
			if date := c.readDate(row, index); date != (writtenDate{}) {
				isDated, err = true, c.compareDates(h, row, expiryIndex, date)
			} else {
				err = checkUnreadDate(h, row, index, expiryIndex, c.readDate(row, expiryIndex))
			}
		}
		// A log of deliveries can span years.
		if err == nil && c.titleDate != (writtenDate{}) && (!isDated || h.getQuantityKind() != deliveryKind) && c.mayPrecedeTitle(row, expiryIndex) {
			err = c.compareDates(h, row, expiryIndex, c.titleDate)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayPrecedeTitle is false for an unread expiry that has no year or a later one than c.titleDate, such as "1 year" or "JUN 28".
func (c *expiryChecker) mayPrecedeTitle(row *sheet.Row, expiryIndex int) bool {
	text := row.GetText(expiryIndex)
	if c.readDate(row, expiryIndex) != (writtenDate{}) || findYear(text) != 0 || !strings.ContainsFunc(text, unicode.IsLetter) {
		return true
	}
	year, err := strconv.Atoi(text[max(0, len(text)-len("28")):])
	return err == nil && year <= c.titleDate[dayFirst]/10000%100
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
	for position, index := range h.dateIndexes {
		if latest != (writtenDate{}) && position >= h.primaryDateCount {
			break
		}
		date := c.readDate(row, index)
		latest = writtenDate{max(latest[dayFirst], date[dayFirst]), max(latest[monthFirst], date[monthFirst])}
	}
	return latest
}

// findDateColumns lists the expiry dates, and the dates that cannot follow the count. Of the dates whose titles do not say
// that, only the first is primary. A period such as "Week" follows all others.
func (h *header) findDateColumns() {
	h.expiryIndexes = nil
	var primaryIndexes, otherIndexes, periodIndexes []int
	hasExpiryDate, hasRowDate := false, false
	for index := range h.columns {
		switch c := &h.columns[index]; {
		case c.words.has(expiryWord):
			isDate := !c.words.has(periodWord|remarkWord|statusWord) && (c.words.has(dateWord) || !c.words.has(unknownWord)) // unlike "Days to expiry"
			// A second date may be an "Expiry alert date".
			if len(h.expiryIndexes) == 0 || isDate && (!hasExpiryDate || newTitleWords(splitWords(c.title)).hasOnly(expiryWord|dateWord)) {
				h.expiryIndexes, hasExpiryDate = append(h.expiryIndexes, index), hasExpiryDate || isDate
			}
		case !c.words.has(dateWord) || c.words.has(ignoredWord) || c.role < metadataRole || hasListedWord(c.title, futureWords):
		case strings.HasSuffix(strings.ToLower(c.title), "to date"):
		case c.words.has(periodWord):
			periodIndexes = append(periodIndexes, index)
		case !hasRowDate && c.distinction == occasionDistinction, isCountDateLabel(c.title):
			primaryIndexes, hasRowDate = append(primaryIndexes, index), hasRowDate || c.distinction == occasionDistinction
		case c.distinction == occasionDistinction:
			otherIndexes = append(otherIndexes, index)
		}
	}
	h.dateIndexes, h.primaryDateCount = slices.Concat(primaryIndexes, otherIndexes, periodIndexes), len(primaryIndexes)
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
