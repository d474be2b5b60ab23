package count

import (
	"fmt"
	"slices"

	"cepheid.example/ceres/internal/crew/supply"
)

const allItemsKey = supply.FileKeyPrefix + "items"

// askAboutQualifiedItems asks about each item that has the name of another with further words, whatever those are.
func (t *table) askAboutQualifiedItems() {
	items := t.sums.items.terms
	spellings := make([]string, len(items))
	// Beside a column of details, the name without its detail is a term too, and no item.
	hasDetails := slices.ContainsFunc(t.header.columns, func(c column) bool { return c.role == detailRole })
	for index, item := range items {
		if item.isCounted || item.class == plainName && !hasDetails {
			spellings[index] = item.spelling
		}
		// An answer also holds on a day without the other item.
		t.mayUseAnswers = t.mayUseAnswers || item.isCounted && supply.MayBeQualified(item.spelling)
	}
	qualified := supply.FindQualifiedItems(spellings)
	if len(qualified) == 0 {
		return
	}
	rowNumbers := make([]int32, len(items))
	for _, target := range t.sums.groups {
		if rowNumbers[target.item.index] == 0 && target.totals[t.mark] != 0 {
			rowNumbers[target.item.index] = target.history.firstRowNumber
		}
	}
	for _, pair := range qualified {
		if item := items[pair.Index]; !item.isAsked && rowNumbers[pair.Index] != 0 {
			t.askAboutName(item, itemRole,
				fmt.Sprintf("Row %d has %.60q, which is %.60q with more words.", rowNumbers[pair.Index], item.spelling, spellings[pair.BaseIndex]),
				makeChoices(allItemsKey, countValue, "I have read every item of this file, and all are usable goods")...)
		}
	}
}
