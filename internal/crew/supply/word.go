package supply

import (
	"strings"
	"unicode"
)

// CutWord returns the first run of letters or of digits, or "".
func CutWord(text string) (word, remainingText string) {
	start, isNumber := -1, false
	for index, character := range text {
		isDigit := character >= '0' && character <= '9'
		isInWord := isDigit || character|0x20 >= 'a' && character|0x20 <= 'z'
		if character > unicode.MaxASCII {
			isDigit = unicode.IsDigit(character)
			isInWord = isDigit || unicode.IsLetter(character) || unicode.IsMark(character)
		}
		if start >= 0 && (!isInWord || isDigit != isNumber) {
			return text[start:index], text[index:]
		}
		if start < 0 && isInWord {
			start, isNumber = index, isDigit
		}
	}
	if start < 0 {
		return "", ""
	}
	return text[start:], ""
}

// IsListed reports whether word is an entry of a list with single spaces. It suits a few lookups, because it builds no table.
//
//go:noinline
func IsListed(word, list string) bool {
	for offset := 0; word != ""; offset++ {
		index := strings.Index(list[offset:], word)
		if index < 0 {
			return false
		}
		offset += index
		if end := offset + len(word); (offset == 0 || list[offset-1] == ' ') && (end == len(list) || list[end] == ' ') {
			return true
		}
	}
	return false
}
