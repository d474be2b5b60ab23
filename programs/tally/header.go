package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"cepheid.example/ceres/programs/tally/sheet"
)

const (
	// maxTitleRowCount is the number of rows that are searched for a header.
	maxTitleRowCount = 100
	maxColumnCount   = 2_000
	maxTitleSize     = 200
)

// header is a row of titles, a row of HXL hashtags, or one above the other.
type header struct {
	rowNumber int
	columns   []column
	// untitledColumns follow columns, as far as a row has had cells.
	untitledColumns []column
	hasHashtags     bool
	// hasNoRows means that findHeader reached the end of the sheet below a complete header.
	hasNoRows bool
	// candidates has, for each role, the indexes of the columns that fit it best.
	candidates [countedRoleCount][]int
	// isStockCard means that the quantity is a balance beside the movements that led to it.
	isStockCard bool
	// hasTarget means that a column has a target or an order, of which a balance may be the shortfall.
	hasTarget bool
	// These indexes are -1 if there is no such column.
	dateIndex, expiryIndex, submissionIndex int
	// countDates and certainExpiryIndexes list the columns whose titles can mean nothing else.
	countDates           []countDate
	certainExpiryIndexes []int
	// sectionIndex counts the earlier headers that have rows below them.
	sectionIndex uint32
	// titleSite is the site of all rows, if a title names it and no column does.
	titleSite string
}

func parseHeader(row *sheet.Row) *header {
	h := &header{rowNumber: row.Number, columns: make([]column, min(len(row.Cells), maxColumnCount))}
	groupSizes := map[string]int{}
	for index := range h.columns {
		title := row.GetText(index)
		h.columns[index].title = strings.Clone(title[max(0, len(title)-maxTitleSize):])
		group, _ := cutGroup(h.columns[index].title)
		groupSizes[group]++
	}
	isFormExport := h.findColumn("_uuid") >= 0 || h.findColumn("_index") >= 0 || h.findColumn("meta/instanceID") >= 0
	for index, old := range h.columns {
		// KoboToolbox writes the question "unit" of the group "stock" as stock/unit, but Price/unit is no unit.
		group, name := cutGroup(old.title)
		if !isFormExport && (groupSizes[group] < 2 || getWordKind(group).has(moneyWord|quantityWord)) {
			name = old.title
		}
		h.columns[index] = classifyTitle(name)
		h.columns[index].title = old.title
	}
	h.selectCandidates()
	return h
}

//go:noinline
func cutGroup(title string) (group, name string) {
	index := strings.LastIndexByte(title, '/')
	return title[:max(0, index)], title[index+1:]
}

func isHashtagRow(row *sheet.Row) bool {
	for index := range row.Cells {
		if text := row.GetText(index); text != "" && !isHashtag(text) {
			return false
		}
	}
	return true
}

// addHashtags returns the header that consists of the hashtags of row, and of h if it titles several columns.
func (h *header) addHashtags(row *sheet.Row) *header {
	if len(h.columns) < 2 || !slices.ContainsFunc(h.columns[1:], func(c column) bool { return c.title != "" }) {
		h = &header{}
	}
	result := &header{rowNumber: cmp.Or(h.rowNumber, row.Number), columns: slices.Clone(h.columns), hasHashtags: true, titleSite: h.titleSite}
	for index := range min(len(row.Cells), maxColumnCount) {
		if index == len(result.columns) {
			result.columns = append(result.columns, column{role: noRole})
		}
		hashtag := row.GetText(index)
		titled, tagged := result.columns[index], classifyHashtag(hashtag)
		result.columns[index] = combineColumns(titled, tagged)
		if titled.role == quantityRole && tagged.role >= metadataRole {
			result.columns[index].problem = cmp.Or(titled.problem, describeUnknownHashtag(hashtag))
		}
		result.columns[index].isArea, result.columns[index].isCurrency = titled.isArea || tagged.isArea, titled.isCurrency || tagged.isCurrency
		result.columns[index].isWaybill = titled.isWaybill || newTitleWords(splitWords(hashtag)).isWaybill()
		result.columns[index].words = titled.words | tagged.words
		result.columns[index].title = cmp.Or(result.columns[index].title, strings.Clone(hashtag))
	}
	result.selectCandidates()
	return result
}

