package supply

import (
	"cmp"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Name identifies one total. Unit may be empty.
type Name struct {
	Site, Item, Unit string
}

// Fold returns the key under which all spellings of the name are summed.
func (n Name) Fold() Name {
	return Name{FoldText(EscapeFormula(n.Site)), FoldText(EscapeFormula(n.Item)), FoldText(EscapeFormula(n.Unit))}
}

// CompareNames orders names by site, item and unit.
func CompareNames(a, b Name) int {
	return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Item, b.Item), cmp.Compare(a.Unit, b.Unit))
}

// FoldText maps the spellings that differ in letter case, Unicode form or final punctuation to one.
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
