package count

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cepheid.example/ceres/internal/crew/supply"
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
	// columns has titleCount columns of the row, and then untitled ones as far as a row has had cells.
	columns    []column
	titleCount int
	// textCount counts the titles, and is 0 if one of them is a number.
	textCount   int
	hasHashtags bool
	// hasRows means that findHeader has seen a row below it.
	hasRows bool

	// indexes has the column of each role, or -1. resolveRoles sets it, and isStockCard.
	indexes     [singleRoleCount]int
	isStockCard bool
	// hasOnlyListedNames means that each column so far is the site, item, quantity or unit, without an answer.
	hasOnlyListedNames bool
}

func parseHeader(row *sheet.Row) *header {
	h := &header{rowNumber: row.Number, titleCount: min(len(row.Cells), maxColumnCount)}
	h.columns = make([]column, h.titleCount)
	groupSizes, hasNumber := map[string]int{}, false
	for index := range h.columns {
		title := row.GetText(index)
		h.columns[index].title = strings.Clone(title[max(0, len(title)-maxTitleSize):])
		if group, _ := cutGroup(h.columns[index].title); group != "" {
			groupSizes[group]++
		}
		if title != "" {
			h.textCount, hasNumber = h.textCount+1, hasNumber || isQuantity(title)
		}
	}
	if hasNumber {
		h.textCount = 0
	}
	isFormExport := h.findColumn("_uuid") >= 0 || h.findColumn("_index") >= 0 || h.findColumn("meta/instanceID") >= 0
	for index := range h.columns {
		c := &h.columns[index]
		c.listed, c.unit = lookUpTitle(c.title)
		// KoboToolbox writes the question "unit" of the group "stock" as stock/unit, but Price/unit is no unit.
		group, name := cutGroup(c.title)
		if c.listed.role == unknownRole && group != "" && (isFormExport || groupSizes[group] > 1) &&
			!warningWords.hasWordOf(group) {
			c.listed, c.unit = lookUpTitle(name)
		}
	}
	return h
}

func cutGroup(title string) (group, name string) {
	index := strings.LastIndexByte(title, '/')
	return title[:max(0, index)], title[index+1:]
}

// isHashtagRow allows a few other cells, because a column that is added later often gets no hashtag.
func isHashtagRow(row *sheet.Row) bool {
	hashtagCount, otherCount := 0, 0
	for index, cell := range row.Cells {
		if strings.Contains(cell, "#") && isHashtag(row.GetText(index)) {
			hashtagCount++
		} else if row.GetText(index) != "" {
			otherCount++
		}
	}
	return otherCount == 0 || hashtagCount >= requiredRoleCount && hashtagCount > 2*otherCount
}

// addHashtags returns the header that consists of the hashtags of row, and of h if it titles several columns.
func (h *header) addHashtags(row *sheet.Row) *header {
	result := &header{rowNumber: row.Number, hasHashtags: true}
	if h != nil && h.textCount > 1 {
		result.rowNumber, result.columns = h.rowNumber, slices.Clone(h.columns)
	}
	for index := range min(len(row.Cells), maxColumnCount) {
		if index == len(result.columns) {
			result.columns = append(result.columns, column{})
		}
		hashtag := row.GetText(index)
		if c := &result.columns[index]; isHashtag(hashtag) || hashtag != "" && !harmlessNotes.hasCell(hashtag) {
			c.addHashtag(hashtag[:min(len(hashtag), maxTitleSize)])
		}
	}
	result.titleCount, result.textCount = len(result.columns), len(result.columns)
	return result
}

// findColumn returns the index of the column with exactly this title, or -1.
//
//go:noinline
func (h *header) findColumn(title string) int {
	return slices.IndexFunc(h.columns, func(c column) bool { return c.title == title })
}

//go:noinline
func (h *header) hasListedRole(target role) bool {
	return slices.ContainsFunc(h.columns, func(c column) bool { return c.listed.role == target })
}

// countListedRoles returns how many of site, item and quantity the header has without any answer.
//
//go:noinline
func (h *header) countListedRoles() (count int) {
	for target := siteRole; target <= quantityRole; target++ {
		if h.hasListedRole(target) {
			count++
		}
	}
	return count
}

