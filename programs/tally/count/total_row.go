package count

import (
	"cmp"
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// nameClass is what the words of a site or an item say about its row.
type nameClass uint8

const (
	unclassifiedName nameClass = iota
	plainName
	// doubtfulName may be a name, a total or goods that are not on hand.
	doubtfulName
	// totalLabel is a listed label such as "Grand total" or "Total rice".
	totalLabel
)

// isDoubtfulName tests a name without a totalWord.
func (t *table) isDoubtfulName(text string, target role) bool {
	first, rest := supply.CutWord(text)
	if target == siteRole {
		index := strings.LastIndexAny(text, "+&") // "North + South"
		isCombined := index > 0 && t.sums.sites.byFolded[supply.FoldName(text[index+1:])] != nil
		return sumWords.hasCell(first) || warningWords.hasWordOf(text) || isCombined ||
			first == text && (otherCells.hasCell(text) || areaTitles.hasCell(text))
	}
	// "- wet" and "of which wet" are a part of the row above, and "Rice (wet)" is not for use. "Wet wipes" is an item.
	second, _ := supply.CutWord(rest)
	qualifierIndex := max(strings.LastIndexAny(text, "(,"), strings.LastIndex(text, " - "))
	return sumWords.hasCell(first) && (second == "" || isListedUnit(rest)) ||
		second == "" && (otherCells.hasCell(text) || warningWords.hasCell(text)) ||
		strings.HasPrefix(text, "- ") || qualifierIndex >= 0 && warningWords.hasWordOf(text[qualifierIndex:]) ||
		second != "" && (partWords.hasCell(first) || strings.EqualFold(first, "of") && strings.EqualFold(second, "which"))
}

// classifyName returns the class of text, and the site or item of a label such as "Total rice".
func (t *table) classifyName(text string, target role) (class nameClass, subject *term) {
	first, _ := supply.CutWord(text)
	class = doubtfulName
	if !totalWords.hasWordOf(text) {
		if !t.isDoubtfulName(text, target) {
			class = plainName
		}
		if !totalFillers.hasCell(first) {
			return class, nil
		}
	}
	words, otherWords := splitWords(text), ""
	hasTotalWord := false
	for _, word := range words {
		if totalWords.hasCell(word) {
			hasTotalWord = true
		} else if !totalFillers.hasCell(word) {
			otherWords += " " + word
		}
	}
	if otherWords == "" && (hasTotalWord || len(words) > 1 && sumWords.hasCell(first)) {
		return totalLabel, nil
	}
	folded := supply.FoldName(otherWords)
	if subject = cmp.Or(t.sums.sites.byFolded[folded], t.sums.items.byFolded[folded]); hasTotalWord && subject != nil &&
		subject.isCounted {
		return totalLabel, subject
	}
	return class, nil
}

func (t *table) classifyTerm(name *term, target role) nameClass {
	if name.class == unclassifiedName {
		name.class, name.target = t.classifyName(name.spelling, target)
		if len(t.options.Answers) > 0 && name.spelling != "" && t.getAnswer(getNameKey(name.spelling)) != "" {
			name.class = doubtfulName
		}
	}
	return name.class
}

// isTotalRow reports whether a row is the sheet's own total without a question: it has a listed label or sums its column,
// and it either lacks a site or an item, or equals the rows above it.
func (t *table) isTotalRow(row *sheet.Row, r *record) bool {
	h, sums := t.header, t.sums
	site, item := sums.internTerm(&sums.sites, r.name.Site), sums.internTerm(&sums.items, r.name.Item)
	if site.class == plainName && item.class == plainName && row.Delimiter != "" && r.name.Item != "" &&
		(h.indexes[siteRole] == 0 || h.indexes[itemRole] == 0 || startsWithNumber(row.Cells[0])) {
		return false // the usual case: no cell can have a label
	}
	isSiteLabel, isItemLabel := t.classifyTerm(site, siteRole) == totalLabel, t.classifyTerm(item, itemRole) == totalLabel
	label := ""
	if row.GetProperties(h.indexes[quantityRole]).IsColumnSum {
		label = "a column sum"
	}
	for index, cell := range row.Cells {
		// In a whole row, a label in any other column than the first raises that column's question.
		if cell != "" && (index == 0 || r.name.Item == "") && index != h.indexes[siteRole] && index != h.indexes[itemRole] &&
			!startsWithNumber(cell) {
			if class, _ := t.classifyName(cell[:min(len(cell), maxCellSize)], itemRole); class == totalLabel {
				label = fmt.Sprintf("%.40q", sheet.CleanText(cell))
			}
		}
	}
	hasLabel := isSiteLabel || isItemLabel || label != ""
	if !hasLabel && (r.name.Item != "" || !r.quantity.isNumber() || r.quantity.isZero()) {
		return false
	}
	candidates := []*term{site.target, item.target, item}
	if isItemLabel || r.name.Item == "" {
		candidates = append(candidates, site, &sums.all)
	}
	isSum := false
	for _, candidate := range candidates {
		isSum = isSum || candidate != nil && candidate.isCounted && candidate.hasSum(&r.quantity)
	}
	isTotal := hasLabel && (r.name.Item == "" || r.name.Site == "" && (isItemLabel || isSum)) ||
		isSum && (isSiteLabel || isItemLabel) || isSiteLabel && isItemLabel
	if !isTotal && !isSiteLabel && !isItemLabel && (hasLabel || isSum) {
		text := fmt.Sprintf("Row %d, with %.40q, has %s. Is it a total of other rows?", row.Number, r.name.Item, label)
		key := "row:" + makeKeyPart(r.name.Site+" "+r.name.Item+" "+label)
		choices := makeChoices(key, skipValue, "Yes, leave it out", countValue, "No, count it")
		if !hasLabel {
			text = fmt.Sprintf("Row %d has no item, and its quantity is the sum of the rows above it. Are such rows totals?", row.Number)
			choices = makeChoices("sums", skipValue, "Yes, leave them out", countValue, "No, the item was forgotten")
		}
		isTotal = t.ask(text, choices...) == skipValue
	}
	// A person may have said that the label is a name.
	t.mayUseAnswers = t.mayUseAnswers || isTotal && r.name.Site != "" && r.name.Item != ""
	for _, candidate := range candidates {
		if isTotal && candidate != nil {
			candidate.subtotal = quantities{}
		}
	}
	return isTotal
}

//go:noinline
func getNameKey(name string) string { return "name:" + makeKeyPart(name) }

// isNameExcluded asks about a site or an item that is not a plain name.
func (t *table) isNameExcluded(name *term, target role, rowNumber int) bool {
	if t.classifyTerm(name, target) != plainName && !name.isAsked {
		t.askAboutName(name, target, fmt.Sprintf("Row %d has the %s %.60q.", rowNumber, roleNames[target], name.spelling))
	}
	return name.isExcluded
}

func (t *table) askAboutName(name *term, target role, observation string, otherChoices ...supply.Choice) {
	question := " Is that the name of one site?"
	if target == itemRole {
		question = " Is that an item of its own, which can be used?"
	}
	choices := makeChoices(getNameKey(name.spelling), countValue, "Yes, count its rows",
		skipValue, "No, it is a total of other rows, or goods that are spoiled or not on hand: leave out its rows")
	name.isAsked, name.isExcluded = true, t.ask(observation+question, append(choices, otherChoices...)...) == skipValue
}
