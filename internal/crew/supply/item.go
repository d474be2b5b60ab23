package supply

import (
	"strings"
	"unicode"
)

// kindWords name a kind, a size or a part of goods, and never their condition. A missing entry costs one question.
const kindWords = "a b c d s m l xs xl xxl x of for with and size small medium large big mini family adult adults child children " +
	"baby infant kids men women male female white brown red yellow green black blue long short grain whole fine " +
	"dried canned tinned powdered powder liquid fortified iodized iodised instant basmati parboiled refined vegetable " +
	"palm sunflower cooking drinking bottled mineral purification treatment laundry bath toilet hand washing " +
	"flour meal seed seeds oil milk paste sauce syrup solution tabs capsule capsules injection " +
	"plastic metal steel wooden wool woollen cotton fleece thermal heavy light solar folding collapsible disposable reusable " +
	"surgical sterile sleeping tank tanks filter filters pump pumps container containers pole poles peg pegs lid lids " +
	"cover covers stand holder cable charger battery batteries fuel generator stove mm cm"

// hashWord ignores letter case, Unicode form and a final s.
func hashWord(word string) uint64 {
	const offsetBasis, prime = 14695981039346656037, 1099511628211
	if !IsASCII(word) {
		word = FoldText(word)
	}
	if last := len(word) - 1; last > 1 && word[last]|0x20 == 's' {
		word = word[:last]
	}
	hash := uint64(offsetBasis)
	for index := range len(word) {
		hash = (hash ^ uint64(word[index]|0x20)) * prime
	}
	return hash ^ hash>>29
}

func isKindWord(word string) bool {
	_, isUnit := FoldUnit(word)
	return isUnit || !strings.ContainsFunc(word, unicode.IsLetter) || IsListed(strings.ToLower(word), kindWords)
}

// MayBeQualified reports whether item has two words of letters, without which [FindQualifiedItems] never returns it.
func MayBeQualified(item string) bool {
	count := 0
	for word, rest := CutWord(item); word != "" && count < 2; word, rest = CutWord(rest) {
		if word[0]-'0' > 9 {
			count++
		}
	}
	return count == 2
}

// QualifiedItem is an item whose name is that of another with further words, as "Rice mbovu" is of "Rice".
// Only a person knows whether those words name a variety or say that the goods are rotten.
type QualifiedItem struct {
	Index, BaseIndex int
}

// FindQualifiedItems returns the items that have the words of another item, and one run of further words that are not
// all kindWords, units or numbers. It takes time linear in the number of words.
func FindQualifiedItems(items []string) (qualified []QualifiedItem) {
	// The hash of a name is the sum of those of its words, so that of a name without some words is a difference.
	var indexes map[uint64]int
	for index, item := range items {
		if !MayBeQualified(item) {
			continue
		}
		if indexes == nil {
			indexes = indexItems(items)
		}
		if baseIndex, isFound := findBaseItem(item, indexes); isFound {
			qualified = append(qualified, QualifiedItem{index, baseIndex})
		}
	}
	return qualified
}

func hashItem(item string) (hash uint64) {
	for word, rest := CutWord(item); word != ""; word, rest = CutWord(rest) {
		hash += hashWord(word)
	}
	return hash
}

func indexItems(items []string) map[uint64]int {
	indexes := make(map[uint64]int, len(items))
	for index, item := range items {
		if strings.ContainsFunc(item, unicode.IsLetter) {
			indexes[hashItem(item)] = index
		}
	}
	return indexes
}

// findBaseItem removes the first words, the last words, or one word.
func findBaseItem(item string, indexes map[uint64]int) (baseIndex int, isFound bool) {
	whole, prefix := hashItem(item), uint64(0)
	for word, rest := CutWord(item); word != ""; word, rest = CutWord(rest) {
		hash := hashWord(word)
		prefix += hash
		for _, candidate := range [...]struct {
			hash      uint64
			qualifier string
		}{{prefix, rest}, {whole - prefix, item[:len(item)-len(rest)]}, {whole - hash, word}} {
			if baseIndex, isFound = indexes[candidate.hash]; isFound && !hasOnlyKindWords(candidate.qualifier) {
				return baseIndex, true
			}
		}
	}
	return 0, false
}

func hasOnlyKindWords(text string) bool {
	for word, rest := CutWord(text); word != ""; word, rest = CutWord(rest) {
		if !isKindWord(word) {
			return false
		}
	}
	return true
}