// isBetterThan compares two rows that may be the header. One listed title is no evidence, because "Site:" starts a title row.
//
//go:noinline
func (h *header) isBetterThan(other *header) bool {
	if other == nil {
		return true
	}
	if count, otherCount := h.countListedRoles(), other.countListedRoles(); max(count, otherCount) > 1 {
		return count > otherCount
	}
	return h.textCount > other.textCount
}

// findHeader returns the row with the most listed titles or, failing that, the first row with the most text and no number.
// It uses no answer, because the header identifies the template whose answers apply. It returns nil if there is no row.
func findHeader(rows sheet.Reader) (*header, error) {
	var best, previous *header
	for range maxTitleRowCount {
		row, err := rows.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return best, err
		}
		if isHashtagRow(row) {
			if tagged := previous.addHashtags(row); best == previous || tagged.isBetterThan(best) {
				best = tagged
			}
			previous = nil
			continue
		}
		if best != nil {
			best.hasRows = true
			if count := best.countListedRoles(); count == requiredRoleCount ||
				count > 1 && slices.ContainsFunc(row.Cells, startsWithNumber) {
				break
			}
		}
		if previous = parseHeader(row); previous.isBetterThan(best) {
			best = previous
		}
	}
	return best, nil
}

// findLastTitle returns the index of the last column that has a title, or -1.
func (h *header) findLastTitle() int {
	index := len(h.columns) - 1
	for index >= 0 && h.columns[index].title == "" {
		index--
	}
	return index
}

// computeTemplate does not depend on the order of the titles, because an answer names its column by the title.
// An untitled column is named by its number, and belongs to the template only if a title follows it.
//
//go:noinline
func (h *header) computeTemplate() string {
	var hash uint64
	for index, c := range h.columns[:h.findLastTitle()+1] {
		if c.title == "" {
			hash += combineHashes(^uint64(index))
		} else {
			hash += combineHashes(extendHash(0, supply.FoldName(c.title)))
		}
	}
	return fmt.Sprintf("%016x", hash)
}

// describeColumn names a column in a message.
//
//go:noinline
func (h *header) describeColumn(index int) string {
	if h.columns[index].title == "" {
		return fmt.Sprintf("column %d", index+1)
	}
	return fmt.Sprintf("column %d (%.60q)", index+1, h.columns[index].title)
}

// extendColumns adds untitled columns for a row that is wider than the header.
func (h *header) extendColumns(a *asker, count int) {
	for len(h.columns) < count {
		c := column{keyPart: "-" + strconv.Itoa(len(h.columns)+1), isOutsideTemplate: true}
		c.applyAnswer(a)
		if c.role != unknownRole && c.role < singleRoleCount {
			c.raiseDoubt("It needs a title to be the " + roleNames[c.role] + ".")
		}
		h.columns, h.hasOnlyListedNames = append(h.columns, c), false
	}
}

