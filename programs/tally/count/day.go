package count

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

const (
	orderKey       = "dates"
	logKey         = "log"
	fileLogKey     = supply.FileKeyPrefix + logKey
	expiredKey     = "expired"
	fileExpiredKey = supply.FileKeyPrefix + expiredKey
	dayValue       = "day"
)

var orderValues = [dateOrderCount]string{"day-first", "month-first"}

// dateChecker compares the dates of the rows with the sheet's day, and the expiries with both.
// It keeps each result under both dateOrders, so the order is asked about only where it matters.
type dateChecker struct {
	// day is the sheet's, or 0.
	day int32
	// latest is the latest date of a row, a form's submission or a title of listed words. It stands in for a missing day.
	latest writtenDate
	// unclear is the latest date of any other title, such as "Next count: 1 July 2027". It only raises questions.
	unclear writtenDate
	// title is the latest date of a title of listed words, apart from that of an export.
	title writtenDate
	// first, last and earliestExpiry cover the counted rows.
	first, last, earliestExpiry writtenDate
	// otherDayRowNumbers has the first delivery that is not of day, and expiryRowNumbers the row of earliestExpiry.
	otherDayRowNumbers, expiryRowNumbers [dateOrderCount]int
	// isExcluded marks an order under which a date is invalid.
	isExcluded [dateOrderCount]bool
	// ambiguous is the first date that depends on the order.
	ambiguous cellReference
	// isLog means that an answer leaves out the deliveries of other days, and dropsExpired the expired rows.
	isLog, dropsExpired bool
}

// addTitle takes the date of a title such as "Stock count 9 January 2027".
//
//go:noinline
func (d *dateChecker) addTitle(text string) {
	var words []string
	for _, word := range splitWords(text[:min(len(text), maxCellSize)]) {
		if supply.AreDigits(word) || findMonth(foldWord(word)) != 0 {
			words = append(words, word)
		}
	}
	if date, form := parseDate(strings.Join(words[:min(len(words), 3)], " "), false); form == fullDate {
		date = writtenDate{cmp.Or(date[dayFirst], date[monthFirst]), cmp.Or(date[monthFirst], date[dayFirst])}
		if len(listUnknownWords(text)) > 0 {
			d.unclear = getLaterDate(d.unclear, date)
			return
		}
		earliest := min(date[dayFirst], date[monthFirst])
		d.latest = getLaterDate(d.latest, writtenDate{earliest, earliest})
		if label, _ := supply.CutWord(text); !strings.EqualFold(label, "exported") {
			d.title = getLaterDate(d.title, date)
		}
	}
}

//go:noinline
func getLaterDate(a, b writtenDate) writtenDate {
	return writtenDate{max(a[dayFirst], b[dayFirst]), max(a[monthFirst], b[monthFirst])}
}

// getDay returns the sheet's day, and records that the result depends on it.
func (t *table) getDay() int32 {
	t.usedOptions.Day = t.options.Day
	return t.dates.day
}

// readDateCell sets the date or the expiry of r from a cell that is not blank.
func (t *table) readDateCell(h *header, row *sheet.Row, index int, text string, r *record) error {
	c := &h.columns[index]
	if text != c.lastText && (c.lastText == "" || !isDittoMark(text)) {
		date, form := parseDate(text[:min(len(text), maxCellSize)], c.role == expiryRole)
		switch {
		case form == yearlessDate && t.getDay() == 0 && h.indexes[expiryRole] < 0 && t.submissions == nil:
			// Such dates only tell rows apart, and the report has them for the day that the sheet is assigned to.
		case form == yearlessDate && t.getDay() == 0:
			return fmt.Errorf("the date %q has no year; write it in full, or name the sheet's day with the argument --for-day=YYYY-MM-DD",
				text)
		case form == yearlessDate:
			date = writtenDate{moveToNearestYear(date[dayFirst], t.dates.day), moveToNearestYear(date[monthFirst], t.dates.day)}
			if isRecent(date[dayFirst], t.dates.day) || isRecent(date[monthFirst], t.dates.day) {
				break
			}
			_, err := t.askOrRefuse(fmt.Sprintf("Row %d has the date %q, without a year. Which year is meant?", row.Number,
				text), "Another year",
				makeChoices("year", "nearest", "The one in which that date is nearest to the sheet's day")...)
			if err != nil {
				return err
			}
		case form == invalidDate && c.isAnswered:
			return fmt.Errorf("%s has %.40q, which is no complete date; write it like 2027-01-31", h.describeColumn(index), text)
		case form == invalidDate:
			c.raiseDoubt(fmt.Sprintf("Row %d has %.40q, which is no complete date.", row.Number, text))
			return nil
		}
		c.lastText, c.lastDate = strings.Clone(text), t.applyOrder(date, text, row.Number)
	}
	if c.role == expiryRole {
		r.expiry, r.lotHash = c.lastDate, r.lotHash+combineHashes(uint64(c.lastDate[dayFirst]))
		return nil
	}
	t.dates.latest = getLaterDate(t.dates.latest, c.lastDate)
	if c.role == dateRole {
		r.date = c.lastDate
	}
	return nil
}

