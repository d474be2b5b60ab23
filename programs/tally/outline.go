package main

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/programs/tally/sheet"
)

// findTitleSites returns the sites that a title row names as "Camp: Riverside", in one cell or in two.
func findTitleSites(row *sheet.Row) (sites []string) {
	for index := range row.Cells {
		label, site, hasColon := strings.Cut(row.GetText(index), ":")
		if !hasColon {
			continue
		}
		if t := newTitleWords(splitWords(label[:min(len(label), maxTitleSize)])); !t.union.has(anySiteWord) || !t.hasOnly(anySiteWord) {
			continue
		}
		siteIndex := index
		site = strings.TrimSpace(site)
		if site == "" {
			site, siteIndex = row.GetText(index+1), index+1
		}
		// "Riverside, 8 January" and "North / South" are more than one name.
		if strings.ContainsAny(site, ":,;/|&(–—") || strings.Contains(site, " - ") || hasWord(site, dateWord|onHandWord) ||
			checkCell(siteRole, site, row.GetProperties(siteIndex)) != nil || row.IsHidden {
			site = ""
		}
		sites = append(sites, strings.Clone(site))
	}
	return sites
}

// siteFiller gives a row without a site that of the row directly above, in a sheet that writes each site once.
type siteFiller struct {
	site      string
	rowNumber int
	// writtenCount counts the rows that have their own site.
	writtenCount int
	// firstInheritedRowNumber is 0 until a row inherits its site.
	firstInheritedRowNumber int
}

func (f *siteFiller) canInherit(rowNumber int) bool {
	return rowNumber == f.rowNumber+1 && (f.writtenCount == 1 || f.firstInheritedRowNumber != 0)
}

func (f *siteFiller) fillSite(r *record) error {
	switch {
	case r.name.Site == f.site && f.firstInheritedRowNumber != 0:
		return fmt.Errorf("it repeats the site %q, but row %d has none; write the site in every row", f.site, f.firstInheritedRowNumber)
	case r.name.Site != "":
		f.site = r.name.Site
		f.writtenCount++
	case f.canInherit(r.rowNumber):
		r.name.Site, r.hasInheritedSite = f.site, true
		if f.firstInheritedRowNumber == 0 {
			f.firstInheritedRowNumber = r.rowNumber
		}
	}
	f.rowNumber = r.rowNumber
	return nil
}

// classifyTextRow recognizes a category heading or a signature among the rows that have no quantity.
// Any other heading, such as "Yesterday", can change the meaning of the rows below it.
func classifyTextRow(h *header, row *sheet.Row) (reason skipReason, isSkipped bool) {
	var texts []string
	for index := range row.Cells {
		// A merged site extends into the row.
		if text := row.GetText(index); text != "" && !row.GetProperties(index).IsMerged {
			texts = append(texts, text)
		}
	}
	text := strings.Join(texts, " ")
	if len(texts) == 0 || len(text) > maxCellSize {
		return 0, false
	}
	t := newTitleWords(splitWords(text))
	// "Food" among the items may be one whose quantity is missing.
	mayBeItem := row.GetText(h.getIndex(itemRole)) != "" && len(t.words) == 1 && text != strings.ToUpper(text)
	if len(texts) == 1 && !mayBeItem && t.union.has(categoryWord) && t.hasOnly(categoryWord|categoryFillerWord|anyItemWord) && !t.union.has(notStockWord) {
		return categoryReason, true
	}
	return signatureReason, isSignature(texts[0]) && !newTitleWords(t.words[1:]).union.has(notStockWord|scaleWord)
}

// isSignature matches text that starts like "Counted by", "Signature" or "Date:".
func isSignature(text string) bool {
	first, remainingText := cutWord(text)
	second, _ := cutWord(remainingText)
	kind := getWordKind(first)
	isLabel := second == "" || strings.HasPrefix(strings.TrimSpace(remainingText), ":")
	return kind.has(signedWord) && getWordKind(second).has(byWord) || kind.has(signatureWord) && (isLabel || getWordKind(second).has(signatureWord|neutralWord))
}
