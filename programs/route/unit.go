package main

import (
	"slices"
	"strconv"
	"strings"
)

// unitKind compares the unit of a radius with a metre.
type unitKind uint8

const (
	unitMetre unitKind = iota
	unitBelowMetre
	unitKilometre
	// unitOther is a larger or unknown unit.
	unitOther
)

var (
	metreWords     = makeSet("m mt mts mtr mtrs esrimeters meter meters metre metres mètre mètres metro metros metri mita м метр метра метров метри метрів م متر 米")
	smallUnitWords = makeSet("mm cm centimeter centimeters centimetre centimetres in inch inches ft foot feet yd yard yards")
	// largeUnitWords would make a radius too small if it were read as metres.
	largeUnitWords = makeSet("mi mile miles milla millas milha milhas mille milles nm nmi deg degree degrees")
	// nonLengthUnitWords are units of an area or a count, and names of a system of units.
	nonLengthUnitWords = makeSet("ha hectares acres sqkm metric households families people persons individuals houses buildings")
	kilometreStems     = []string{"km", "kilom", "kilóm", "quilóm", "quilôm", "км", "килом", "кілом"}
	// unitKeyStems has each word before its own prefixes.
	unitKeyStems = []string{"unidades", "unidade", "unidad", "unités", "unité", "unites", "unite", "units", "unit", "uom", "einheit"}
	// distanceKeyWords leave open which distance a key such as "linear_unit" gives the unit of.
	distanceKeyWords = makeSet("buff buffer de dist distance distancia flood length linear map measure measurement medida mesure of radius size")
)

func classifyUnit(value string) unitKind {
	switch value = strings.TrimRight(value, "."); {
	case isMetreUnit(value):
		return unitMetre
	case smallUnitWords[value]:
		return unitBelowMetre
	case containsAny(value, kilometreStems) && !strings.ContainsAny(value, "0123456789²"):
		return unitKilometre
	}
	return unitOther
}

// isMetreUnit also accepts "metre(s)", "metres (m)" and "m (metres)".
func isMetreUnit(value string) bool {
	name, remark, hasRemark := strings.Cut(strings.TrimSuffix(value, "(s)"), "(")
	return metreWords[strings.TrimSpace(name)] && (!hasRemark || metreWords[strings.TrimSuffix(remark, ")")])
}

func isLargeUnit(value string) bool {
	return classifyUnit(value) == unitKilometre || hasWord(value, largeUnitWords)
}

// cutUnitKey returns "distance" for the key "distance_unit", and "" for "units".
func cutUnitKey(key string) (subject string, isUnitKey bool) {
	for _, stem := range unitKeyStems {
		if before, after, isFound := strings.Cut(key, stem); isFound {
			return strings.Trim(before+after, "_-: "), true
		}
	}
	return "", false
}

// findSeparateUnit returns the largest unit that another of tags may give for radius, whose number is value, and that tag.
// A tag that is named after radius, as "radius_unit" is, excludes all others.
func findSeparateUnit(radius tag, value float64, tags tagList) (largest unitKind, source tag) {
	if hasWord(radius.key, metreWords) || strings.HasSuffix(radius.value, "m") || containsAny(radius.key, kilometreStems) {
		return unitMetre, tag{}
	}
	hasOtherNumber := slices.ContainsFunc(tags, func(candidate tag) bool {
		_, err := strconv.ParseFloat(candidate.value, 64)
		return err == nil && candidate.key != radius.key
	})
	for _, candidate := range tags {
		subject, isUnitKey := cutUnitKey(candidate.key)
		kind := classifyUnit(candidate.value)
		switch {
		case isUnitKey && subject != "" && strings.Contains(radius.key, subject) && containsAny(subject, []string{"radius", "buffer"}),
			strings.HasPrefix(candidate.key, radius.key) && isLargeUnit(candidate.value) && !strings.ContainsAny(candidate.value, "0123456789"):
			return kind, candidate
		case !isUnitKey, kind <= largest, !mayBeUnitOfDistance(subject, candidate.value, tags):
		case (hasOtherNumber || subject != "") && (kind == unitBelowMetre || value*1000 > maxRadius): // it is that of a depth, or too large for radius
		default:
			largest, source = kind, candidate
		}
	}
	return largest, source
}

// mayBeUnitOfDistance is false for the unit of another of tags or of an area, for a count, and for a name such as "civil protection".
func mayBeUnitOfDistance(subject, value string, tags tagList) bool {
	for word := range strings.FieldsFuncSeq(subject, func(character rune) bool { return strings.ContainsRune("_-: ", character) }) {
		if !distanceKeyWords[word] {
			return false
		}
	}
	if subject != "" && tags.getValue(subject) != "" && !trueValues[tags.getValue(subject)] || strings.ContainsAny(value, "0123456789²%") {
		return false
	}
	if dividend, divisor, _ := strings.Cut(value, "/"); divisor != "" && !isLargeUnit(divisor) { // a rate, unlike "km/miles" and "km/m"
		return isLargeUnit(dividend) && classifyUnit(strings.TrimSpace(divisor)) != unitOther
	}
	return isLargeUnit(value) && !strings.HasPrefix(value, "sq") || !strings.Contains(value, " ") && !nonLengthUnitWords[value]
}
