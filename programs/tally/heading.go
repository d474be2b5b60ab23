package main

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/programs/tally/sheet"
)

const (
	// headingWords are harmless in a heading, besides the words of a harmless remark.
	headingWords = " daily weekly monthly report list sheet form data table tally register record records log card update response emergency flood floods operation logistics " +
		"details values information generated printed created stocktake inventaire inventario " + //nolint:misspell // Spanish
		"january february march april may june july august september october november december jan feb mar apr jun jul aug sep sept oct nov dec " +
		"monday tuesday wednesday thursday friday saturday sunday mon tue wed thu fri sat sun north south east west central "
	// organizationWords end the name of an organization.
	organizationWords = " relief cross crescent foundation society mission council committee ministry agency programme team crew international "
	// maxHeadingWordCount bounds the memory of a headingChecker.
	maxHeadingWordCount = 256
)

// headingChecker requires that the title rows and the worksheet name are understood,
// if the quantity title does not say what the rows are.
type headingChecker struct {
	unknownWords []headingWord
	// declaresStock means that a clause such as "Stock count" is understood and says what the rows are.
	declaresStock bool
}

type headingWord struct{ location, text string }

func (c *headingChecker) addTitleRow(row *sheet.Row) {
	for index := range row.Cells {
		if label, hasColon := strings.CutSuffix(row.GetText(index-1), ":"); !hasColon || !isNameLabel(label) {
			c.addHeading(fmt.Sprintf("row %d: the title", row.Number), row.GetText(index))
		}
	}
}

func (c *headingChecker) addHeading(location, text string) {
	label, _, hasLabel := strings.Cut(text, ":")
	if isSignature(text) || hasLabel && isNameLabel(label) {
		return
	}
	for clause := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(",;:()|-–—", character) }) {
		unknownWords := listUnknownWords(splitWords(clause))
		c.declaresStock = c.declaresStock || len(unknownWords) == 0 && hasWord(clause, stockWord|countWord|inflowWord)
		for _, word := range unknownWords[:min(len(unknownWords), maxHeadingWordCount-len(c.unknownWords))] {
			c.unknownWords = append(c.unknownWords, headingWord{location, strings.Clone(word)})
		}
	}
}

// isNameLabel reports whether a name or a date follows label.
func isNameLabel(label string) bool {
	name := strings.ToLower(strings.Trim(label, "# "))
	return name == "source" || name == "exported" || hasWord(label, anySiteWord|areaWord|metadataWord|signatureWord)
}

// listUnknownWords omits the capitalized words beside a word such as "Camp", "District" or "Relief", which are a name.
func listUnknownWords(words []string) (unknownWords []string) {
	nameStart, isNameExpected := 0, false
	for _, word := range words {
		paddedWord := " " + strings.ToLower(word) + " "
		initial, _ := utf8.DecodeRuneInString(word)
		switch isSiteWord := getWordKind(word).has(anySiteWord | areaWord); {
		case isSiteWord, strings.Contains(organizationWords, paddedWord):
			unknownWords, isNameExpected = unknownWords[:nameStart], isSiteWord
		case strings.ContainsAny(word, "0123456789"), isHarmlessRemark(word), strings.Contains(headingWords, paddedWord):
			nameStart, isNameExpected = len(unknownWords), strings.Contains(sourceWords, paddedWord)
		case !unicode.IsUpper(initial):
			unknownWords = append(unknownWords, word)
			nameStart, isNameExpected = len(unknownWords), false
		case !isNameExpected:
			unknownWords = append(unknownWords, word)
		}
	}
	return unknownWords
}

// checkUnknownWords refuses the first unknown word that is not part of a site or an item of groups.
func (c *headingChecker) checkUnknownWords(groups []*group) error {
	if c.declaresStock || len(c.unknownWords) == 0 {
		return nil
	}
	isUnknown := map[string]bool{}
	for _, word := range c.unknownWords {
		isUnknown[strings.ToLower(word.text)] = true
	}
	for _, target := range groups {
		for _, name := range [...]string{target.site.firstSpelling, target.item.firstSpelling} {
			for word, remainingText := cutWord(name); word != ""; word, remainingText = cutWord(remainingText) {
				delete(isUnknown, strings.ToLower(word))
			}
		}
	}
	index := slices.IndexFunc(c.unknownWords, func(word headingWord) bool { return isUnknown[strings.ToLower(word.text)] })
	if index < 0 {
		return nil
	}
	return fmt.Errorf(`%s has the unknown word %.40q, which may mean that the rows are not on hand; if they are, title the quantity "stock on hand" or "quantity received"`,
		c.unknownWords[index].location, c.unknownWords[index].text)
}
