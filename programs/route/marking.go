package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// marking is what a feature's properties say about flooding. A higher value overrides a lower one.
type marking uint8

const (
	markingAbsent marking = iota
	markingDry
	markingFlooded
)

// The words in these sets are normalized by normalizeWord.
var (
	floodWords = makeSet(`flood floods flooded flooding floodwater floodwaters floodarea floodedarea floodextent floodedroad
		roadflooded inundated inundation submerged inundado inundada inundação inundación alagado alagada inondé inondée
		inonde inondee inondation überflutet banjir`)
	closureWords  = makeSet("closed blocked impassable unpassable notpassable roadclosed washedout underwater")
	passableWords = makeSet("passable trafficable")
	dryWords      = makeSet("dry notflooded nonflooded unflooded noflood noflooding")
	// floodStems are parts of other keys and values that may be markings.
	floodStems = []string{"flood", "flod", "inund", "inond", "submerg"}
	// floodAdjectives make even a name ambiguous.
	floodAdjectives = []string{"flooded", "inundated", "submerged"}
	// permanentStems are parts of keys and values that describe a risk or a structure, not a flood.
	permanentStems = []string{
		"prone", "plain", "risk", "floodli", "gate", "wall", "floodmark", "protect", "control", "histor",
		"floodway", "hazardtype", "shelter", "evacuation", "seamark",
	}
	// textKeys have names and addresses as values, such as "Flood Street".
	textKeys = []string{"name", "addr", "ref", "user", "operator", "destination", "wiki", "tiger", "source"}
)

// normalizeWord removes all but letters, so that "is_flooded", "Flooded?" and "flooded" are equal.
func normalizeWord(text string) string {
	return strings.TrimPrefix(strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) {
			return character
		}
		return -1
	}, text), "is")
}

// containsAny is not inlined, for the same reason as getValue.
//
//go:noinline
func containsAny(text string, parts []string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}

// mentionsFlood reports whether a key or value may refer to a present flood.
func mentionsFlood(text string) bool {
	return containsAny(text, floodStems) && !containsAny(normalizeWord(text), permanentStems)
}

// parseMarking combines the markings of all properties. A property that only
// mentions a flood is an error unless another one is explicit.
func parseMarking(tags tagList) (marking, error) {
	// The free text of an export predates the flood, and that of the start or end describes a site.
	result, hasUnrelatedText := markingAbsent, tags.hasOSMID() || tags.isEndpoint()
	var ambiguous tag
	for _, candidate := range tags {
		if candidate.isRoutine() {
			continue
		}
		next, err := parseTagMarking(candidate, tags)
		if err != nil {
			return 0, err
		}
		result = max(result, next)
		if isAmbiguous(candidate, hasUnrelatedText) {
			ambiguous = candidate
		}
	}
	if result == markingAbsent && ambiguous.key != "" {
		return 0, fmt.Errorf(`the property %.40q is %.60q, which may mean a flood; add "flooded": true or false`, ambiguous.key, ambiguous.value)
	}
	return result, nil
}

// isAmbiguous reports whether a property mentions a flood.
func isAmbiguous(candidate tag, hasUnrelatedText bool) bool {
	switch {
	case mentionsFlood(candidate.key):
		return !falseValues[candidate.value]
	case !mentionsFlood(candidate.value) || containsAny(normalizeWord(candidate.key), permanentStems):
		return false
	case isStatusKey(candidate.key):
		return true
	}
	return !hasUnrelatedText && (!containsAny(candidate.key, textKeys) || containsAny(candidate.value, floodAdjectives))
}

func isStatusKey(key string) bool {
	return strings.HasSuffix(key, "status") || strings.HasSuffix(key, "condition") || key == "state"
}

func parseTagMarking(candidate tag, tags tagList) (marking, error) {
	key, value := normalizeWord(candidate.key), candidate.value
	// A shop or a camp that is closed, or a lake that has water, blocks no road.
	canBlockRoad := func() bool { return tags.getRoadClass() != "" || !tags.hasFeatureKey() && !tags.isEndpoint() }
	isClosure := func(word string) bool {
		return closureWords[word] && (key == "blocked" && !tags.isEndpoint() || canBlockRoad())
	}
	var isTrue, isFalse bool
	switch {
	case floodWords[key] || isClosure(key) || key == "water" && trueValues[value] && canBlockRoad():
		isTrue, isFalse = trueValues[value] || floodWords[normalizeWord(value)], falseValues[value] || dryWords[normalizeWord(value)]
	case passableWords[key]:
		isTrue, isFalse = falseValues[value], trueValues[value]
	case strings.HasPrefix(key, "flooddepth") || strings.HasPrefix(key, "waterdepth"):
		depth, err := strconv.ParseFloat(strings.TrimRight(value, " cmft"), 64)
		isTrue, isFalse = err == nil && depth > 0, err == nil && depth == 0
	case isStatusKey(candidate.key) || containsAny(value, floodStems) && !containsAny(candidate.key, textKeys):
		word := normalizeWord(value)
		if floodWords[word] && !containsAny(key, permanentStems) || isClosure(word) {
			return markingFlooded, nil
		}
		if dryWords[word] {
			return markingDry, nil
		}
		return markingAbsent, nil
	default:
		return markingAbsent, nil
	}
	switch {
	case isTrue:
		return markingFlooded, nil
	case isFalse:
		return markingDry, nil
	}
	return 0, fmt.Errorf("the property %.40q is %.40q; expected true or false, or a number for a depth", candidate.key, value)
}
