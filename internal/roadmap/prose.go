package roadmap

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/internal/roadmap/source"
)

// maxParticleLength is the number of letters of a word such as "de" or "van", which a name has in lowercase.
const maxParticleLength = 3

var (
	// nameWords are the other words that a name may have in lowercase.
	nameWords = makeSet(`access alley allée alameda avenida avenue avinguda boulevard branch bridge bypass calle camino carrer carretera
		chemin circle coast crossing dels della delle detour direct drive east estrada gate high highway hill jalan lane link
		loop lower main market north path place quai ramp ring river road roundabout route school section side south square
		straat street through track trail travessa tunnel ulica upper utca vers via village way west
		аллея бульвар дорога линия мост набережная переулок площадь проезд проспект тупик улица шоссе вулиця провулок`)
	// obstacleWords make a remark of a text that ends like a name, as "Broken bridge" does.
	obstacleWords = makeSet("broken cracked cut debris fallen gone hazard mud shut weak")
	// provenanceKeys are the first parts of the keys whose values cite a source, a tool or a law in any words.
	provenanceKeys = makeSet("attribution created_by designation history import source")
)

// isProse reports whether a value has the form of a remark, in any language with letter case. Names, codes and
// OpenStreetMap's values lack that form: they are one word, or their words are capitalized or listed.
func isProse(candidate source.Tag) bool {
	if prefix, _, _ := strings.Cut(candidate.Key, ":"); provenanceKeys[prefix] ||
		strings.HasSuffix(candidate.Key, ":conditional") || strings.HasSuffix(candidate.Key, ":time_interval") {
		return false
	}
	for part := range strings.SplitSeq(candidate.OriginalValue, ";") {
		if strings.Contains(strings.TrimSpace(part), " ") && hasRemark(part) {
			return true
		}
	}
	return false
}

func hasRemark(text string) bool {
	wordCount, isLastLowercase, isLastListed := 0, false, false
	for _, field := range strings.Fields(text) {
		if strings.ContainsAny(field, "0123456789_") { // such as "1er", "8a" or "park_and_ride"
			continue
		}
		for _, word := range splitWords(field) {
			initial, _ := utf8.DecodeRuneInString(word)
			length := utf8.RuneCountInString(word)
			wordCount, isLastLowercase, isLastListed = wordCount+1, unicode.ToUpper(initial) != initial, nameWords[word] || length == 1
			if isLastLowercase && !isLastListed && length > maxParticleLength {
				return true
			}
		}
	}
	return wordCount > 1 && isLastLowercase && (!isLastListed || strings.ContainsAny(text, "([:") ||
		strings.Contains(text, " - ") || hasWord(strings.ToLower(text), obstacleWords))
}
