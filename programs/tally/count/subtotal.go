package count

import (
	"cmp"
	"fmt"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// sumEvidence counts the groups of a site that repeat those of other sites.
type sumEvidence struct {
	// groupCount counts its groups that are not 0, and ownItemCount those whose item no other site has.
	groupCount, ownItemCount int32
	// largestCount counts the groups that are the first or last of several sites' groups of an item, and their largest.
	largestCount int32
	// sumCount groups equal a sum of several sites, and copyCount equal the only site above them.
	sumCount, copyCount int32
	firstRowNumber      int32
	// nearCount groups may be a miscalculated sum. nearScore adds up the scoreNearSum of those and of the sums.
	nearCount, nearScore int32
	// comparedCount counts the groups whose item has two other sites, and shapedCount those of them that hasTotalShape.
	comparedCount, shapedCount int32
}

// minNearScore is the nearScore from which a site may be a total although no group is an exact sum.
const minNearScore = 3

// rowGaps counts the gaps between counted rows of two sites, such as blank rows.
type rowGaps struct {
	count, lastRowNumber, rowNumberAfterGap int32
	lastSite                                *term
}

func (g *rowGaps) addRow(rowNumber int32, site *term) {
	if g.lastRowNumber != 0 && rowNumber > g.lastRowNumber+1 && site != g.lastSite {
		g.count, g.rowNumberAfterGap = g.count+1, rowNumber
	}
	g.lastRowNumber, g.lastSite = rowNumber, site
}

// separatesGroup reports whether the only gap lies between target and all parts.
func (g *rowGaps) separatesGroup(target *group, parts []*group) bool {
	isAfterGap := func(other *group) bool { return other.history.firstRowNumber >= g.rowNumberAfterGap }
	return g.count == 1 && isAfterGap(target) != isAfterGap(parts[0]) && isAfterGap(target) != isAfterGap(parts[len(parts)-1])
}

// scoreNearSum returns how unlikely it is that target resembles a total of parts by chance, or 0 if it does not resemble one.
func scoreNearSum(target *group, parts []*group, mark decimalMark, gaps rowGaps) int32 {
	quantity := target.totals[mark]
	var sum, largest supply.Quantity
	for _, part := range parts {
		sum, largest = sum+part.totals[mark], max(largest, part.totals[mark])
	}
	if len(parts) < 2 || quantity <= largest {
		return 0
	}
	score := countSummedParts(quantity, sum, parts, mark)
	switch difference := max(quantity-sum, sum-quantity); {
	case difference <= sum/100:
		return minNearScore
	case difference <= sum/10:
		score = max(score, len(parts)-1)
	case gaps.separatesGroup(target, parts):
		return minNearScore
	case difference <= sum/2 && quantity/2 >= largest:
		score = max(score, len(parts)-2)
	}
	return int32(score)
}

// countSummedParts returns how many parts add up to quantity, if the others are leading,
// trailing or a single one, as after an insertion.
func countSummedParts(quantity, sum supply.Quantity, parts []*group, mark decimalMark) int {
	var precedingSum supply.Quantity
	for index, part := range parts {
		switch quantity {
		case sum - part.totals[mark]:
			return len(parts) - 1
		case precedingSum:
			return index
		case sum - precedingSum:
			return len(parts) - index
		}
		precedingSum += part.totals[mark]
	}
	return 0
}

// hasTotalShape reports whether the first or last of an item's groups may be a miscalculated total of the others.
// The bounds are narrower where more real sites would meet them; journal/tally-unknown-names.md has the rates.
func hasTotalShape(index, groupCount int, quantity, othersSum supply.Quantity, isOnlyItem bool) bool {
	if index == groupCount-1 && (groupCount > 3 || !isOnlyItem) {
		return quantity >= othersSum/2
	}
	return (index == 0 || index == groupCount-1) && max(quantity-othersSum, othersSum-quantity) <= othersSum/5
}

// isSiteName reports whether a name says that it is one site, as "Camp 7", "C" and "Hilltop School" do.
func isSiteName(name string) bool {
	return trimOrdinal(name) != name || siteWords.hasWordOf(name)
}

// askAboutUnlabelledTotals asks about each site whose quantities are sums of other sites' quantities, whatever its name,
// and about the site of the first or last row if its quantities have the shape of totals.
func (t *table) askAboutUnlabelledTotals() {
	if len(t.sums.sites.terms) < 2 {
		return
	}
	groups := t.sums.listGroupsByItem()
	evidence := make([]sumEvidence, len(t.sums.sites.terms))
	var itemGroups []*group
	for index, current := range groups {
		if current.totals[t.mark] != 0 {
			evidence[current.site.index].groupCount++
			itemGroups = append(itemGroups, current)
		}
		if index+1 == len(groups) || groups[index+1].item != current.item || groups[index+1].unit != current.unit {
			addSumEvidence(evidence, itemGroups, t.mark, t.gaps, len(itemGroups) == len(groups))
			itemGroups = itemGroups[:0]
		}
	}
	for index, e := range evidence {
		// A site that a person has called a total stays one, however wrong its sums are.
		t.mayUseAnswers = t.mayUseAnswers || e.largestCount > 0 && 2*e.largestCount >= e.groupCount-e.ownItemCount
		// One match among several items is chance, and one mismatch among several a slip.
		matchCount := e.sumCount + e.nearCount + e.copyCount
		isTotal := e.sumCount > 0 && matchCount == e.groupCount || e.sumCount > 1 && 2*e.sumCount > e.groupCount ||
			e.nearScore >= minNearScore && matchCount+min(matchCount, e.ownItemCount) == e.groupCount
		switch site := t.sums.sites.terms[index]; {
		case site.isAsked:
		case isTotal:
			t.askAboutName(site, siteRole,
				fmt.Sprintf("In row %d, the quantity of %.60q is the sum of other sites, or nearly so.", e.firstRowNumber,
					site.spelling))
		case e.shapedCount > e.ownItemCount && 4*e.shapedCount >= 3*e.comparedCount &&
			(site == t.gaps.lastSite || site == t.sums.groups[0].site) && !isSiteName(site.spelling):
			t.askAboutName(site, siteRole, fmt.Sprintf("%.60q has more than each other site, as a total of them would.", site.spelling))
		}
	}
}

// addSumEvidence takes the groups of one item and unit in row order. A total
// follows its parts, or is first and precedes them, or is the sum of all others.
func addSumEvidence(evidence []sumEvidence, groups []*group, mark decimalMark, gaps rowGaps, isOnlyItem bool) {
	if len(groups) == 1 {
		evidence[groups[0].site.index].ownItemCount++
	}
	var total, precedingTotal, largest supply.Quantity
	isFirstASum, largestCount := false, 0
	for index, current := range groups {
		if current.totals[mark] > largest {
			largestCount = 1
		} else if current.totals[mark] == largest {
			largestCount++
		}
		total, largest = total+current.totals[mark], max(largest, current.totals[mark])
		isFirstASum = isFirstASum || index > 1 && total == 2*groups[0].totals[mark]
	}
	for index, current := range groups {
		quantity := current.totals[mark]
		if quantity == largest && len(groups) > 1 && (index == 0 || index == len(groups)-1) {
			evidence[current.site.index].largestCount++
		}
		if e := &evidence[current.site.index]; len(groups) > 2 {
			e.comparedCount++
			if quantity == largest && largestCount == 1 && hasTotalShape(index, len(groups), quantity, total-quantity, isOnlyItem) {
				e.shapedCount++
			}
		}
		isSum := index > 1 && quantity == precedingTotal || index == 0 && isFirstASum || len(groups) > 2 && 2*quantity == total
		isCopy := index < 2 && len(groups) > 1 && quantity == groups[1-index].totals[mark]
		// After a district of one site and its total, the next district starts at the third row.
		isSum = isSum || index > 3 && groups[0].totals[mark] == groups[1].totals[mark] &&
			quantity == precedingTotal-2*groups[0].totals[mark]
		precedingTotal += quantity
		var nearScore int32
		if index == len(groups)-1 {
			nearScore = scoreNearSum(current, groups[:index], mark, gaps)
		} else if index == 0 && gaps.separatesGroup(current, groups[1:]) {
			nearScore = scoreNearSum(current, groups[1:], mark, gaps)
		}
		if !isSum && !isCopy && nearScore == 0 {
			continue
		}
		e := &evidence[current.site.index]
		switch neighbor := groups[max(index-1, 1-index)]; {
		case !isSum && nearScore == 0, areInOneSeries(current.site.spelling, neighbor.site.spelling):
			e.copyCount++
		case isSum:
			e.sumCount, e.nearScore = e.sumCount+1, e.nearScore+min(nearScore, int32(len(groups)-1))
		default:
			e.nearCount, e.nearScore = e.nearCount+1, e.nearScore+nearScore
		}
		e.firstRowNumber = min(cmp.Or(e.firstRowNumber, current.history.firstRowNumber), current.history.firstRowNumber)
	}
}

// areInOneSeries reports whether two names differ only in a final number or letter, as "Camp 2" and "Camp 3" do.
func areInOneSeries(a, b string) bool {
	return supply.FoldName(trimOrdinal(a)) == supply.FoldName(trimOrdinal(b))
}

func trimOrdinal(name string) string {
	if size := len(name); size == 1 || name[size-2] == ' ' {
		return name[:size-1]
	}
	return strings.TrimRight(name, "0123456789")
}
