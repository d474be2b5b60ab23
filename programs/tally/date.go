package main

import (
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

// precedes reports whether d ends before date starts, in each dateOrder under which both are valid.
func (d writtenDate) precedes(date writtenDate) (isEarlier bool) {
	for order := range dateOrderCount {
		if d[order] != 0 && date[order] != 0 {
			if isEarlier = d[order] < getPeriodStart(date[order]); !isEarlier {
				return false
			}
		}
	}
	return isEarlier
}

func (d writtenDate) isValid() bool { return d[dayFirst]|d[monthFirst] != 0 }

// parseCompactDate reads a date such as 09Jan2027 or 09JAN27.
func parseCompactDate(text string) writtenDate {
	day, text := cutToken(text)
	month, text := cutToken(text)
	year, text := cutToken(text)
	if text != "" || len(day) > len("09") || !isMonthName(month) || len(year) != len("27") && !isYear(year) || !supply.AreDigits(day+year) {
		return writtenDate{}
	}
	return parseDate(day + " " + month + " " + year)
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