// isRecent reports whether date is in the month of day or the previous one, and not after day.
func isRecent(date, day int32) bool {
	return date != 0 && date <= day && (day/10000-date/10000)*12+day/100%100-date/100%100 <= 1
}

// moveToNearestYear takes a date of placeholderYear, or 0.
func moveToNearestYear(date, day int32) int32 {
	const halfYear, year = 600, 10000
	switch difference := date%year - day%year; {
	case date == 0:
		return 0
	case difference > halfYear:
		return day + difference - year
	case difference < -halfYear:
		return day + difference + year
	default:
		return day + difference
	}
}

// applyOrder returns a date that is valid under both orders, and the same under both if the date or an answer decides.
func (t *table) applyOrder(date writtenDate, text string, rowNumber int) writtenDate {
	if date[dayFirst] == date[monthFirst] {
		return date
	}
	for order, value := range date {
		if value == 0 {
			t.dates.isExcluded[order] = true
			return writtenDate{date[1-order], date[1-order]}
		}
	}
	if t.dates.ambiguous.rowNumber == 0 {
		t.dates.ambiguous = cellReference{strings.Clone(text), rowNumber}
	}
	for order, value := range date {
		if t.getAnswer(orderKey) == orderValues[order] {
			return writtenDate{value, value}
		}
	}
	return date
}

// hasTemplateAnswer reports whether key has value, and no answer about the file overrides that.
//
//go:noinline
func (t *table) hasTemplateAnswer(key, value string) bool {
	return len(t.options.Answers) > 0 && t.getAnswer(supply.FileKeyPrefix+key) != countValue && t.getAnswer(key) == value
}

// checkRowDates returns the reason why an answer leaves out a row of another day or an expired one, or noReason.
func (t *table) checkRowDates(r *record) (skipReason, error) {
	d, kind := &t.dates, t.header.getKind()
	hasDates := r.date[dayFirst] != 0 || t.header.indexes[dateRole] >= 0
	isDelivery := t.hasDeliveryRows()
	// Stock that was counted on an earlier day is still stock, unless the sheet is a log of daily counts.
	if hasDates && kind.isStock() && d.day != 0 && (r.date[dayFirst] != d.day || r.date[monthFirst] != d.day) {
		t.mayUseAnswers = true
	}
	if hasDates && (isDelivery || kind.isStock() && t.options.Answers[logKey] == dayValue) && t.getDay() != 0 {
		t.usedOptions.IsDelivery = t.usedOptions.IsDelivery || kind == plainKind
		d.isLog = d.isLog || t.hasTemplateAnswer(logKey, dayValue)
		if d.isLog && r.date[dayFirst] == 0 {
			return noReason, errors.New("it has no date, which each row of a running log needs")
		} else if d.isLog && r.date[dayFirst] != d.day && r.date[monthFirst] != d.day {
			if isDelivery && r.date[dayFirst] < d.day {
				t.log.earlier = addDigests(t.log.earlier, r)
			}
			return otherDayReason, nil
		}
		for order, date := range r.date {
			if date != 0 && date != d.day && isDelivery {
				d.otherDayRowNumbers[order] = cmp.Or(d.otherDayRowNumbers[order], r.rowNumber)
			}
		}
	}
	if r.expiry[dayFirst] != 0 && t.isExpired(r.expiry, dayFirst) && t.isExpired(r.expiry, monthFirst) &&
		t.hasTemplateAnswer(expiredKey, skipValue) {
		d.dropsExpired = true
		return expiredReason, nil
	}
	return noReason, nil
}

//go:noinline
func (t *table) isExpired(expiry writtenDate, order dateOrder) bool {
	return expiry[order] != 0 && expiry[order] < cmp.Or(t.getDay(), t.dates.latest[order])
}

func (d *dateChecker) addCountedRow(r *record) {
	for order := range dateOrderCount {
		if date := r.date[order]; date != 0 {
			d.first[order], d.last[order] = min(cmp.Or(d.first[order], date), date), max(d.last[order], date)
		}
		expiry := r.expiry[order]
		if expiry != 0 && (d.earliestExpiry[order] == 0 || expiry < d.earliestExpiry[order]) && !r.quantity.isZero() &&
			!r.quantity.isNegative() {
			d.earliestExpiry[order], d.expiryRowNumbers[order] = expiry, r.rowNumber
		}
	}
}

// listOrders returns the one order that the sheet's dates allow, twice, or else both.
func (d *dateChecker) listOrders() (dateOrder, dateOrder) {
	isExcluded := d.isExcluded
	if isExcluded[dayFirst] == isExcluded[monthFirst] { // all deliveries may be of the sheet's day under one order
		isExcluded = [dateOrderCount]bool{d.otherDayRowNumbers[dayFirst] != 0, d.otherDayRowNumbers[monthFirst] != 0}
	}
	switch {
	case isExcluded[dayFirst] == isExcluded[monthFirst]:
		return dayFirst, monthFirst
	case isExcluded[dayFirst]:
		return monthFirst, monthFirst
	}
	return dayFirst, dayFirst
}

