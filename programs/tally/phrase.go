package main

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

const (
	// notStockWord says that goods are absent, unusable, or those of an earlier count.
	notStockWord = plannedWord | outflowWord | lossWord | cancelledWord | openingWord
	onHandWord   = stockWord | closingWord | remainderWord
	// countedStatusWord is any word that the status of a counted row may have.
	countedStatusWord = onHandWord | inflowWord | usableWord | yesWord
)

// findDoubtfulWord returns the first word of free text that has one of the kinds,
// or a negation such as "not received". It returns "" if there is none.
func findDoubtfulWord(text string, kinds wordKind) string {
	previous, isNegated := "", false
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		kind := getWordKind(word)
		switch {
		case isNegated && (kind.has(countedStatusWord|countWord) && !kind.has(neutralWord) || strings.EqualFold(word, "use")):
			return "not " + word
		case kind.has(inflowWord) && (strings.EqualFold(previous, "be") || strings.EqualFold(previous, "for") || strings.EqualFold(previous, "in")): // "to be delivered"
			return previous + " " + word
		case !kind.has(kinds), isNegated && kind.has(lossWord|outflowWord), strings.EqualFold(previous, "running"): // "not damaged", "running out"
		default:
			// "Transit centre" and "Distribution point" are sites.
			if next, _ := cutWord(remainingText); !kind.has(transitWord|neutralWord) || !getWordKind(next).has(anySiteWord) {
				return word
			}
		}
		previous, isNegated = word, kind.has(noWord) && len(word) > 1 || isNegated && kind.has(neutralWord)
	}
	return ""
}

// checkHeading refuses a title, a worksheet name or a comment which says that the quantities of h are not stock.
func checkHeading(h *header, text string) error {
	kinds := notStockWord &^ openingWord
	if h.getQuantityKind() != plainKind {
		kinds = lossWord | cancelledWord // the column's own title prevails over "Stock and needs"
	}
	if isSignature(text) {
		_, text = cutWord(text) // "Issued by"
	}
	word := findDoubtfulWord(text, kinds)
	if word == "" {
		return nil
	}
	return fmt.Errorf("says %q, so the quantities may not be stock on hand or received; delete what is not, and then that word", word)
}

// checkSiteName refuses a site such as "District", "North + South", "In transit" or "North (expired)", whose rows would add to an item's total.
func checkSiteName(site string, sites *termIndex) error {
	if index := strings.LastIndexAny(site, "+&"); index > 0 && sites.byFolded[supply.FoldName(site[index+1:])] != nil || getWordKind(site).has(areaWord) {
		return makeUnclearTotalError("the site column", site)
	}
	if isNotStockName(site) {
		return fmt.Errorf("the site %q may mean that the row is not on hand; delete the row, or rename the site", site)
	}
	return nil
}

// isNotStockName reports whether a name, or its last part, has only words such as "in transit".
func isNotStockName(name string) bool {
	if findDoubtfulWord(name, notStockWord) == "" || strings.EqualFold(name, "Will") {
		return false
	}
	t := newTitleWords(splitWords(name[strings.LastIndexAny(name, "([-,:/")+1:]))
	return t.union.has(notStockWord|noWord) && t.hasOnly(notStockWord|noWord|stateWord|anyItemWord)
}

func hasWord(text string, kinds wordKind) bool {
	for word, remainingText := cutWord(text); word != ""; word, remainingText = cutWord(remainingText) {
		if getWordKind(word).has(kinds) {
			return true
		}
	}
	return false
}
