package count

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// role is what a column holds.
type role uint8

const (
	// unknownRole needs an answer, unless the column is empty.
	unknownRole role = iota
	// A header has at most one column of each role up to expiryRole.
	siteRole
	itemRole
	quantityRole
	unitRole
	dateRole
	referenceRole
	expiryRole
	// detailRole is a part of the item's name, such as its size.
	detailRole
	// otherChoiceRole has the name for a form's choice "other" in the nearest site, item or unit column before it.
	otherChoiceRole
	// areaRole tells apart sites with one name.
	areaRole
	// lotRole tells apart the rows of one item that add up.
	lotRole
	// timeRole is when a form was filled in. The first such column dates the rows if no column has dateRole.
	timeRole
	statusRole
	noteRole
	submissionRole
	// movementRole is a column of a stock card that leads to its balance.
	movementRole
	ignoredRole

	singleRoleCount   = expiryRole + 1
	requiredRoleCount = 3
)

var roleNames = [singleRoleCount]string{"", "site", "item", "quantity", "unit", "date", "waybill", "expiry"}

// quantityKind is what a column of quantities measures.
type quantityKind uint8

const (
	plainKind quantityKind = iota
	stockKind
	// balanceKind is stock, unless another column makes it what remains of a target.
	balanceKind
	receivedKind
	// The other kinds are never counted.
	openingKind
	outflowKind
	// targetKind is what is needed or ordered. Its column is ignored.
	targetKind
)

func (k quantityKind) isStock() bool { return k == stockKind || k == balanceKind }

// cellCheck is a condition under which a listed title has its meaning. A cell that fails it raises the column's question.
type cellCheck uint8

const (
	noCheck cellCheck = iota
	nameCheck
	codeCheck
	numberCheck
	categoryCheck
)

type meaning struct {
	role role
	// kind is receivedKind also for the date or the number of a receipt.
	kind  quantityKind
	check cellCheck
}

// columnChoices are the answers about a column.
var columnChoices = [...]struct {
	value, text string
	meaning     meaning
}{
	{"site", "The site where the goods are", meaning{role: siteRole}},
	{"item", "The item", meaning{role: itemRole}},
	{"stock", "The quantity on hand, to be summed", meaning{role: quantityRole, kind: stockKind}},
	{"received", "The quantity received, to be summed", meaning{role: quantityRole, kind: receivedKind}},
	{"unit", "The unit, such as kg or bags", meaning{role: unitRole}},
	{"detail", "The item's kind or size; each gets its own total", meaning{role: detailRole}},
	{"status", "Whether the row counts, such as good or spoiled", meaning{role: statusRole}},
	{"note", "Remarks; ask about each", meaning{role: noteRole}},
	{"date", "The date of the count or delivery", meaning{role: dateRole}},
	{"expiry", "The expiry date", meaning{role: expiryRole}},
	{"waybill", "The number of the waybill or receipt", meaning{role: referenceRole}},
	{"batch", "The batch, shelf or supplier; rows that differ in it add up", meaning{role: lotRole}},
	{"area", "The district or region of the site", meaning{role: areaRole}},
	{ignoreValue, "Nothing that ever changes a count", meaning{role: ignoredRole}},
}

const columnKeyPrefix = "column:"

// maxSampleCount is the number of a column's cells that its question shows.
const maxSampleCount = 3

type column struct {
	title string
	// keyPart identifies the column in the keys of answers.
	keyPart string
	// listed is the meaning from the title and the hashtag, and meaning the one in effect.
	listed meaning
	meaning
	// unit is the unit that the title of a quantity names.
	unit string
	// targetRole is the role whose "other" a column with otherChoiceRole replaces.
	targetRole role
	isAnswered bool
	// isOutsideTemplate means that it follows the last title, so that its answer holds for one file.
	isOutsideTemplate bool
	// doubt says why the column is asked about in spite of its title or its answer.
	doubt   string
	samples []string
	// decisions has, for recent cells of a status or a note, whether their rows are left out.
	decisions map[string]bool
	// blankRowNumber is the first row without a status, and hasStatus means that another row has one.
	blankRowNumber int
	hasStatus      bool
	// lastText is the latest cell that has passed its check, and lastDate its value in a column of dates.
	lastText string
	lastDate writtenDate
}

// lookUpTitle returns the meaning of a title, and the unit that it gives a quantity.
func lookUpTitle(title string) (result meaning, unit string) {
	if title == "#" {
		return meaning{role: ignoredRole, check: numberCheck}, ""
	}
	if supply.IsListed(title, formTitles) || strings.HasPrefix(title, "_submission_") && title != "_submission_time" {
		return meaning{role: ignoredRole}, "" // a repeat group has copies of its submission's metadata
	}
	if result = lookUpFoldedTitle(foldWord(title)); result.role != unknownRole {
		return result, ""
	}
	name, unit := cutUnit(title)
	if result = lookUpFoldedTitle(foldWord(name)); result.role != quantityRole {
		return meaning{}, unit
	}
	return result, unit
}

func lookUpFoldedTitle(title string) meaning {
	find := func(title string) meaning {
		for _, list := range &titleLists {
			if supply.IsListed(title, list.titles) {
				return list.meaning
			}
		}
		return meaning{}
	}
	if result := find(title); result.role != unknownRole || title == "" {
		return result
	}
	if result := find(strings.TrimSuffix(title, "name")); result.role == siteRole || result.role == itemRole ||
		result.role == areaRole {
		return result
	}
	for _, word := range strings.Fields(quantityWords) {
		if rest := strings.TrimSuffix(strings.TrimPrefix(title, word), word); len(rest) == len(title)-len(word) {
			if result := find(rest); result.role == quantityRole {
				return result
			}
		}
	}
	return meaning{}
}