// checkDates follows the last row.
func (t *table) checkDates() error {
	d := &t.dates
	order, otherOrder := d.listOrders()
	d.latest = getLaterDate(d.latest, d.unclear)
	isExpired, isExpiredOtherwise := t.isExpired(d.earliestExpiry, order), t.isExpired(d.earliestExpiry, otherOrder)
	dependsOnOrder := d.isLog || isExpired != isExpiredOtherwise || isExpired && t.hasTemplateAnswer(expiredKey, skipValue)
	if d.ambiguous.rowNumber != 0 && (dependsOnOrder || t.options.Answers[orderKey] != "") {
		text := fmt.Sprintf("Row %d has the date %.40q. Which comes first in such dates?", d.ambiguous.rowNumber, d.ambiguous.text)
		if t.ask(text, makeChoices(orderKey, orderValues[dayFirst], "The day", orderValues[monthFirst], "The month")...) == "" {
			return nil
		}
	}
	for order, isExcluded := range d.isExcluded {
		if isExcluded && d.ambiguous.rowNumber != 0 && t.options.Answers[orderKey] == orderValues[order] {
			return fmt.Errorf("the answer about dates is %s, but the sheet has one that cannot be; write its dates like 2027-01-31",
				orderValues[order])
		}
	}
	if rowNumber := d.otherDayRowNumbers[order]; rowNumber != 0 || d.isLog {
		text := fmt.Sprintf("The sheet is for %s, and can have rows of other days. Which rows count?", t.options.Day)
		if rowNumber != 0 {
			text = fmt.Sprintf("The sheet is for %s, but the delivery in row %d is of another day. Which rows count?",
				t.options.Day, rowNumber)
		}
		t.ask(text, supply.Choice{Key: logKey, Value: dayValue,
			Text: "Only those of the sheet's day: it is a running log, which is sent each day"},
			supply.Choice{Key: fileLogKey, Value: countValue, Text: "All rows of this file: no other sheet has reported them"})
	}
	if isExpiredOtherwise {
		order = otherOrder
	}
	if isExpired = isExpired || isExpiredOtherwise; isExpired || d.dropsExpired {
		text := "Some goods have passed their expiry date. Do they count?"
		if isExpired {
			text = fmt.Sprintf("The goods in row %d have the expiry %s, before the sheet's day or one of its dates. Do expired goods count?",
				d.expiryRowNumbers[order],
				formatDate(d.earliestExpiry[order]))
		}
		value := t.ask(text, supply.Choice{Key: expiredKey, Value: skipValue, Text: "No, leave out the rows that have expired"},
			supply.Choice{Key: fileExpiredKey, Value: countValue, Text: "Yes, those in this file can still be used"})
		if value == skipValue && isExpired {
			return fmt.Errorf("row %d: its goods expired on %s, before another date of the sheet; delete it, or name the sheet's day",
				d.expiryRowNumbers[order], formatDate(d.earliestExpiry[order]))
		}
	}
	return nil
}

// checkSheetDate asks about undated deliveries under a title of another day, and about stock that was counted before
// the previous day. Either may be the wrong file. The balance of a ledger holds on any later day.
func (t *table) checkSheetDate() error {
	d, h := &t.dates, t.header
	date, isDelivery := d.title, t.hasDeliveryRows()
	isOtherDay := func(date int32) bool { return date != d.day && (isDelivery || date < getPreviousDay(d.day)) }
	if index := h.indexes[dateRole]; d.last[dayFirst] != 0 && isDelivery || t.repeats.hasNegativeRow && !isDelivery {
		return nil
	} else if index >= 0 && h.columns[index].kind != receivedKind {
		date = getLaterDate(date, d.last)
	}
	date = cmp.Or(date, d.unclear)
	if d.day == 0 || date[dayFirst] == 0 || !isOtherDay(date[dayFirst]) || !isOtherDay(date[monthFirst]) {
		return nil
	}
	t.usedOptions.Day, t.usedOptions.IsDelivery = t.options.Day, t.options.IsDelivery && h.getKind() == plainKind
	_, err := t.askOrRefuse(
		fmt.Sprintf("The sheet is for %s, but it is dated %s. Is it the right file?", t.options.Day, formatDate(date[dayFirst])),
		"No, it belongs to another day or has the wrong date",
		makeChoices(supply.FileKeyPrefix+"date", countValue, "Yes, count it for the sheet's day")...)
	return err
}

// formatRange covers both orders if the sheet allows both.
func (d *dateChecker) formatRange() (first, last, earliestExpiry string) {
	a, b := d.listOrders()
	return formatDate(min(d.first[a], d.first[b])), formatDate(max(d.last[a], d.last[b])), formatDate(min(d.earliestExpiry[a],
		d.earliestExpiry[b]))
}