// resolveRoles gives each column its meaning, and raises a doubt about those that compete for a role.
// hasTitleSite means that a title row names the site.
func (h *header) resolveRoles(a *asker, hasTitleSite bool) {
	keyCounts, hasUnlistedColumn, lastTitleIndex := map[string]int{}, false, h.findLastTitle()
	for index := range h.columns {
		c := &h.columns[index]
		c.keyPart = makeKeyPart(c.title)
		keyCounts[c.keyPart]++
		if c.title == "" {
			c.keyPart, c.isOutsideTemplate = "-"+strconv.Itoa(index+1), index > lastTitleIndex
		} else if count := keyCounts[c.keyPart]; count > 1 {
			c.keyPart += "-" + strconv.Itoa(count)
		}
		c.applyAnswer(a)
		hasUnlistedColumn = hasUnlistedColumn || c.listed.role == unknownRole && c.title != "" || c.listed.kind == targetKind
		a.mayUseAnswers = a.mayUseAnswers || c.listed.role == unknownRole && !c.isOutsideTemplate || c.role == statusRole
	}
	isBalanceProven := h.resolveStockCard()
	targetRole := unknownRole
	for index := range h.columns {
		switch c := &h.columns[index]; {
		case c.role == siteRole && hasTitleSite && !c.isAnswered && !strings.EqualFold(c.title, "site"):
			c.raiseDoubt("A title row also names a site.")
		case c.kind == balanceKind && hasUnlistedColumn && !isBalanceProven:
			c.raiseDoubt("It may be the stock, or what is still missing.")
		case c.role == siteRole, c.role == itemRole, c.role == unitRole:
			targetRole = c.role
		case c.role == otherChoiceRole:
			c.targetRole = targetRole
			if named := lookUpFoldedTitle(strings.TrimSuffix(foldWord(c.title), "other")).role; named != unknownRole {
				c.targetRole = named
			}
		}
	}
	for target := siteRole; target < singleRoleCount; target++ {
		h.indexes[target] = h.chooseColumn(target)
	}
	if index := slices.IndexFunc(h.columns, func(c column) bool { return c.role == timeRole }); index >= 0 &&
		h.indexes[dateRole] < 0 {
		h.indexes[dateRole], h.columns[index].role = index, dateRole
	}
	h.hasOnlyListedNames = !slices.ContainsFunc(h.columns, func(c column) bool { return c.role == unknownRole || c.role > unitRole || c.isAnswered })
}

// chooseColumn returns the one column with a role. An answer precedes a title, and the other columns need another role.
func (h *header) chooseColumn(target role) int {
	chosen := slices.IndexFunc(h.columns, func(c column) bool { return c.role == target && c.isAnswered })
	if chosen < 0 {
		chosen = slices.IndexFunc(h.columns, func(c column) bool { return c.role == target })
	}
	for index := range h.columns {
		if c := &h.columns[index]; c.role == target && index != chosen {
			c.raiseDoubt(fmt.Sprintf("Only one column can be the %s, and %s may be it.", roleNames[target],
				h.describeColumn(chosen)))
			if c.isAnswered {
				h.columns[chosen].doubt = fmt.Sprintf("Only one column can be the %s.", roleNames[target])
			}
		}
	}
	return chosen
}

func (h *header) getKind() quantityKind {
	if index := h.indexes[quantityRole]; index >= 0 {
		return h.columns[index].kind
	}
	return plainKind
}

// findMissingRole returns the first of site, item and quantity that no column has, or unknownRole.
//
//go:noinline
func (h *header) findMissingRole(hasSite bool) role {
	for target := siteRole; target <= quantityRole; target++ {
		if h.indexes[target] < 0 && (target != siteRole || !hasSite) {
			return target
		}
	}
	return unknownRole
}

func (h *header) makeMissingColumnError(target role) error {
	var titles []string
	for _, c := range h.columns[:h.titleCount] {
		titles = append(titles, c.title)
	}
	allTitles, advice := strings.Join(titles, ", "), ""
	if !utf8.ValidString(allTitles) {
		advice = "; " + encodingAdvice
	} else if target == siteRole && h.findMissingRole(true) == unknownRole {
		advice = `; add one, or a title row "Site: NAME"`
	}
	return fmt.Errorf("no header row names the columns site, item and quantity: row %d (%.200q) has no column %q%s",
		h.rowNumber, allTitles, roleNames[target], advice)
}

// checkDisplay refuses a header row that a person does not see as it is stored.
func checkDisplay(row *sheet.Row) error {
	if row.IsHidden && !isHashtagRow(row) {
		return errors.New("it is a hidden header; show it, or delete it")
	}
	if len(row.Cells) >= maxColumnCount {
		return fmt.Errorf("it has %d or more columns", maxColumnCount)
	}
	for index := range row.Cells {
		// A table style can put white titles on a dark background.
		if anomalies := row.GetProperties(index).Anomalies & (sheet.StruckOut | sheet.ReformattedText); anomalies != 0 &&
			row.GetText(index) != "" {
			return fmt.Errorf("the title of column %d %s", index+1, anomalies.Describe())
		}
	}
	return nil
}