// cutUnit separates the unit from "Qty (kg)" or "qty_kg". Any text in brackets is taken for a unit, and asked about if it is none.
func cutUnit(title string) (name, unit string) {
	if index := strings.IndexAny(title, "([（"); index >= 0 {
		return title[:index], strings.Trim(title[index:], "()[]（） ")
	}
	if unit = findUnit(title); unit != "" && strings.HasSuffix(title, unit) {
		return strings.TrimSuffix(title, unit), unit
	}
	return title, unit
}

// addHashtag combines the meaning of the title with that of an HXL hashtag. If they disagree, the column is unknown.
func (c *column) addHashtag(hashtag string) {
	parts := strings.FieldsFunc(strings.ToLower(hashtag), func(r rune) bool { return r == '#' || r == '+' || r == ' ' })
	name := strings.Join(slices.DeleteFunc(parts, func(part string) bool {
		return part == "name" || strings.HasPrefix(part, "i_") || strings.HasPrefix(part, "v_")
	}), "+")
	var tagged meaning
	for _, list := range &hashtagLists {
		if supply.IsListed(name, list.hashtags) {
			tagged = list.meaning
		}
	}
	switch titled := c.listed; {
	case name == "":
	// The standard defines #value as money, and a bare #item can tag any property of an item, so the title decides.
	case titled.role == quantityRole && supply.IsListed(name, "value item output indicator indicator+num"),
		titled.role == unitRole && name == "item", titled.role == siteRole && tagged.role == areaRole:
	case titled.role == quantityRole && tagged.role == quantityRole && (titled.kind == plainKind || tagged.kind == plainKind):
		c.listed.kind = max(titled.kind, tagged.kind)
	case titled.role == unknownRole && tagged.role <= unitRole && warningWords.hasWordOf(c.title):
	case titled.role == unknownRole, titled.role == tagged.role && titled.role != quantityRole ||
		titled == tagged, titled.role == ignoredRole &&
		tagged.role > unitRole:
		c.listed = tagged
	case tagged.role != unknownRole || titled.role <= unitRole:
		c.listed = meaning{}
	}
	c.title = cmp.Or(c.title, strings.Clone(hashtag))
}

// isHashtag reports whether text has the syntax of an HXL hashtag.
func isHashtag(text string) bool {
	const letters = "abcdefghijklmnopqrstuvwxyz"
	name, hasPrefix := strings.CutPrefix(text, "#")
	if !hasPrefix {
		return false
	}
	for _, part := range strings.Split(strings.ToLower(name), "+") {
		part = strings.TrimSpace(part)
		if strings.IndexAny(part, letters) != 0 || strings.Trim(part, letters+"0123456789_") != "" {
			return false
		}
	}
	return true
}

//go:noinline
func (c *column) getKey() string {
	if c.isOutsideTemplate {
		return supply.FileKeyPrefix + columnKeyPrefix + c.keyPart
	}
	return columnKeyPrefix + c.keyPart
}

// applyAnswer gives the column the meaning that a person has chosen, or else the listed one.
func (c *column) applyAnswer(a *asker) {
	c.meaning, c.isAnswered = c.listed, false
	if len(a.options.Answers) == 0 {
		return
	}
	value := a.getAnswer(c.getKey())
	for _, choice := range &columnChoices {
		if choice.value == value {
			c.meaning, c.isAnswered = choice.meaning, true
		}
	}
}

// raiseDoubt opens the column's question. Its cells then have no effect.
//
//go:noinline
func (c *column) raiseDoubt(reason string) { c.meaning, c.doubt = meaning{}, reason }

func (c *column) raiseDoubtAboutCell(rowNumber int, text string) {
	c.raiseDoubt("")
	if !slices.Contains(c.samples, text) {
		c.doubt = fmt.Sprintf("Row %d has %.40q.", rowNumber, text)
	}
}

//go:noinline
func (c *column) addSample(text string) {
	if len(c.samples) < maxSampleCount && !slices.Contains(c.samples, text) {
		c.samples = append(c.samples, strings.Clone(text))
	}
}

// askAboutColumn records the question of a column that is answered, in doubt, or unknown and not empty.
func (a *asker) askAboutColumn(c *column, description string) {
	if !c.isAnswered && c.doubt == "" && (c.role != unknownRole || len(c.samples) == 0) {
		return
	}
	question := supply.Question{Text: "What does " + description + " hold?", ChosenIndex: -1}
	for index, sample := range c.samples {
		question.Text += fmt.Sprintf([]string{" It has %.30q", ", %.30q"}[min(index, 1)], sample)
	}
	if len(c.samples) > 0 {
		question.Text += "."
	}
	if c.doubt != "" {
		question.Text += " " + c.doubt
	}
	key := c.getKey()
	for index, choice := range &columnChoices {
		question.Choices = append(question.Choices, supply.Choice{Key: key, Value: choice.value, Text: choice.text})
		if c.doubt == "" && a.options.Answers[key] == choice.value {
			question.ChosenIndex = index
		}
	}
	a.addQuestion(question)
}
