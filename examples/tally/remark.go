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
		"small medium large big adult adults child children baby babies infant infants men women girls boys mixed assorted various sizes " +
		"white brown red blue green yellow black plastic clean fresh unopened opened open loose packed boxed bagged bottled drinking " +
		"days weeks months morning afternoon evening am pm unchanged change best before wfp unicef unhcr who iom ifrc icrc msf ngo government "
	// sourceWords precede a name.
	sourceWords = " from by de par por "

	harmlessKinds = countedStatusWord | statusWord | anySiteWord | anyItemWord | anyQuantityWord | anyUnitName | unitWord | weightWord | packSizeWord | neutralWord |
		metadataWord | codeWord | lineNumberWord | categoryWord | categoryFillerWord | propertyWord | restockWord | thresholdWord | totalWord | allWord | signedWord | byWord
)

// isHarmlessRemark reports whether each word of a remark is understood. It requires that findDoubtfulWord has accepted text.
func isHarmlessRemark(text string) bool {
	if getWordKind(text).has(noWord | zeroWord) {
		return true
	}
	if prefix, number, _ := strings.Cut(text, "-"); len(prefix) <= len("GRN") && supply.AreDigits(number) && prefix == strings.ToUpper(prefix) && number != "" { // the number of a delivery note
		return true
	}
	if strings.ContainsAny(text, "0123456789") && hasWord(text, stockWord|countWord) && !hasWord(text, metadataWord) { // "80 usable"
		return false
	}
	isNameExpected, isNegated := false, false
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		kind, paddedWord := getWordKind(word), " "+strings.ToLower(word)+" "
		initial, size := utf8.DecodeRuneInString(word)
		isName := isNameExpected && unicode.IsUpper(initial)
		switch {
		case isNegated && !kind.has(notStockWord|propertyWord|remarkWord) && paddedWord != " change ": // "no more", "not clean"
			return false
		case isName, size == len(word), kind.has(harmlessKinds | notStockWord | noWord), strings.ContainsAny(word, "0123456789"), strings.Contains(harmlessWords, paddedWord):
		default:
			return false
		}
		isNameExpected = isName || isNameExpected && kind.has(neutralWord) || strings.Contains(sourceWords, paddedWord)
		isNegated = kind.has(noWord) && size < len(word)
	}
	return true
}
