package count

import (
	"fmt"
	"strconv"
	"strings"
	"time"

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
type writtenDate [dateOrderCount]int32

// dateForm says how much of a date a cell has.
type dateForm int

const (
	invalidDate dateForm = iota
	fullDate
	// yearlessDate has the year placeholderYear.
	yearlessDate
)

// placeholderYear is a leap year that no sheet has.
const placeholderYear = 1904

// monthNames has the English, French, Spanish, Portuguese, Russian and Ukrainian names and abbreviations of each month.
//
//nolint:misspell // These are not all English.
var monthNames = [...]string{
	"jan january janv janvier ene enero janeiro января січня", "feb february fev fevr fevrier febrero fevereiro февраля лютого",
	"mar march mars marzo marco марта березня", "apr april avr avril abr abril апреля квітня", "may mai mayo maio мая травня",
	"jun june juin junio junho июня червня", "jul july juil juillet julio julho июля липня", "aug august aout ago agosto августа серпня",
	"sep sept september septembre septiembre setembro сентября вересня", "oct october octobre octubre outubro октября жовтня",
	"nov november novembre noviembre novembro ноября листопада", "dec december decembre dic diciembre dez dezembro декабря грудня",
}

const weekdays = "mon tue wed thu fri sat sun monday tuesday wednesday thursday friday saturday sunday"

// findMonth takes a result of foldWord, and returns 1 to 12, or 0.
//
//go:noinline
func findMonth(word string) int {
	for index, names := range &monthNames {
		if len(word) >= len("jan") && supply.IsListed(word, names) {
			return index + 1
		}
	}
	return 0
}

// parseDate reads a date, and ignores a time after it. If isExpiry is set, a month with a year stands for its last day.
func parseDate(text string, isExpiry bool) (writtenDate, dateForm) {
	if !supply.IsASCII(text) {
		text = strings.Map(convertDigit, text)
	}
	if colon := strings.IndexByte(text, ':'); colon >= 0 {
		text = text[:max(0, strings.LastIndexAny(text[:colon], "T "))]
	}
	const serialSize = len("46396")
	if serial, fraction, _ := strings.Cut(text, "."); len(serial) == serialSize && supply.AreDigits(serial) &&
		supply.AreDigits(fraction) {
		const unixEpochSerial, secondsPerDay = 25569, 86400
		days, _ := strconv.Atoi(serial)
		year, month, day := time.Unix(int64(days-unixEpochSerial)*secondsPerDay, 0).UTC().Date()
		return makeDate(encodeDate(year, int(month), day), fullDate)
	}
	var numbers [3]int
	count, month := 0, 0
	for word, remainingText := supply.CutWord(text); word != ""; word, remainingText = supply.CutWord(remainingText) {
		if number, err := strconv.Atoi(word); err == nil && count < len(numbers) {
			numbers[count], count = number, count+1
		} else if word = foldWord(word); month == 0 && findMonth(word) != 0 {
			month = findMonth(word)
		} else if !supply.IsListed(word, "st nd rd th de of") && !supply.IsListed(word, weekdays) {
			return writtenDate{}, invalidDate
		}
	}
	first, second, third := numbers[0], numbers[1], numbers[2]
	switch {
	case month == 0 && count == 1 && len(text) == len("20270109"):
		return makeDate(encodeDate(first/10000, first/100%100, first%100), fullDate)
	case month == 0 && count == 3 && first > 99:
		return makeDate(encodeDate(first, second, third), fullDate)
	case month == 0 && count == 3:
		return makeOrderedDate(encodeDate(third, second, first), encodeDate(third, first, second), fullDate)
	case month != 0 && count == 2 && first > 99:
		return makeDate(encodeDate(first, month, second), fullDate)
	case month != 0 && count == 2:
		return makeDate(encodeDate(second, month, first), fullDate)
	case isExpiry && month == 0 && count == 2 && max(first, second) > 99:
		return makeDate(encodeMonthEnd(max(first, second), min(first, second)), fullDate)
	case isExpiry && month != 0 && count == 1 && (first > 99 || !startsWithNumber(text)): // "Dec-26"
		return makeDate(encodeMonthEnd(first, month), fullDate)
	case !isExpiry && month != 0 && count == 1:
		return makeDate(encodeDate(placeholderYear, month, first), yearlessDate)
	case !isExpiry && month == 0 && count == 2:
		return makeOrderedDate(encodeDate(placeholderYear, second, first), encodeDate(placeholderYear, first, second), yearlessDate)
	}
	return writtenDate{}, invalidDate
}

// makeDate returns a date that is the same under each dateOrder.
//
//go:noinline
func makeDate(date int32, form dateForm) (writtenDate, dateForm) {
	return makeOrderedDate(date, date, form)
}

func makeOrderedDate(withDayFirst, withMonthFirst int32, form dateForm) (writtenDate, dateForm) {
	if withDayFirst|withMonthFirst == 0 {
		form = invalidDate
	}
	return writtenDate{withDayFirst, withMonthFirst}, form
}

// encodeDate returns 0 if there is no such day. A year of two digits is of this century.
func encodeDate(year, month, day int) int32 {
	if year < 100 {
		year += 2000
	}
	if year < 1900 || year > 9999 || month < 1 || month > 12 || day < 1 || day > countDays(year, month) {
		return 0
	}
	return int32(year*10000 + month*100 + day)
}

//go:noinline
func encodeMonthEnd(year, month int) int32 { return encodeDate(year, month, countDays(year, month)) }

//go:noinline
func countDays(year, month int) int {
	return time.Date(year, time.Month(month+1), 0, 0, 0, 0, 0, time.UTC).Day()
}

func getPreviousDay(date int32) int32 {
	year, month, day := time.Date(int(date/10000), time.Month(date/100%100), int(date%100)-1, 0, 0, 0, 0, time.UTC).Date()
	return encodeDate(year, int(month), day)
}

// formatDate returns YYYY-MM-DD, --MM-DD for a date without a year, or "" for 0.
//
//go:noinline
func formatDate(date int32) string {
	if date == 0 {
		return ""
	} else if date/10000 == placeholderYear {
		return fmt.Sprintf("--%02d-%02d", date/100%100, date%100)
	}
	return fmt.Sprintf("%04d-%02d-%02d", date/10000, date/100%100, date%100)
}
