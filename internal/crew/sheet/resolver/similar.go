package resolver

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// Similarity only raises questions. No total depends on it.

const (
	// maxComparedNameSize bounds the site names whose variants are built, which takes quadratic time.
	maxComparedNameSize = 200
	// minLongWordLength is the number of letters from which a word may have two typing errors.
	minLongWordLength = 7
	maxLongWordLength = 16
	// wildcard is a symbol, which [supply.FoldSite] keeps.
	wildcard = "\u2217"
)

// wordPattern skips what enumerates sites, as in "Camp 7", "Camp B" and "Zone III".
var wordPattern = regexp.MustCompile(`[\pL\pM]{4,}`)

// listMisspellings returns the keys of the names that may be meant by name. One with a wildcard matches only an equal key.
// It has a word dropped, a letter dropped, swapped with the next or replaced, or two letters of a long word dropped.
func listMisspellings(name string) (keys []string) {
	if len(name) > maxComparedNameSize {
		return nil
	}
	spans := wordPattern.FindAllStringIndex(name, -1)
	for _, span := range spans {
		word := []rune(name[span[0]:span[1]])
		add := func(parts ...string) {
			keys = append(keys, supply.FoldSite(name[:span[0]]+strings.Join(parts, "")+name[span[1]:]))
		}
		if len(spans) > 1 {
			add()
		}
		for index, letter := range word {
			start, rest := string(word[:index]), word[index+1:]
			add(start, string(rest))
			add(start, wildcard, string(rest))
			if len(rest) > 0 {
				add(start, string(rest[0]), string(letter), string(rest[1:]))
			}
		}
		for _, shortened := range listShortenedWords(word) {
			add(wildcard, wildcard, shortened)
		}
	}
	return keys
}

// listShortenedWords returns a long word with up to two letters dropped. The first stays, which tells Northgate from Southgate.
func listShortenedWords(word []rune) (words []string) {
	if len(word) < minLongWordLength-2 || len(word) > maxLongWordLength {
		return nil
	}
	add := func(shortened []rune) {
		if len(shortened) >= minLongWordLength-2 {
			words = append(words, string(shortened))
		}
	}
	add(word)
	for first := 1; first < len(word); first++ {
		add(slices.Concat(word[:first], word[first+1:]))
		for second := first + 1; second < len(word); second++ {
			add(slices.Concat(word[:first], word[first+1:second], word[second+1:]))
		}
	}
	return words
}

// findSimilarSites maps the key of each site to the keys of some that resemble it. names maps keys to spellings.
func findSimilarSites(names map[string]string) map[string][]string {
	similar, firstSites := map[string][]string{}, map[string]string{}
	for _, site := range slices.Sorted(maps.Keys(names)) {
		for _, key := range listMisspellings(names[site]) {
			other := key
			if strings.Contains(key, wildcard) {
				if other = firstSites[key]; other == "" {
					firstSites[key] = site
				}
			}
			if names[other] != "" && other != site && !slices.Contains(similar[site], other) {
				similar[site], similar[other] = append(similar[site], other), append(similar[other], site)
			}
		}
	}
	return similar
}
