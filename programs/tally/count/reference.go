package count

import (
	"slices"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
)

// referenceSet collects the waybill numbers of the counted rows, as long as each row has one and all fit a report.
type referenceSet struct {
	references []string
	// seenTexts has the hashes of the cells that have given them.
	seenTexts    hashIndex
	size         int
	isIncomplete bool
}

func (s *referenceSet) addReference(text string, isReceipt bool) {
	if s.isIncomplete = s.isIncomplete || text == ""; s.isIncomplete {
		return
	}
	hash := hashField(text)
	if isReceipt {
		hash++
	}
	if s.seenTexts.findEntry(hash).number != 0 {
		return
	} else if s.seenTexts.count < maxCachedSpellingCount {
		s.seenTexts.addEntry(hash, 1)
	}
	folded := foldReference(text)
	if isReceipt {
		folded = supply.ReceiptPrefix + folded
	}
	if !slices.Contains(s.references, folded) {
		s.references, s.size = append(s.references, strings.Clone(folded)), s.size+len(folded)+1
	}
	s.isIncomplete = s.size > supply.MaxReferencesSize
}

func (s *referenceSet) listReferences() []string {
	if s.isIncomplete {
		return nil
	}
	supply.SortStrings(s.references)
	return s.references
}

// hashReference covers only the numbers, because "WB-17" may be "17". A collision only causes a question.
func hashReference(text string) (hash uint64) {
	for word, remainingText := supply.CutWord(strings.TrimSuffix(text, ".0")); word != ""; word, remainingText = supply.CutWord(remainingText) {
		if word[0]-'0' <= 9 || word[0] > unicode.MaxASCII && startsWithNumber(word) {
			hash = extendHash(hash, strings.TrimLeft(word, "0"))
		}
	}
	return hash
}

// foldReference makes "WB-17" equal to "wb 017", and keeps "1-12" apart from "11-2".
func foldReference(text string) string {
	words := splitWords(strings.Map(convertDigit, supply.FoldText(strings.TrimSuffix(text, ".0"))))
	for index, word := range words {
		if supply.AreDigits(word) {
			words[index] = strings.TrimLeft(word[:len(word)-1], "0") + word[len(word)-1:]
			if index > 0 && strings.ContainsFunc(words[index-1], unicode.IsDigit) {
				words[index] = "-" + words[index]
			}
		}
	}
	return strings.Join(words, "")
}
