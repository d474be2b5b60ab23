package supply

import (
	"strings"
	"sync"
	"unicode"
)

// CutWord returns the first run of letters or of digits, or "".
func CutWord(text string) (word, remainingText string) {
	start, isNumber := -1, false
	for index, character := range text {
		isDigit := uint32(character-'0') <= 9
		isInWord := isDigit || uint32(character|0x20-'a') < 26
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

// WordTable finds the entries of a list of under 64 KiB, which spaces or slashes separate. It is built at its first use,
// several times faster than a map, because each job pays for that again.
type WordTable struct {
	List string

	once sync.Once
	// slots has 0, or an entry's offset in its high half and its size in its low half.
	slots []uint32
}

// hashEntry ignores ASCII letter case.
func hashEntry(text string) (hash uint32) {
	for index := range len(text) {
		hash = hash*31 + uint32(text[index]|0x20)
	}
	return hash * 0x9e3779b1 >> 16
}

func (t *WordTable) build() {
	slotCount := 16
	for slotCount <= len(t.List)/2+1 {
		slotCount *= 2
	}
	list, slots, start := t.List, make([]uint32, slotCount), 0
	for end := range len(list) + 1 {
		if end == len(list) || list[end] == ' ' || list[end] == '/' {
			slot := int(hashEntry(list[start:end]))
			for slots[slot&(slotCount-1)] != 0 {
				slot++
			}
			slots[slot&(slotCount-1)], start = uint32(start<<16|(end-start)), end+1
		}
	}
	t.slots = slots
}

// FindEntry returns the offset in List of the entry that equals word apart from ASCII letter case, or -1.
func (t *WordTable) FindEntry(word string) int {
	t.once.Do(t.build)
	for slot := int(hashEntry(word)); ; slot++ {
		entry := t.slots[slot&(len(t.slots)-1)]
		if offset := int(entry >> 16); entry == 0 {
			return -1
		} else if int(entry&0xffff) == len(word) && strings.EqualFold(t.List[offset:offset+len(word)], word) {
			return offset
		}
	}
}

// AreLetters reports whether text has only ASCII letters, or is empty.
func AreLetters(text string) bool {
	for index := range len(text) {
		if text[index]|0x20-'a' >= 26 {
			return false
		}
	}
	return true
}
