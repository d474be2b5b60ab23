package roadmap

import (
	"slices"
	"strconv"
	"strings"
)

// dimension is a property of a vehicle that a road may limit.
type dimension uint8

const (
	dimensionWeight dimension = iota
	dimensionAxleLoad
	dimensionHeight
	dimensionWidth
	dimensionLength
	dimensionAxleCount
	dimensionUnknown
)

// dimensionStems are parts of keys, in order of precedence: "maxlength" also contains "axle".
var dimensionStems = []struct {
	stem      string
	dimension dimension
}{
	{"length", dimensionLength}, {"axles", dimensionAxleCount}, {"axle", dimensionAxleLoad}, {"bogie", dimensionAxleLoad},
	{"weight", dimensionWeight}, {"load", dimensionWeight}, {"mass", dimensionWeight}, {"ton", dimensionWeight},
	{"height", dimensionHeight}, {"clearance", dimensionHeight}, {"width", dimensionWidth},
}

var (
	// The units are in tonnes and metres. A "ton" is read as the short ton, which is the smallest.
	weightUnits = map[string]float64{
		"": 1, "t": 1, "tonne": 1, "tonnes": 1, "kg": 0.001, "lb": 0.00045359, "lbs": 0.00045359,
		"st": 0.90718, "ton": 0.90718, "tons": 0.90718, "lt": 1.01605,
	}
	lengthUnits = map[string]float64{
		"": 1, "m": 1, "meter": 1, "meters": 1, "metre": 1, "metres": 1, "cm": 0.01, "mm": 0.001,
		"ft": 0.3048, "feet": 0.3048, "'": 0.3048, "in": 0.0254, `"`: 0.0254, `\"`: 0.0254, "''": 0.0254,
	}
	absentLimits = makeSet("none no false default unsigned no_sign no_indications unlimited")
)

// A number with no unit above these was probably meant as kilograms or centimetres.
const (
	maxPlausibleTonnes = 200
	maxPlausibleMetres = 60
)

func findDimension(name string) dimension {
	for _, candidate := range dimensionStems {
		if strings.Contains(name, candidate.stem) {
			return candidate.dimension
		}
	}
	return dimensionUnknown
}

// isLimitKey reports whether the first part of a key, such as "maxweight" or "weight_limit", limits the vehicle.
func isLimitKey(name string) bool {
	switch {
	case name == "width" || name == "est_width" || name == "width_m":
		return true
	case strings.HasPrefix(name, "max_") || containsAny(name,
		[]string{"limit", "clearance", "capacity", "_restriction", "_max"}):
		return findDimension(name) != dimensionUnknown
	}
	return strings.HasPrefix(name, "max") && !containsAny(name, []string{"speed", "stay"})
}

// parseQuantity converts text such as "3,5 t" or 9'6" to tonnes or metres.
func parseQuantity(text string, kind dimension) (quantity float64, isValid bool) {
	const digits = "0123456789.,"
	factors, maxPlausible := lengthUnits, float64(maxPlausibleMetres)
	if kind <= dimensionAxleLoad {
		factors, maxPlausible = weightUnits, maxPlausibleTonnes
	}
	for isInches := false; ; isInches = true {
		rest := strings.TrimLeft(text, digits)
		numberText := text[:len(text)-len(rest)]
		text = strings.TrimLeftFunc(rest, func(character rune) bool { return !strings.ContainsRune(digits, character) })
		unit, commaReplacement := strings.TrimSpace(rest[:len(rest)-len(text)]), "."
		if isInches && unit == "" {
			unit = "in"
		}
		factor := factors[unit]
		if factor <= 0.001 && strings.IndexByte(numberText, ',') == len(numberText)-4 {
			commaReplacement = "" // a thousands separator, as in "20,000 lbs"
		}
		number, err := strconv.ParseFloat(strings.Replace(numberText, ",", commaReplacement, 1), 64)
		if err != nil || factor == 0 || unit == "" && number > maxPlausible || isInches && factor != factors["in"] {
			return 0, false
		}
		quantity += number * factor
		if text == "" || factor != factors["ft"] {
			return quantity, text == ""
		}
	}
}

// fitsLimit reports whether p is within each limit of a list or range. It is false for text that is not a limit.
func (p *profile) fitsLimit(text string, kind dimension) bool {
	for part := range strings.SplitSeq(strings.ReplaceAll(text, "-", ";"), ";") {
		part = strings.TrimSpace(part)
		limit, isValid := parseQuantity(part, kind)
		if !absentLimits[part] && (!isValid || kind == dimensionUnknown || limit < p.dimensions[kind]) {
			return false
		}
	}
	return true
}

// canMeetCondition is false only if a term such as "weight>12" excludes p. The time and the weather are unknown.
func (p *profile) canMeetCondition(condition string) bool {
	return !slices.ContainsFunc(strings.Split(condition, " and "), func(term string) bool {
		index := strings.IndexAny(term, "<>")
		if index < 0 {
			return false
		}
		name := strings.Trim(term[:index], "( ")
		kind := findDimension(name)
		text, isInclusive := strings.CutPrefix(term[index+1:], "=")
		bound, isValid := parseQuantity(strings.Trim(text, ") "), kind)
		switch {
		case !isValid || kind == dimensionUnknown || strings.ContainsAny(name, " ,;"):
			return false
		case p.dimensions[kind] == bound:
			return !isInclusive
		}
		return p.dimensions[kind] > bound != (term[index] == '>')
	})
}