// combineColumns returns the meaning of a column that has both a title and a hashtag.
func combineColumns(titled, tagged column) column {
	tagged.title = titled.title
	switch {
	case tagged.role >= metadataRole, titled.role == moneyRole, titled.role == packSizeRole:
		return titled
	case titled.role == quantityRole && tagged.role == quantityRole:
		if titled.unit != "" && tagged.unit != "" && !strings.EqualFold(titled.unit, tagged.unit) {
			tagged.problem = fmt.Sprintf("has the unit %q in its hashtag", tagged.unit)
		}
		return column{
			title: titled.title, role: quantityRole, rank: max(titled.rank, tagged.rank), unit: cmp.Or(titled.unit, tagged.unit),
			mayBeMoney: titled.mayBeMoney && tagged.mayBeMoney, isVague: titled.isVague && tagged.isVague, isWeight: titled.isWeight,
			problem: cmp.Or(titled.problem, tagged.problem), kind: max(titled.kind, tagged.kind),
		}
	case tagged.role == itemRole && (titled.role == unitRole || titled.role == quantityRole && titled.rank > secondaryRank):
		return titled // a bare #item can tag any property of an item
	case tagged.role == quantityRole:
		if word := findDoubtfulWord(titled.title, notStockWord); word != "" {
			tagged.problem = describeNotStock(word)
		}
		// The title is unknown, but can still name a unit, as in "Menge (kg)".
		tagged.unit = cmp.Or(tagged.unit, newTitleWords(splitWords(titled.title)).makeQuantityColumn().unit)
		if _, remark, hasRemark := strings.Cut(strings.ReplaceAll(titled.title, "[", "("), "("); hasRemark {
			tagged.problem = cmp.Or(tagged.problem, newTitleWords(splitWords(remark)).makeQuantityColumn().problem)
		}
	}
	return tagged
}

func (h *header) selectCandidates() {
	hasMoneyColumn := slices.ContainsFunc(h.columns, func(c column) bool { return c.role == moneyRole })
	for target := range countedRoleCount {
		var indexes []int
		bestRank := codeRank
		for index, c := range h.columns {
			if c.role == target && (!c.mayBeMoney || !hasMoneyColumn) {
				indexes, bestRank = append(indexes, index), max(bestRank, c.rank)
			}
		}
		minRank := bestRank
		if target == quantityRole {
			// "Quantity" excludes "Weight", but not "Qty received", which excludes nothing.
			minRank--
		}
		if target == siteRole && slices.ContainsFunc(indexes, func(index int) bool {
			return h.columns[index].rank == primaryRank && h.columns[index].words.has(locationWord)
		}) && !h.hasHashtags {
			minRank = secondaryRank // "Location" may be a shelf of "Warehouse"
		}
		h.candidates[target] = slices.DeleteFunc(indexes, func(index int) bool {
			c := &h.columns[index]
			return c.rank < minRank || c.rank < bestRank && c.words.has(settlementWord)
		})
	}
	h.classifyBalances()
	if stockIndex := h.findStockColumn(); stockIndex >= 0 {
		h.candidates[quantityRole] = []int{stockIndex}
		for index := range h.columns {
			c := &h.columns[index]
			c.isSuperseded = c.role == quantityRole && c.kind > remainderKind
			h.isStockCard = h.isStockCard || c.isSuperseded && c.kind != plannedKind
		}
	}
	for index := range h.columns {
		c := &h.columns[index]
		if index < h.getIndex(siteRole) && strings.EqualFold(c.title, "store") {
			h.refuseLocationColumn()
		}
		c.titleHash = extendHash(0, c.title)
		c.distinction, c.isArea = c.getDistinction(), c.isArea || c.role == siteRole && c.words.has(settlementWord)
	}
	h.dateIndex = slices.IndexFunc(h.columns, func(c column) bool { return c.isRowDate() })
	h.expiryIndex = slices.IndexFunc(h.columns, func(c column) bool { return c.words.has(expiryWord) })
	h.submissionIndex = slices.IndexFunc(h.columns, func(c column) bool { return c.title == "_uuid" || strings.HasSuffix(c.title, "instanceID") })
	h.listDateColumns()
}

// refuseLocationColumn is called if a store or a title may be the site, so that "Location" may be its shelves.
func (h *header) refuseLocationColumn() {
	if index := h.getIndex(siteRole); index >= 0 && h.columns[index].words.has(locationWord) && !h.hasHashtags && h.getQuantityKind() != deliveryKind {
		h.columns[index].problem = `may have sites, or shelves of one store; title it "site", or title it "shelf" and the store "site"`
	}
}

// getColumn returns a column, and adds untitled ones for a row that is wider than the header.
//
//go:noinline
func (h *header) getColumn(index int) *column {
	if index < len(h.columns) {
		return &h.columns[index]
	}
	for len(h.columns)+len(h.untitledColumns) <= index {
		h.untitledColumns = append(h.untitledColumns, column{role: noRole})
	}
	return &h.untitledColumns[index-len(h.columns)]
}

//go:noinline
func (h *header) getQuantityColumn() *column { return &h.columns[h.getIndex(quantityRole)] }

// isCountedColumn reports whether a column is the site, item, quantity or unit.
func (h *header) isCountedColumn(index int) bool {
	return index < len(h.columns) && h.columns[index].role < countedRoleCount && h.getIndex(h.columns[index].role) == index
}

// checkDisplay refuses a header row that a person does not see as it is stored.
func (h *header) checkDisplay(row *sheet.Row) error {
	if row.IsHidden && !isHashtagRow(row) {
		return errors.New("it is a hidden header; show it, or delete it")
	}
	for index := range row.Cells {
		// A table style can put white titles on a dark background.
		if anomalies := row.GetProperties(index).Anomalies & (sheet.StruckOut | sheet.ReformattedText); anomalies != 0 && h.isCountedColumn(index) {
			return fmt.Errorf("%s %s", h.describeColumn(index), anomalies.Describe())
		}
	}
	return nil
}

