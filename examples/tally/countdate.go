package main

import (
	"cmp"
	"slices"
	"strings"

	"cepheid.example/ceres/examples/tally/sheet"
)

//nolint:misspell // These are not all English.
const (
	// futureWords mark a date that follows the count.
	futureWords = " next due expected planned scheduled forecast projected eta expiring prochain prochaine prevu prevue proximo proxima previsto prevista "
	// deadlineWords mark a date that may follow the count.
	deadlineWords = " estimated reorder stockout until till before retest disposal warranty contract lease deadline alert "
	// countDateWords name the count, beside the kinds of words in isCountDateLabel.
	countDateWords = " as counting stocktake report reporting inspection inspected check verification assessment audit survey visit updated entry recorded printed " +
		"inventaire comptage rapport inventario conteo recuento informe contagem relatorio "
)

// isCountDateLabel reports whether label names the date of the count or of an earlier event, as "Date" and "Date received" do.
func isCountDateLabel(label string) bool {
	t := newTitleWords(splitWords(label))
	return !t.union.has(notStockWord&^openingWord|expiryWord) && !hasListedWord(label, futureWords+deadlineWords) &&
		(t.hasOnly(dateWord|anySiteWord) || t.union.has(countWord|stockWord|inflowWord|signedWord|submissionWord) || hasListedWord(label, countDateWords))
}

// readTitleDate returns the earliest reading of the first date in a cell of a title row, or 0 if that may not be the date of the count.
func readTitleDate(row *sheet.Row, index int) int {
	text, properties := row.GetText(index), row.GetProperties(index)
	var date writtenDate
	var label string
	if !properties.IsNumber && len(text) <= maxCellSize {
		date, label = findFirstDate(text)
	} else if properties.IsNumber && properties.Format.IsDate() {
		date = parseDate(trimTime(text, true))
	}
	if date == (writtenDate{}) {
		return 0
	}
	for ; label == "" && index > 0; index-- {
		label = row.GetText(index - 1)
	}
	isFullDate := properties.IsNumber || findYear(text) != 0 && date[dayFirst]%100 != endOfMonth // unlike "June 2027" and "20/12/34"
	if !mayLabelCountDate(label, isFullDate) {
		return 0
	}
	return getPeriodStart(min(cmp.Or(date[dayFirst], date[monthFirst]), cmp.Or(date[monthFirst], date[dayFirst])))
}

// mayLabelCountDate is isCountDateLabel for a field such as "Count date" or "Printed:". Before a full date,
// any other text is accepted unless it names a later date.
func mayLabelCountDate(label string, isFullDate bool) bool {
	label = label[strings.LastIndexAny(strings.TrimRight(label, ":,;| "), ":,;|")+1:]
	lastWord := label[strings.LastIndexByte(label, ' ')+1:]
	if !isFullDate || hasListedWord(label, " date fecha ") || hasListedWord(lastWord, " end ends to ") || strings.HasSuffix(label, ":") && !hasWord(label, anySiteWord) {
		return isCountDateLabel(label)
	}
	return !hasListedWord(label, futureWords+deadlineWords) && !hasWord(label, expiryWord)
}

// findFirstDate returns the first day or month of text that has a year, and the text before it.
func findFirstDate(text string) (date writtenDate, label string) {
	const maxRangeSize = 5 // the words before the year in "January 1 to December 31, 2027"
	words := splitTokens(text)
	for start, remainingText := 0, text; start+1 < len(words); start++ {
		next := words[start:min(len(words), start+3)]
		hasYear := len(next) == 3 && (isYear(next[2]) || isYear(next[0]) && (start+3 == len(words) || !isYear(words[start+3])) || strings.Contains(text, strings.Join(next, "/")))
		yearIndex := slices.IndexFunc(words[start:], isYear)
		switch {
		case isMonthName(next[0]) && yearIndex == 1:
			date = parseDate(next[0] + " " + next[1])
		case isMonthName(next[0]) && yearIndex > 1 && yearIndex <= maxRangeSize && slices.ContainsFunc(words[start+1:start+yearIndex], isMonthName):
			date = parseDate(next[0] + " " + words[start+yearIndex])
			// The year of "December to January 2027" is not that of its start.
			if end := parseDate(strings.Join(words[start+yearIndex-2:start+yearIndex+1], " ")); end[dayFirst] < getPeriodStart(date[dayFirst]) {
				date = end
			}
		case hasYear && isDateText(strings.Join(next, " ")):
			date = parseDate(strings.Join(next, " "))
		}
		if date != (writtenDate{}) {
			return date, strings.TrimSpace(text[:len(text)-len(remainingText)+strings.Index(remainingText, next[0])])
		}
		_, remainingText = cutToken(remainingText)
	}
	return date, ""
}
