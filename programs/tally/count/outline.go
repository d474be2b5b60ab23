package count

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// maxTitleCount bounds the memory of the titles.
const maxTitleCount = 256

// outline is what the rows without a quantity say about the others: the titles, headings and signatures.
type outline struct {
	titles []title
	// site is that of the rows without their own, if a title or a heading names it. siteCount counts such titles.
	site      string
	siteCount int
	// unit is that of the rows without their own, once hasUnit is set.
	unit    string
	hasUnit bool
	// excluded is the last heading if an answer leaves out the rows below it. Its rowNumber is that of the last such row.
	excluded     cellReference
	excludedSite string
	// signatureRowNumber is that of the last signature row, or 0.
	signatureRowNumber int

	// lastSite is the site of the row lastRowNumber, in a sheet that may write each site once.
	lastSite      string
	lastRowNumber int
	// writtenCount counts the rows that have their own site.
	writtenCount int
	// firstInheritedRowNumber is 0 until a row inherits its site.
	firstInheritedRowNumber int
}

// title is a cell above the header, or the name of the worksheet.
type title struct{ location, text string }

//go:noinline
func (o *outline) addTitle(location, text string) {
	if len(o.titles) <= maxTitleCount {
		o.titles = append(o.titles, title{location, strings.Clone(text[:min(len(text), 2*maxCellSize)])})
	}
}

// addTitleRow reads a row above the header.
func (t *table) addTitleRow(row *sheet.Row) error {
	t.omissions.addRow(titleReason, row)
	if t.looksLikeData(row) {
		return fmt.Errorf("it looks like data, but is above the header in row %d; move or delete it", t.header.rowNumber)
	}
	for index := 0; index < len(row.Cells); index++ {
		text, properties := row.GetText(index), row.GetProperties(index)
		if strings.HasSuffix(text, ":") && !strings.Contains(row.GetText(index+1), ":") {
			index++
			text, properties = text+" "+row.GetText(index), row.GetProperties(index)
		}
		if properties.IsNumber && properties.Format.IsDate() {
			t.dates.addTitle(row.GetText(index))
		} else {
			t.dates.addTitle(text)
		}
		if site := findLabelledSite(text); site != "" && !row.IsHidden && checkNameDisplay(site, properties) == nil {
			if t.outline.site, t.outline.siteCount = strings.Clone(site), t.outline.siteCount+1; t.outline.siteCount > 1 {
				t.outline.site = ""
			}
		} else if text != "" {
			t.outline.addTitle(fmt.Sprintf("Row %d", row.Number), text)
		}
	}
	if len(t.outline.titles) > maxTitleCount {
		return fmt.Errorf("more than %d cells are above the header in row %d; delete them", maxTitleCount, t.header.rowNumber)
	}
	return nil
}

// looksLikeData reports whether a title row has text under the listed site and item, and a number under the quantity.
func (t *table) looksLikeData(row *sheet.Row) bool {
	var hasCell [quantityRole + 1]bool
	for index, c := range t.header.columns {
		if text := row.GetText(index); c.listed.role <= quantityRole && text != "" && !strings.HasSuffix(text, ":") {
			hasCell[c.listed.role] = hasCell[c.listed.role] || c.listed.role != quantityRole || isQuantity(text)
		}
	}
	return hasCell[siteRole] && hasCell[itemRole] && hasCell[quantityRole]
}

// findLabelledSite returns the site of a text such as "Camp: Riverside", or "".
func findLabelledSite(text string) string {
	label, site, hasColon := strings.Cut(text, ":")
	if site = strings.TrimSpace(site); !hasColon || len(text) > maxCellSize || lookUpFoldedTitle(foldWord(label)).role != siteRole {
		return ""
	}
	// "Riverside, 8 January" and "North / South" are more than one name.
	if strings.ContainsAny(site, ":,;/|&(–—") || strings.Contains(site, " - ") || checkName(siteRole, site) != nil {
		return ""
	}
	for _, word := range splitWords(site) {
		if folded := foldWord(word); findMonth(folded) != 0 || supply.IsListed(folded, "stock count inventory report date") {
			return ""
		}
	}
	return site
}

