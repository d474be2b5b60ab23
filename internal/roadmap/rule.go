package roadmap

import (
	"cmp"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

type ruleKind uint8

const (
	ruleAccess ruleKind = iota
	ruleOneway
	ruleTurn
	ruleLimit
)

// rule is a tag of the form name[:mode][:direction][:lanes][:conditional].
type rule struct {
	kind              ruleKind
	name, mode, value string
	directions        graph.Access
	isConditional     bool
	// isAdditive is set if the rule can only restrict: it overrides no other rule, and none overrides it.
	isAdditive bool
}

var (
	profileModes = makeSet("vehicle motor_vehicle motorcar goods hgv truck trucks lorry foot")
	// unrelatedQualifiers are other modes of travel, and suffixes that describe a tag.
	unrelatedQualifiers = makeSet(`agricultural atv bdouble bicycle bus caravan carriage coach disabled emergency forestry
		hazmat hgv_articulated horse hov minibus mofa moped motorcycle motorhome psv ski snowmobile speed_pedelec taxi
		tourist_bus trailer tram check_date date description fixme national_network note ref signed source state_network type`)
	permittedAccess       = makeSet("yes true 1 permissive designated destination delivery official public")
	geofabrikOnewayValues = map[string]string{"b": "no", "f": "yes", "t": "-1"}
)

func parseRule(candidate source.Tag) (parsed rule, isRule bool) {
	key := strings.TrimPrefix(candidate.Key, "bridge:")
	if prefix, isLaundered := strings.CutSuffix(key, "_conditional"); isLaundered { // GIS tools replace colons
		key = prefix + ":conditional"
	}
	if temporaryKey, isTemporary := strings.CutPrefix(key, "temporary:"); isTemporary {
		key = temporaryKey + ":conditional"
	}
	name, qualifiers, _ := strings.Cut(key, ":")
	parsed = rule{name: name, value: candidate.Value, directions: graph.BothDirections}
	switch {
	case strings.Contains(name, "."): // a member of an object
		return parsed, false
	case name == "access":
	case name == "oneway" || name == "one_way":
		parsed.kind = ruleOneway
	case name == "restriction" || name == "restrictions" || name == "restricted":
		parsed.kind = ruleTurn
	case name == "motor_vehi": // truncated by a shapefile
		parsed.name, parsed.mode = "access", "motor_vehicle"
	case profileModes[name]:
		parsed.name, parsed.mode = "access", name
	case isLimitKey(name):
		parsed.kind = ruleLimit
		if unit := name[strings.LastIndexByte(name, '_')+1:]; weightUnits[unit]+lengthUnits[unit] > 0 { // as in "max_height_ft"
			parsed.value = strings.TrimSuffix(parsed.value, unit) + unit
		}
	default:
		return parsed, false
	}
	for qualifier := range strings.SplitSeq(qualifiers, ":") {
		switch {
		case qualifier == "":
		case qualifier == "forward":
			parsed.directions = graph.Forward
		case qualifier == "backward":
			parsed.directions = graph.Backward
		case qualifier == "conditional":
			parsed.isConditional, parsed.isAdditive = true, true
		case profileModes[qualifier]:
			parsed.mode = qualifier
		case unrelatedQualifiers[qualifier], name == "width" && qualifier != "physical" && qualifier != "carriageway":
			return parsed, false
		default:
			parsed.isAdditive = true
		}
	}
	return parsed, true
}

// appendRules appends the rules among tags.
func appendRules(rules []rule, tags source.Tags) []rule {
	for _, candidate := range tags {
		parsed, isRule := parseRule(candidate)
		if !isRule {
			continue
		}
		if candidate.Key == "oneway" && tags.GetValue("fclass") != "" {
			parsed.value = cmp.Or(geofabrikOnewayValues[parsed.value], parsed.value)
		}
		rules = append(rules, parsed)
	}
	return rules
}

// getRank returns how specific r is to p: 0 if it can only restrict p, and -1 if it is for another mode.
func (p *profile) getRank(r rule) int {
	modeIndex := slices.Index(p.modes, r.mode)
	switch {
	case slices.Contains(p.lighterModes, r.mode):
		return 0
	case r.mode != "" && modeIndex < 0, r.mode == "" && r.kind != ruleAccess && !p.isVehicle:
		return -1
	case r.isAdditive:
		return 0
	case r.directions != graph.BothDirections:
		return 2*modeIndex + 4
	}
	return 2*modeIndex + 3
}

// visitValues calls visit for each value that may apply to p, with the directions in which no more specific rule
// overrides it.
func (p *profile) visitValues(rules []rule, visit func(r rule, value string, directions graph.Access)) {
	for _, r := range rules {
		rank, directions := p.getRank(r), r.directions
		for _, other := range rules {
			if rank > 0 && other.name == r.name && p.getRank(other) > rank {
				directions &^= other.directions
			}
		}
		switch {
		case rank < 0 || directions == 0:
		case r.isConditional:
			for _, clause := range splitClauses(r.value) {
				value, condition, _ := strings.Cut(clause, "@")
				if strings.Contains(condition, "@") { // malformed, so the clause is an unknown value
					visit(r, clause, directions)
				} else if p.canMeetCondition(condition) {
					visit(r, strings.TrimSpace(value), directions)
				}
			}
		default:
			visit(r, r.value, directions)
		}
	}
}

// splitClauses splits a conditional value at the semicolons outside parentheses.
func splitClauses(text string) []string {
	depth := 0
	return strings.Split(strings.Map(func(character rune) rune {
		switch {
		case character == '(':
			depth++
		case character == ')':
			depth--
		case character == ';' && depth > 0:
			return ','
		}
		return character
	}, strings.TrimRight(text, "; ")), ";")
}

// applyRules returns the directions that rules leave open to p, and whether a rule permits p by its mode.
// A value that is not understood closes its directions. impliedDirections apply unless a one-way rule replaces them.
func (p *profile) applyRules(rules []rule, impliedDirections graph.Access) (open graph.Access, isExplicit bool) {
	open = graph.BothDirections
	p.visitValues(rules, func(r rule, value string, directions graph.Access) {
		switch {
		case r.kind == ruleOneway:
			permitted, _ := parseOneway(value)
			open &= permitted
			if p.getRank(r) > 0 {
				impliedDirections = graph.BothDirections
			}
		case !p.hasOpenLane(r, value):
			open &^= directions
		case r.kind == ruleAccess && r.mode != "" && p.getRank(r) > 0:
			isExplicit = true
		}
	})
	return open & impliedDirections, isExplicit
}

// hasOpenLane reports whether a value permits p, or one of its lanes does if it is a list such as "no|yes".
func (p *profile) hasOpenLane(r rule, value string) bool {
	for lane := range strings.SplitSeq(value, "|") {
		switch {
		case lane == "" && value != "",
			r.kind == ruleAccess && areAllIn(lane, permittedAccess),
			r.kind == ruleTurn && (lane == "none" || falseValues[lane]),
			r.kind == ruleLimit && p.fitsLimit(lane, findDimension(r.name)):
			return true
		}
	}
	return false
}

// parseOneway returns the open directions for a value of "oneway".
func parseOneway(value string) (directions graph.Access, isKnown bool) {
	switch {
	case trueValues[value]:
		return graph.Forward, true
	case falseValues[value] || value == "alternating":
		return graph.BothDirections, true
	case value == "-1" || value == "-1.0" || value == "reverse":
		return graph.Backward, true
	}
	return 0, value == "reversible"
}
