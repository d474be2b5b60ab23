package main

import (
	"slices"
	"strings"
	"unicode"
)

var (
	// roadTypeWords end an English name, so what follows them is a qualifier.
	roadTypeWords = makeSet("road rd street lane drive highway track")
	// qualifierWords locate or describe a road without restricting it.
	qualifierWords = makeSet(`north south east west northbound southbound eastbound westbound upper lower central old new extension ext link bypass
		bridge tunnel flyover roundabout junction interchange loop spur slip service section phase former`)
	// namingWords show that a qualifier is a second name or a destination.
	namingWords = makeSet(`road rd street lane drive highway avenue boulevard route rue chemin calle carretera camino avenida avinguda carrer rua estrada
		rodovia jalan barabara улица вулиця to from via`)
	// warningWords are in no plain name.
	warningWords = makeSet(`avoid caution danger dangerous warning beware only not weak cracked gone shut trucks lorries vehicles 4x4 4wd
		peligro peligroso perigo perigoso cuidado attention dangereux interdit hatari bahaya опасно небезпечно`)
)

func splitWords(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) })
}

// isPlainName reports whether name has no warning, and no qualifier that may be one.
func isPlainName(name string) bool {
	// "t max" is also part of "Saint Maxime".
	if strings.ContainsAny(name, "!?*⚠⛔🚧") || containsAny(name, restrictionPhrases) && !strings.Contains(name, "t maxi") {
		return false
	}
	end := len(name)
	for _, separator := range [...]string{"(", "[", ",", ":", " - ", "–", "—"} {
		if index := strings.Index(name[:end], separator); index >= 0 {
			end = index
		}
	}
	words, qualifier := splitWords(name[:end]), splitWords(name[end:])
	if index := slices.IndexFunc(words, isIn(roadTypeWords)); index > 0 {
		words, qualifier = words[:index+1], slices.Concat(words[index+1:], qualifier)
	}
	switch {
	case slices.ContainsFunc(words, isIn(warningWords)), slices.ContainsFunc(qualifier, isIn(warningWords, obstacleWords)):
		return false
	case slices.ContainsFunc(words, isIn(obstacleWords)) && !roadTypeWords[words[len(words)-1]]: // unlike "Broken Hill Road"
		return false
	}
	return slices.ContainsFunc(qualifier, isIn(namingWords)) && (namingWords[qualifier[0]] || namingWords[qualifier[len(qualifier)-1]]) ||
		!slices.ContainsFunc(qualifier, isUnknownQualifier)
}

func isIn(sets ...map[string]bool) func(string) bool {
	return func(word string) bool {
		return slices.ContainsFunc(sets, func(set map[string]bool) bool { return set[word] })
	}
}

// isUnknownQualifier is false for a number or a reference such as "n6", and true for a limit such as "3t".
func isUnknownQualifier(word string) bool {
	return !qualifierWords[word] && !unicode.IsDigit(rune(word[len(word)-1])) && (len(word) > 1 || word == "t" || word == "m")
}
