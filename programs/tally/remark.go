package main

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/internal/crew/supply"
)

// Words that leave a row's quantity as it is. They are not in wordTable, which every job builds.
const (
	harmlessWords = " an and or with as has been it we our this that about approx approximately please soon urgently still running asap " +
		"donated donation gift supplied provided from kept inside main tents rooms shelves pharmacy clinic school office fridge freezer cool chain " +
		"high small medium large big adult adults child children baby babies infant infants men women girls boys mixed assorted various sizes " +
		"white brown red blue green yellow black plastic clean fresh unopened opened open loose packed boxed bagged bottled drinking " +
		"days weeks months morning afternoon evening am pm unchanged change best before wfp unicef unhcr who iom ifrc icrc msf ngo government "
	// defectWords mean a loss beside a number, as in "WET:20".
	defectWords         = " wet damp rot rotted old mold mould torn leak leaking decayed "
	minSerialDigitCount = 5
	// sourceWords precede a name.
	sourceWords = " from by de par por "

	harmlessKinds = countedStatusWord | statusWord | anySiteWord | anyItemWord | anyQuantityWord | anyUnitName | unitWord | weightWord | packSizeWord | neutralWord |
		metadataWord | codeWord | lineNumberWord | categoryWord | categoryFillerWord | propertyWord | restockWord | thresholdWord | totalWord | allWord | signedWord | byWord
)

// isDocumentNumber matches "DN 17" and "WFP/DN/2027-017": abbreviations and numbers, of which the last is a number.
func isDocumentNumber(text string) (endsWithNumber bool) {
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		endsWithNumber = strings.ContainsAny(word, "0123456789")
		if !endsWithNumber && (len(word) > len("GRN") || word != strings.ToUpper(word) && len(word) > len("No")) {
			return false
		}
	}
	return endsWithNumber
}

// mayBeLabelledCount reports whether a text with digits has a word for goods that are not stock, as "WET:20" and "20wet" do.
// A serial number such as 017 or 2027-17 makes it a code, unless it has a colon or an equals sign.
func mayBeLabelledCount(text string) bool {
	digitCount, hasWord := 0, false
	for word, remainingText := cutToken(text); word != ""; word, remainingText = cutToken(remainingText) {
		if supply.AreDigits(word) {
			digitCount += len(word)
			if word[0] == '0' && len(word) > 1 {
				digitCount += minSerialDigitCount
			}
		} else if kind := getWordKind(word); kind.has(notStockWord) && !kind.has(harmlessKinds) || isListed(word, defectWords) {
			hasWord = true
		}
	}
	return hasWord && (digitCount < minSerialDigitCount || strings.ContainsAny(text, ":="))
}

// hasDefectCount matches "WET:20" anywhere in text, and "20 wet" as all of it. Unlike mayBeLabelledCount, it
// suits a column that may have names or codes, such as "12 Old Road" and "WET-2".
func hasDefectCount(text string) bool {
	if !strings.ContainsAny(text, ":=") && (text[0]-'1' > 8 || text[len(text)-1]-'0' < 10) {
		return false
	}
	for word, remainingText := cutToken(text); word != ""; word, remainingText = cutToken(remainingText) {
		before, after := strings.TrimSpace(text[:len(text)-len(remainingText)-len(word)]), strings.TrimLeft(remainingText, " ")
		count := before
		if strings.IndexAny(after, ":=") == 0 {
			count, _ = cutToken(after)
		} else if after != "" {
			continue
		}
		if count != "" && supply.AreDigits(count) && count[0] != '0' && !isYear(count) &&
			(getWordKind(word).has(lossWord) || isListed(word, defectWords) && !strings.EqualFold(word, "old")) {
			return true
		}
	}
	return false
}

// hasExpectedValue reports whether text is what a title such as "Delivery note" or "Observation date" asks for, and so no remark.
func (c *column) hasExpectedValue(text string) bool {
	if c.words.has(dateWord | expiryWord) {
		for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
			if findMonth(word) == 0 && !strings.ContainsAny(word, "0123456789") {
				return false
			}
		}
		if isDateText(text) {
			return true
		}
		words := splitWords(text) // "9 Januari 2027"
		return len(words) == 3 && isYear(words[2]) && startsWithNumber(text) && findMonth(words[1]) != 0
	}
	return c.isWaybill && isDocumentNumber(text) && !mayBeLabelledCount(text)
}

// isHarmlessRemark reports whether each word of a remark is understood. It requires that findDoubtfulWord has accepted text.
func isHarmlessRemark(text string) bool {
	if getWordKind(text).has(noWord | zeroWord) {
		return true
	}
	if isDocumentNumber(text) && !strings.Contains(text, " ") && text == strings.ToUpper(text) {
		return !mayBeLabelledCount(text)
	}
	if strings.ContainsAny(text, "0123456789") && hasWord(text, stockWord|countWord) && !hasWord(text, metadataWord) { // "80 usable"
		return false
	}
	isNameExpected, isNegated := false, false
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		if !isNegated && supply.AreDigits(word) {
			isNameExpected = false
			continue
		}
		kind, paddedWord := getWordKind(word), " "+strings.ToLower(word)+" "
		initial, size := utf8.DecodeRuneInString(word)
		isName := isNameExpected && unicode.IsUpper(initial)
		switch {
		case isNegated && !kind.has(notStockWord|propertyWord|remarkWord) && paddedWord != " change ": // "no more", "not clean"
			return false
		case isName, size == len(word), kind.has(harmlessKinds | notStockWord | noWord), strings.Contains(harmlessWords, paddedWord):
		case strings.ContainsAny(word, "0123456789") && !mayBeLabelledCount(word):
		default:
			return false
		}
		isNameExpected = isName || isNameExpected && kind.has(neutralWord) || strings.Contains(sourceWords, paddedWord)
		isNegated = kind.has(noWord) && size < len(word)
	}
	return true
}
