package supply

import (
	"cmp"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Name identifies one total. Unit may be empty.
type Name struct {
	Site, Item, Unit string
}

// Fold returns the key under which all spellings of the name are summed.
func (n Name) Fold() Name {
	unit, _ := FoldUnit(n.Unit)
	return Name{FoldName(n.Site), FoldName(n.Item), unit}
}

// FoldName returns the comparison key of a site, item or unit. It ignores letter
// case, Unicode form, spaces and punctuation, except where these are part of a
// number: 1.5, 15, 1/5, .5, 5%, 5" and 5' all differ.
func FoldName(name string) string { return string(AppendFoldedName(make([]byte, 0, 64), name)) }

// AppendFoldedName is FoldName without an allocation for an ASCII name.
func AppendFoldedName(key []byte, name string) []byte {
	if IsASCII(name) {
		name = strings.TrimRight(name, ".:")
	} else {
		name = FoldText(name)
	}
	// separator stands for the ignored characters since lastKept, and is 0 if there are none.
	var previous, lastKept, separator rune
	for _, character := range name {
		if lower := character | 0x20; lower >= 'a' && lower <= 'z' { // the usual case
			key, previous, lastKept, separator = append(key, byte(lower)), lower, lower, 0
			continue
		}
		character = normalizePunctuation(character)
		isDigit := unicode.IsDigit(character)
		switch {
		case isDigit || isSignificant(character) || (character == '"' || character == '\'') && unicode.IsDigit(lastKept) && separator == 0:
			if isDigit && separator != 0 && unicode.IsDigit(lastKept) {
				key = utf8.AppendRune(key, separator)
			} else if isDigit && previous == '.' && separator == leadingPoint {
				key = append(key, "0."...)
			}
			key, lastKept, separator = utf8.AppendRune(key, character), character, 0
		case character == '\'' && previous == '\'' && lastKept == '\'':
			key[len(key)-1] = '"' // 2'' is 2 inches
		case character == '.' && (previous == ' ' || previous == '(' || previous == 0):
			separator = leadingPoint
		case character == ',' && separator == 0:
			separator = '.'
		case separator == 0 || separator == ' ':
			separator = character
		}
		previous = character
	}
	return key
}

// FoldSite returns the key under which a site has one sheet a day. Beyond FoldName, it ignores accents
// and leading zeros. Those can tell two names apart, so they cause a question and never merge totals.
func FoldSite(name string) string {
	var previous rune
	folded := FoldName(name)
	key := make([]byte, 0, len(folded))
	for _, character := range norm.NFD.String(folded) {
		if (character < 0x300 || character > 0x36f) && (character != '0' || unicode.IsDigit(previous)) {
			key, previous = utf8.AppendRune(key, character), character
		}
	}
	return string(key)
}

// leadingPoint is the separator for a period that starts a word, as in ".5 l" and not in "No.5".
const leadingPoint = '·'

func isSignificant(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsSymbol(character) || character == '%' ||
		character > unicode.MaxASCII && !unicode.In(character, unicode.P, unicode.Z, unicode.Cc, unicode.Cf)
}

// normalizePunctuation maps typographic quotes to ASCII, and word separators to a space.
func normalizePunctuation(character rune) rune {
	switch character {
	case '‘', '’', '′', 'ʼ', '`':
		return '\''
	case '“', '”':
		return '"'
	case '-', '_', '‐', '–', '—', '\t', '\n', '\r':
		return ' '
	case '⁄':
		return '/'
	}
	return character
}

// CompareNames orders names by site, item and unit.
func CompareNames(a, b Name) int {
	return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Item, b.Item), cmp.Compare(a.Unit, b.Unit))
}

// SortStrings uses the sort that tally links already. slices.Sort would take 16 KB from its largest input.
func SortStrings(texts []string) {
	sort.Sort(sort.StringSlice(texts)) //nolint:staticcheck // See above.
}

// FoldText maps the spellings that differ in letter case, Unicode form or final punctuation to one.
// Names are compared with FoldName.
func FoldText(text string) string {
	if !IsASCII(text) {
		text = strings.ToUpper(norm.NFKC.String(text))
	}
	return strings.ToLower(strings.TrimRight(text, ".:"))
}

// IsASCII reports whether text has only ASCII characters.
func IsASCII(text string) bool {
	for index := range len(text) {
		if text[index] > 0x7f {
			return false
		}
	}
	return true
}

// EscapeFormula puts an apostrophe wherever a spreadsheet could start a formula:
// at the start of text, and after a semicolon or tab, at which a spreadsheet
// with that delimiter starts a cell whatever the CSV quoting. It is idempotent.
func EscapeFormula(text string) string {
	var escaped strings.Builder
	copiedSize, isCellStart := 0, true
	for index, character := range text {
		switch character {
		case ';', '\t', '\r', '\n':
			isCellStart = true
		case ' ', '"': // a spreadsheet may strip these
		case '=', '+', '-', '@', '＝', '＋', '－', '＠':
			if isCellStart {
				escaped.WriteString(text[copiedSize:index] + "'")
				copiedSize = index
			}
			isCellStart = false
		default:
			isCellStart = false
		}
	}
	if escaped.Len() == 0 {
		return text
	}
	return escaped.String() + text[copiedSize:]
}