// hasLabel reports whether text is a label such as "Prepared by" or "District:", with or without a name or a date.
func hasLabel(text string) bool {
	label, _, hasColon := strings.Cut(text, ":")
	if len(text) > maxCellSize || warningWords.hasWordOf(text) {
		return false
	}
	if words := splitWords(text); len(words) > 1 && strings.EqualFold(words[1], "by") {
		label = words[0] + words[1]
	}
	return labels.hasCell(label) || hasColon && lookUpFoldedTitle(foldWord(label)).role == areaRole
}

// listUnknownWords returns the words of a title that are not headingWords, numbers or months.
func listUnknownWords(text string) (unknownWords []string) {
	if hasLabel(text) {
		return nil
	}
	words := splitWords(text)
	for index, word := range words {
		word = foldWord(word)
		isNumber := supply.AreDigits(word) && (word == "00" || !strings.HasSuffix(word, "000")) // 000 and 1000 may be a scale
		// "Beira report", "Sofala Province"
		isName := len(words) == 2 && (strings.EqualFold(words[1], "report") && index == 0 || areaTitles.hasCell(words[1])) && !warningWords.hasCell(word)
		if !isNumber && !isName && !headingWords.hasCell(word) && findMonth(word) == 0 && !supply.IsListed(word, weekdays) {
			unknownWords = append(unknownWords, word)
		}
	}
	return unknownWords
}

// checkTitles asks about each title that has an unknown word. The key omits dates and the sheet's sites, which vary between sheets.
func (t *table) checkTitles() error {
	for _, title := range t.outline.titles {
		if _, err := t.askAboutTitle(title); err != nil {
			return err
		}
	}
	return nil
}

// getTitleUnit returns the unit that a title gives the rows without one, according to an answer.
func (t *table) getTitleUnit() string {
	if o := &t.outline; !o.hasUnit {
		o.hasUnit = true
		for _, title := range o.titles {
			if findUnit(title.text) != "" {
				unit, _ := t.askAboutTitle(title) // checkTitles reports the error
				o.unit = cmp.Or(o.unit, unit)
			}
		}
	}
	return t.outline.unit
}

func (t *table) askAboutTitle(title title) (unit string, err error) {
	words, unit := listUnknownWords(title.text), findUnit(title.text)
	if unit == "" && len(words) > 0 { // a title with a unit is needed before the sites are known
		for _, site := range t.sums.sites.terms[:min(len(t.sums.sites.terms), maxTitleCount)] {
			if site.isCounted && strings.Contains(foldWord(title.text), foldWord(site.spelling)) {
				words = slices.DeleteFunc(words, func(word string) bool {
					return slices.Contains(splitWords(supply.FoldText(site.spelling)),
						word)
				})
			}
		}
	}
	if len(words) == 0 {
		return "", nil
	}
	key := "title:" + makeKeyPart(strings.Join(words, " "))
	choices := makeChoices(key, ignoreValue, "No, the rows are goods on hand or received, as written")
	if unit != "" {
		choices = append(choices, makeChoices(key, "unit", fmt.Sprintf("It gives the unit %q to the rows without one", unit))...)
	}
	value, err := t.askOrRefuse(fmt.Sprintf("%s says %.200q. Does that change what the rows mean?", title.location, title.text),
		"Yes, they are needs, losses, thousands or the like", choices...)
	if value != "unit" {
		unit = ""
	}
	return unit, err
}

// classifyRow returns why a row is no entry of an item, or noReason.
func (t *table) classifyRow(row *sheet.Row, r *record) (skipReason, error) {
	if t.isTotalRow(row, r) {
		return totalReason, nil
	}
	if !r.quantity.isNumber() || r.name.Item == "" && r.quantity.isZero() {
		if reason, err := t.classifyTextRow(row, r); reason != noReason || err != nil {
			return reason, err
		}
	}
	if number := t.outline.signatureRowNumber; number != 0 {
		return noReason, fmt.Errorf("it follows the signature or date in row %d, and may belong to another count; delete either row",
			number)
	}
	return noReason, nil
}