// findColumn returns the index of the column with exactly this title, or -1.
//
//go:noinline
func (h *header) findColumn(title string) int {
	return slices.IndexFunc(h.columns, func(c column) bool { return c.title == title })
}

// getIndex returns the index of the first candidate for a role, or -1.
func (h *header) getIndex(target role) int {
	if len(h.candidates[target]) == 0 {
		return -1
	}
	return h.candidates[target][0]
}

//go:noinline
func (h *header) hasRole(target role) bool {
	return h.getIndex(target) >= 0 || target == siteRole && h.titleSite != ""
}

// countRequiredRoles returns how many of site, item and quantity the header has.
//
//go:noinline
func (h *header) countRequiredRoles() (count int) {
	for target := range unitRole {
		if h.hasRole(target) {
			count++
		}
	}
	return count
}

func (h *header) isComplete() bool { return h.countRequiredRoles() == int(unitRole) }

// hasItemTitleLike reports whether the item's title is a usual one, or that of other.
func (h *header) hasItemTitleLike(other *header) bool {
	item := h.columns[h.getIndex(itemRole)]
	return item.rank == primaryRank || strings.EqualFold(item.title, other.columns[other.getIndex(itemRole)].title)
}

// describeColumn names a column in a message.
func (h *header) describeColumn(index int) string {
	if index >= len(h.columns) || h.columns[index].title == "" {
		return fmt.Sprintf("column %d", index+1)
	}
	return fmt.Sprintf("column %d (%.60q)", index+1, h.columns[index].title)
}

// checkColumns returns an error unless each role has one usable column. The unit may have none.
func (h *header) checkColumns() error {
	if len(h.columns) == maxColumnCount {
		return fmt.Errorf("row %d: it has %d or more columns", h.rowNumber, maxColumnCount)
	}
	for target := range unitRole {
		if !h.hasRole(target) {
			return h.makeMissingColumnError(target)
		}
	}
	return cmp.Or(h.checkRole(siteRole), h.checkRole(itemRole), h.checkRole(quantityRole), h.checkRole(unitRole))
}

func (h *header) checkRole(target role) error {
	switch indexes := h.candidates[target]; {
	case len(indexes) > 1:
		return fmt.Errorf("row %d: %s and %s can both be the %s; keep one, and delete the other or title it \"other\"",
			h.rowNumber, h.describeColumn(indexes[0]), h.describeColumn(indexes[1]), roleNames[target])
	case len(indexes) == 1 && h.columns[indexes[0]].problem != "":
		return fmt.Errorf("row %d: %s %s", h.rowNumber, h.describeColumn(indexes[0]), h.columns[indexes[0]].problem)
	}
	return nil
}

func (h *header) makeMissingColumnError(target role) error {
	var titles []string
	for index, c := range h.columns {
		if c.role == target {
			return fmt.Errorf("row %d: %s may be money, because the sheet has prices; title the quantity column \"quantity\"", h.rowNumber, h.describeColumn(index))
		}
		titles = append(titles, c.title)
	}
	allTitles, advice := strings.Join(titles, ", "), ""
	if !utf8.ValidString(allTitles) {
		advice = "; " + encodingAdvice
	} else if target == siteRole && h.countRequiredRoles() == 2 {
		advice = `; add one, or a title row "Site: NAME"`
	}
	return fmt.Errorf("no header row names the columns site, item and quantity: row %d (%.200q) has no column %q%s", h.rowNumber, allTitles, roleNames[target], advice)
}

// findHeader returns the first header that is complete or has quantities below
// it. Failing that, it returns the row that is nearest to a header, or nil if there is no row.
func findHeader(rows sheet.Reader) (*header, error) {
	var best *header
	var titleSites []string
	previous := &header{}
	for range maxTitleRowCount {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			if best != nil && best.isComplete() {
				best.hasNoRows = true
			}
			break
		} else if err != nil {
			return best, err
		}
		if isHashtagRow(row) {
			tagged := previous.addHashtags(row)
			if best == previous || best == nil || tagged.countRequiredRoles() > best.countRequiredRoles() {
				best = tagged
			}
			previous = &header{}
			continue
		}
		if best != nil && (best.isComplete() || best.countRequiredRoles() > 1 && startsWithNumber(row.GetText(best.getIndex(quantityRole)))) {
			break
		}
		previous = parseHeader(row)
		if len(titleSites) == 1 && !previous.hasRole(siteRole) && previous.hasRole(itemRole) {
			previous.titleSite = titleSites[0]
		}
		if len(titleSites) > 0 {
			previous.refuseLocationColumn()
		}
		if len(titleSites) < 2 {
			titleSites = append(titleSites, findTitleSites(row)...)
		}
		if best == nil || previous.countRequiredRoles() > best.countRequiredRoles() {
			best = previous
		}
	}
	return best, nil
}
