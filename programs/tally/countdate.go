package main

import (
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// A label is understood only if each of its words is in one of these lists, so that "Next count date" and "Expiry alert date" are not.
//
//nolint:misspell // These are not all English.
const (
	// receiptDateWords label the day of a delivery.
	receiptDateWords = " date fecha data дата day of on the de du d del do da la received receipt reception recepcion recebimento recu recibido "
	// countDateWords label a day that is not later than that of the count.
	countDateWords = receiptDateWords + "count counted stock stocktake take inventory inventaire inventario comptage conteo contagem report reported reporting rapport " +
		"updated verified checked observation visit as at today submission timestamp time month physical daily weekly monthly sheet hand deliveries "
	// dateMarkerWords tell the title of a date from "Receipt" or "Time".
	dateMarkerWords = " date fecha data дата day today timestamp submission month updated on as "
	// expiryTitleWords may accompany an expiryWord.
	expiryTitleWords = " date fecha data дата of on the de du d del do da la batch lot lote item product earliest nearest "
	// pastEventWords title a date that precedes the count and is no expiry.
	pastEventWords = " manufacture manufactured manufacturing mfg mfd made production fabrication fabricacion packed delivery delivered arrival start previous "
	// maxGregorianDate excludes the years of the Nepali and Thai calendars.
	maxGregorianDate = 2070_00_00
)

// countDate is a column whose dates are not later than that of the count.
type countDate struct {
	index int
	// date is the last one so far, in the row rowNumber.
	date      writtenDate
	rowNumber int
	// undatedExpiry is the earliest expiry of the rows above the first date, in the row undatedRowNumber.
	undatedExpiry    writtenDate
	undatedRowNumber int
}

// normalizeLabel returns the lower-case words of text, with a space on each side.
//
//go:noinline
func normalizeLabel(text string) string {
	return " " + strings.ToLower(strings.Join(splitWords(text), " ")) + " "
}

// replacePhrases replaces the first of phrases that label has with word. Commas separate phrases.
//
//go:noinline
func replacePhrases(label, phrases, word string) string {
	for phrases != "" {
		var phrase string
		phrase, phrases, _ = strings.Cut(phrases, ",")
		if before, after, isFound := strings.Cut(label, " "+phrase+" "); isFound {
			return before + " " + word + " " + after
		}
	}
	return label
}

// hasOnlyListedWords reports whether each word of text is in list or has one of kinds.
func hasOnlyListedWords(text, list string, kinds wordKind) bool {
	for _, word := range splitWords(text) {
		if !isListed(word, list) && !getWordKind(word).has(kinds) {
			return false
		}
	}
	return true
}

// listDateColumns sets h.countDates and h.certainExpiryIndexes. A delivery is dated by its receipt, and not by a later report.
func (h *header) listDateColumns() {
	h.countDates, h.certainExpiryIndexes = nil, nil
	dateWords := countDateWords
	if h.getQuantityKind() == deliveryKind {
		dateWords = receiptDateWords
	}
	var labels []string
	for index := range h.columns {
		title := h.columns[index].title
		if h.submissionIndex >= 0 {
			_, title = cutGroup(title)
		}
		label := normalizeLabel(title)
		labels = append(labels, label)
		label = replacePhrases(label, "best before end,best before,best by,use by,use before,sell by", "expiry")
		if hasWord(label, expiryWord) && hasOnlyListedWords(label, expiryTitleWords, expiryWord) {
			h.certainExpiryIndexes = append(h.certainExpiryIndexes, index)
		}
	}
	for index := 0; index < len(labels) && h.expiryIndex+len(h.certainExpiryIndexes) >= 0; index++ {
		label := replacePhrases(labels[index], "last updated,last update,last count,last counted,last verified,last checked,week ending", "updated")
		h.columns[index].isPastEvent = hasListedWord(label, pastEventWords)
		if h.columns[index].role > quantityRole && hasListedWord(label, dateMarkerWords) && hasOnlyListedWords(label, dateWords, 0) {
			h.countDates = append(h.countDates, countDate{index: index})
		}
	}
}

func (h *header) isCountDate(index int) bool {
	return slices.ContainsFunc(h.countDates, func(c countDate) bool { return c.index == index })
}

func (h *header) hasKnownDateTitle(index int) bool {
	return h.isCountDate(index) || slices.Contains(h.certainExpiryIndexes, index)
}

// parseCertainDate reads text that is one date and nothing else. It has a day, or a month's name and a year of four digits.
func parseCertainDate(text string) writtenDate {
	tokens, monthCount := splitTokens(text), 0
	tokens = slices.DeleteFunc(tokens, func(token string) bool { return isListed(token, " de of ") })
	for _, token := range tokens {
		if isMonthName(token) {
			monthCount++
		} else if !supply.AreDigits(token) {
			return writtenDate{}
		}
	}
	if monthCount > 1 || len(tokens) != 3 && (len(tokens) != 2 || monthCount == 0 || !isYear(tokens[1])) {
		return writtenDate{}
	}
	return parseDate(strings.Join(tokens, " "))
}

// findLastYear returns the end of the latest year of four digits in text.
func findLastYear(text string) (date writtenDate) {
	for _, token := range splitTokens(text) {
		if year := parseDate(token); isYear(token) && year[dayFirst] > date[dayFirst] {
			date = year
		}
	}
	return date
}

// titleDate finds the date of the count in the title rows.
type titleDate struct {
	date writtenDate
	// otherDate is the latest date or year in any other text, as YYYYMMDD.
	otherDate int
	// hasOtherLabel means that the last text would give a date that follows it another meaning.
	hasOtherLabel bool
}

func (t *titleDate) addRow(row *sheet.Row) {
	cellCount := 0
	for index := range row.Cells {
		text := row.GetText(index)
		if text == "" {
			continue
		}
		cellCount++
		if properties := row.GetProperties(index); properties.IsNumber && properties.Format.IsDate() {
			t.addDate(parseDate(trimTime(text, true)), false)
			continue
		}
		for isFound := true; isFound; {
			var clause string
			clause, text, isFound = strings.Cut(text, " - ")
			t.addClause(clause)
		}
	}
	t.hasOtherLabel = t.hasOtherLabel || cellCount > 1 // the next row may have the values of these labels
}

func (t *titleDate) addClause(text string) {
	hasLabel := false
	for word, remainingText := cutWord(text); word != "" && isListed(word, countDateWords); word, remainingText = cutWord(text) {
		text, hasLabel = remainingText, true
	}
	text = strings.TrimLeft(text, ":, ")
	if date := parseCertainDate(trimTime(text, false)); date.isValid() {
		t.addDate(date, hasLabel)
		return
	}
	t.hasOtherLabel = text != ""
	tokens := splitTokens(text)
	other := parseCertainDate(strings.Join(tokens[max(0, len(tokens)-3):], " "))
	if !other.isValid() {
		other = findLastYear(text)
	}
	t.otherDate = max(t.otherDate, other[dayFirst], other[monthFirst])
}

// addDate keeps the first date of a count.
func (t *titleDate) addDate(date writtenDate, hasLabel bool) {
	latest := max(date[dayFirst], date[monthFirst])
	if (hasLabel || !t.hasOtherLabel) && !t.date.isValid() && latest < maxGregorianDate {
		t.date = date
	} else {
		t.otherDate = max(t.otherDate, latest)
	}
	t.hasOtherLabel = true
}