// classifyTextRow recognizes an unused row of a form, a signature and a heading.
func (t *table) classifyTextRow(row *sheet.Row, r *record) (skipReason, error) {
	h, o := t.header, &t.outline
	var texts []string
	for index := range row.Cells {
		text := row.GetText(index)
		// A merged site extends into the row, and a form can have line numbers and formulas in rows that nobody has filled.
		isPrefilled := index < len(h.columns) && h.columns[index].role > itemRole && isQuantity(text) &&
			r.name.Item == ""
		if word, _ := supply.CutWord(text); word != "" && !row.GetProperties(index).IsMerged && !isPrefilled {
			texts = append(texts, text)
		}
	}
	switch {
	case len(texts) == 0 && (r.name.Item == "" || r.quantityText == ""), len(texts) == 1 && texts[0] == o.lastSite:
		return emptyReason, nil
	case len(texts) > 0 && hasLabel(texts[0]) && !warningWords.hasWordOf(strings.Join(texts, " ")):
		o.signatureRowNumber = row.Number
		return signatureReason, nil
	case r.name.Item != "" && (len(texts) > 1 || r.quantityText != "" || h.indexes[siteRole] != 0 && r.name.Site != ""),
		len(texts) == 0:
		return noReason, nil
	case r.quantityText != "" && !r.quantity.isNumber() && len(texts) > 1:
		return noReason, nil
	}
	text := strings.Join(texts, " ")
	wasExcluded := o.excluded.text != ""
	o.excluded, o.excludedSite = cellReference{}, ""
	if site := findLabelledSite(text); site != "" && h.indexes[siteRole] < 0 && !wasExcluded {
		o.site, o.signatureRowNumber = strings.Clone(site), 0
		return headingReason, nil
	}
	// "Food" among the items may be one whose quantity is missing, and below "Requested" it may be a subheading.
	if mayBeItem := r.name.Item != "" && !strings.Contains(text, " ") &&
		text != strings.ToUpper(text); categories.hasCell(text) &&
		!mayBeItem && !wasExcluded {
		return headingReason, nil
	}
	if len(text) > 2*maxCellSize {
		text = text[:2*maxCellSize]
	}
	value, err := t.askOrRefuse(fmt.Sprintf("Row %d has no quantity, and says %.200q. What is it?", row.Number, text),
		"An item whose quantity was forgotten, or a remark that changes a count",
		makeChoices("heading:"+makeKeyPart(text), ignoreValue,
			"A heading, a remark or an item that changes no count; the rows below it count",
			skipValue, "The heading of rows that do not count, down to the next heading", "site", "The site of the rows below it")...)
	switch value {
	case skipValue:
		o.excluded = cellReference{strings.Clone(text), row.Number}
	case "site":
		o.site = strings.Clone(cmp.Or(findLabelledSite(text), text))
	}
	return headingReason, err
}

// isBelowExcludedHeading asks how far a heading reaches if an empty row or another site follows it.
func (t *table) isBelowExcludedHeading(r *record) bool {
	o := &t.outline
	if o.excluded.text == "" {
		return false
	}
	if o.excludedSite != "" && (r.rowNumber > o.excluded.rowNumber+1 || r.name.Site != o.excludedSite) {
		text := fmt.Sprintf("Row %d is below the heading %.100q, but after a gap or of another site. Does that heading apply to it?",
			r.rowNumber, o.excluded.text)
		key := fmt.Sprintf("%sheading:%d", supply.FileKeyPrefix, r.rowNumber)
		if t.ask(text, makeChoices(key, skipValue, "Yes, leave it out", countValue,
			"No, the rows from here on count")...) == countValue {
			o.excluded = cellReference{}
			return false
		}
	}
	o.excluded.rowNumber, o.excludedSite = r.rowNumber, r.name.Site
	return true
}

// fillSite gives a row without a site that of a title or a heading, or that of the row
// directly above in a sheet that writes each site once.
func (o *outline) fillSite(r *record) error {
	switch {
	case r.name.Site == "" && o.site != "":
		r.name.Site = o.site
	case r.name.Site == o.lastSite && o.firstInheritedRowNumber != 0:
		return fmt.Errorf("it repeats the site %.60q, but row %d has none; write the site in every row", o.lastSite,
			o.firstInheritedRowNumber)
	case r.name.Site != "":
		o.lastSite = r.name.Site
		o.writtenCount++
	case r.rowNumber == o.lastRowNumber+1 && (o.writtenCount == 1 || o.firstInheritedRowNumber != 0):
		r.name.Site, r.hasInheritedSite = o.lastSite, true
		o.firstInheritedRowNumber = cmp.Or(o.firstInheritedRowNumber, r.rowNumber)
	default:
		return nil
	}
	o.lastRowNumber = r.rowNumber
	return nil
}
