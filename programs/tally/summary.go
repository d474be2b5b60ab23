package main

import (
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// totalLabel is a cell that marks its row as the sheet's own total.
type totalLabel struct {
	columnIndex int
	text        string
	// subject is the folded rest of the label: "rice" in "Total rice".
	subject string
	// isCertain is false for a label that may be a name, such as "Total station".
	isCertain bool
	// isPlaceName is true for a label such as "Soma", which is a total only in some languages.
	isPlaceName bool
	// mayBeGoods is true for an item such as "Aggregate" or "Overall", whose row is never skipped if it can be counted.
	mayBeGoods bool
}

// classifyGoods recognizes the labels that also name goods. Gravel and "Combined kits" usually are goods, and a garment seldom.
func (l *totalLabel) classifyGoods() {
	word, remainingText := cutWord(strings.ToLower(l.text))
	if !newTitleWords(splitWords(remainingText)).hasOnly(anyUnitName) {
		return
	}
	l.isCertain = word != "aggregate" && (word != "combined" || !strings.Contains(remainingText, "kit") && !strings.Contains(remainingText, "set"))
	l.mayBeGoods = !l.isCertain || word == "overall"
}

// rowKind is what a row with a totalLabel is.
type rowKind int

const (
	dataRow rowKind = iota
	totalRow
	unclearRow
	// doubtfulSiteRow is data, such as a fuel station named Total, unless another site has its item.
	doubtfulSiteRow
)

// summaryDetector tells a sheet's own total rows from data. It skips a row
// that has both a site and an item only if the rows above it add up to it.
type summaryDetector struct {
	sums          *accumulator
	previousLabel totalLabel
	// doubtfulSites holds, by folded item, a counted row whose site may be a total label.
	doubtfulSites map[string]cellReference
}

// skipIfSummary reports whether row is a total row, or returns an error if that is unclear.
// hasDefaultSite means that the row can be counted without a site of its own.
func (d *summaryDetector) skipIfSummary(h *header, row *sheet.Row, r *record, hasDefaultSite bool) (bool, error) {
	label, isFound := d.findLabel(h, row)
	// A word in the remarks of consecutive rows, as in the job ID day/total.csv, marks none of them.
	isRepeated := isFound && !label.isCertain && d.previousLabel.text != "" && d.previousLabel.columnIndex == label.columnIndex
	d.previousLabel = label
	if !isFound || isRepeated && label.columnIndex != h.getIndex(siteRole) && label.columnIndex != h.getIndex(itemRole) && r.name.Site != "" && r.name.Item != "" {
		return false, nil
	}
	key := r.name.Fold()
	sums := d.listSums(key, label)
	isSum := len(d.sums.groups) > 0 && slices.ContainsFunc(sums, func(sum *term) bool { return sum.hasSum(r.quantity) })
	kind := classifyIncompleteRow(h, key, label, isSum)
	isTotalItem := label.isCertain && label.columnIndex == h.getIndex(itemRole) && hasWord(label.text, totalWord)
	if key.Item != "" && (key.Site != "" || hasDefaultSite && !isTotalItem) {
		kind = d.classifyCompleteRow(h, r, label, isSum)
	} else if label.columnIndex == h.getIndex(quantityRole) && key.Item != "" && d.sums.items.byFolded[key.Item] == nil {
		kind = unclearRow // a new item, such as one groundsheet for each tent above
	}
	switch kind {
	case totalRow:
		for _, sum := range sums {
			sum.subtotal = quantities{}
		}
	case unclearRow:
		return false, makeUnclearTotalError(h.describeColumn(label.columnIndex), label.text)
	case doubtfulSiteRow:
		if _, isListed := d.doubtfulSites[key.Item]; !isListed {
			d.doubtfulSites[d.sums.keepText(key.Item)] = cellReference{d.sums.keepText(label.text), row.Number}
		}
	}
	return kind == totalRow, nil
}

// classifyIncompleteRow classifies a labelled row that lacks a site or an item, and so cannot be counted.
func classifyIncompleteRow(h *header, key supply.Name, label totalLabel, isSum bool) rowKind {
	isInItem := label.columnIndex == h.getIndex(itemRole)
	isInRemark := !isInItem && label.columnIndex != h.getIndex(siteRole) && label.columnIndex != h.getIndex(quantityRole)
	if label.isCertain && (isSum || !isInRemark || key.Site+key.Item == "") || isSum && !isInItem {
		return totalRow
	}
	return dataRow // which is then refused for its empty cell
}

func (d *summaryDetector) classifyCompleteRow(h *header, r *record, label totalLabel, isSum bool) rowKind {
	key := r.name.Fold()
	switch {
	case label.isPlaceName && !isSum:
		return dataRow
	case label.columnIndex == h.getIndex(siteRole) && !d.parseLabel(r.name.Item).isCertain:
		item := d.sums.items.byFolded[key.Item]
		if !isSum || d.sums.sites.byFolded[key.Site] != nil && !label.isPlaceName {
			return doubtfulSiteRow
		} else if label.isCertain && item != nil && item.hasSum(r.quantity) {
			return totalRow
		}
	case label.isCertain && isSum && !label.mayBeGoods && slices.Contains([]int{h.getIndex(siteRole), h.getIndex(itemRole)}, label.columnIndex):
		return totalRow
	case !label.isCertain && !isSum && label.columnIndex != h.getIndex(siteRole):
		return dataRow
	}
	return unclearRow
}

func makeUnclearTotalError(where, text string) error {
	return fmt.Errorf("%q in %s may mark a total of other rows; delete the row if it is one, and otherwise change that cell", text, where)
}

// findLabel returns the most certain label of the row.
func (d *summaryDetector) findLabel(h *header, row *sheet.Row) (best totalLabel, isFound bool) {
	for index, cell := range row.Cells {
		isName := index == h.getIndex(siteRole) || index == h.getIndex(itemRole)
		if !mayHaveTotalWord(cell, isName) {
			continue
		}
		label := d.parseLabel(sheet.CleanText(cell))
		if label.isCertain && index == h.getIndex(itemRole) && !hasWord(label.text, totalWord) {
			label.classifyGoods()
		}
		if label.text != "" && (!isFound || label.isCertain && (!best.isCertain || isName)) {
			best, isFound = label, true
			best.columnIndex = index
		}
	}
	if index := h.getIndex(quantityRole); !best.isCertain && row.GetProperties(index).IsColumnSum {
		return totalLabel{columnIndex: index, text: "=SUM", isCertain: true}, true
	}
	return best, isFound
}

// mayHaveTotalWord is a filter that is much faster than parseLabel.
func mayHaveTotalWord(cell string, isName bool) bool {
	if len(cell) > maxCellSize {
		return false
	}
	start, kinds := 0, totalWord
	if isName {
		kinds |= allWord
	}
	for index := range len(cell) + 1 {
		if index < len(cell) && (cell[index] >= 0x80 || cell[index]|0x20 >= 'a' && cell[index]|0x20 <= 'z') {
			continue
		}
		if word := cell[start:index]; len(word) > 1 {
			mayBeListed := word[0] >= 0x80 || labelWordSizes[word[0]|0x20]>>len(word)&1 == 1
			if mayBeListed && getWordKind(word).has(kinds) || len(word) > len("total") && hasTotalInside(word) {
				return true
			}
		}
		start = index + 1
	}
	return false
}

// hasTotalInside matches "GrandTotal", and "Total" next to a character that is not ASCII.
func hasTotalInside(word string) bool {
	return strings.Contains(word, "otal") || strings.Contains(word, "OTAL")
}

// parseLabel returns the zero value if text is no label.
func (d *summaryDetector) parseLabel(text string) totalLabel {
	const labelWord = totalWord | allWord | labelFillerWord | neutralWord
	t := newTitleWords(splitWords(text))
	if t.union.has(placeNameWord) {
		return totalLabel{text: text, isPlaceName: true}
	}
	startsWithAll := len(t.kinds) > 0 && t.kinds[0].has(allWord)
	if startsWithAll && len(t.words) > 2 && supply.AreDigits(t.words[1]) {
		t.kinds[1] = neutralWord // "All 12 camps"
	}
	if (t.union.has(totalWord) || startsWithAll) && t.hasOnly(labelWord|anySiteWord|anyItemWord|anyQuantityWord|anyUnitName|stateWord) {
		return totalLabel{text: text, isCertain: true}
	}
	if !t.union.has(totalWord) {
		return totalLabel{}
	}
	first := slices.IndexFunc(t.kinds, func(kind wordKind) bool { return !kind.has(labelWord) })
	last := len(t.kinds) - 1
	for t.kinds[last].has(totalWord | allWord | labelFillerWord) {
		last--
	}
	// The subject keeps the punctuation and the neutral words of a name such as "Camp A".
	subject := supply.FoldName(text[strings.Index(text, t.words[first]) : strings.LastIndex(text, t.words[last])+len(t.words[last])])
	return totalLabel{text: text, subject: subject, isCertain: d.sums.sites.byFolded[subject] != nil || d.sums.items.byFolded[subject] != nil}
}

// listSums returns the sums of earlier rows that a total row could repeat.
func (d *summaryDetector) listSums(key supply.Name, label totalLabel) []*term {
	sums := []*term{&d.sums.all, d.sums.sites.byFolded[key.Site], d.sums.sites.byFolded[label.subject], d.sums.items.byFolded[key.Item], d.sums.items.byFolded[label.subject]}
	if label.mayBeGoods {
		sums = append(sums, d.sums.units.byFolded[key.Unit])
	}
	return slices.DeleteFunc(sums, func(sum *term) bool { return sum == nil })
}

// checkDoubtfulSites refuses a site such as "Total" if another site has the same item.
func (d *summaryDetector) checkDoubtfulSites() error {
	var first cellReference
	for _, key := range d.sums.groups {
		site, isDoubtful := d.doubtfulSites[key.item.folded]
		if isDoubtful && supply.FoldName(site.text) != key.site.folded && (first.rowNumber == 0 || site.rowNumber < first.rowNumber) {
			first = site
		}
	}
	if first.rowNumber == 0 {
		return nil
	}
	return fmt.Errorf("row %d: %w", first.rowNumber, makeUnclearTotalError("the site column", first.text))
}
