package roadmap

import (
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

// turnKind is the effect of a turn restriction on one profile.
type turnKind uint8

const (
	turnForbidden turnKind = 1 << iota // no_*
	turnMandatory                      // only_*
	// turnUnknown forbids both the named turn and all others.
	turnUnknown = turnForbidden | turnMandatory
)

// parseTurnKinds returns the effect of a relation on each profile, which is 0 unless it is a turn restriction.
func parseTurnKinds(tags source.Tags) (kinds [len(profiles)]turnKind) {
	relationType := tags.GetValue("type")
	typeRule, isRule := parseRule(source.Tag{Key: relationType, Value: "unknown"})
	if relationType != "" && (!isRule || typeRule.kind != ruleTurn) {
		return kinds
	}
	rules := slices.DeleteFunc(appendRules(nil, tags), func(r rule) bool { return r.kind != ruleTurn })
	if isRule && !slices.ContainsFunc(tags, func(t source.Tag) bool { return strings.HasPrefix(t.Key, "restriction") }) {
		rules = append(rules, typeRule)
	}
	for index := range rules {
		if rules[index].mode == "" {
			rules[index].mode = typeRule.mode // as in type=restriction:hgv
		}
	}
	exceptions := strings.Split(tags.GetValue("except"), ";")
	for index := range profiles {
		p := &profiles[index]
		if slices.ContainsFunc(exceptions, func(mode string) bool {
			return slices.Contains(p.modes, strings.TrimSpace(mode))
		}) {
			continue
		}
		p.visitValues(rules, func(_ rule, value string, _ graph.Access) {
			for part := range strings.SplitSeq(value, ";") {
				kinds[index] |= parseTurnKind(strings.TrimSpace(part))
			}
		})
	}
	return kinds
}

func parseTurnKind(value string) turnKind {
	switch {
	case value == "none" || value == "give_way" || value == "stop" || strings.HasSuffix(value, "_on_red"):
		return 0
	case strings.HasPrefix(value, "no_"):
		return turnForbidden
	case strings.HasPrefix(value, "only_"):
		return turnMandatory
	}
	return turnUnknown
}

// maxViaPositionCount bounds the ways that one restriction leads through.
const maxViaPositionCount = 25_000

// memberWay is one copy of a way of a relation.
type memberWay struct {
	id   int64
	line []geo.Position
}

// restrictionMembers has the members of a turn restriction that the input contains.
type restrictionMembers struct {
	from, via, to []memberWay
	viaNodes      []geo.Position
	// template has the profiles of the restriction.
	template graph.Restriction
}

// addRestriction adds one relation. Where its members are ambiguous, it forbids every reading.
func (c *checker) addRestriction(f *source.Feature, kinds [len(profiles)]turnKind) {
	var members restrictionMembers
	hasRole := map[string]bool{}
	for _, member := range f.Members {
		hasRole[member.Role] = true
		for index, line := range member.Lines {
			switch way := (memberWay{member.ID, line}); {
			case member.IsNode:
				if member.Role == "via" {
					members.viaNodes = append(members.viaNodes, line[0])
				}
			case member.Role == "from":
				members.from = append(members.from, way)
			case member.Role == "via" && index == 0:
				members.via = append(members.via, way)
			case member.Role == "to":
				members.to = append(members.to, way)
			}
		}
	}
	template := &members.template
	for index, kind := range kinds {
		if kind != 0 && !hasRole["to"] {
			kind = turnUnknown
		}
		template.ForbiddenTo |= graph.ProfileMask(kind&turnForbidden) << index
		template.MandatoryFor |= graph.ProfileMask(kind&turnMandatory>>1) << index
	}
	for _, p := range members.viaNodes {
		if !hasRole["from"] {
			c.builder.Barriers = append(c.builder.Barriers,
				graph.Barrier{Position: p, Profiles: template.ForbiddenTo | template.MandatoryFor})
		}
	}
	for _, from := range members.from {
		c.restrictWay(from, &members)
	}
	if len(members.from) == 0 && hasRole["from"] && c.countRoads(f.Location) == 0 { // a clipped extract has roads beside it
		c.addDoubt(f, doubt{tags: c.answers.makeDoubtTags("type", "restriction", causeIncomplete)}, 0)
	}
}

// restrictWay adds the restrictions that begin on one "from" way.
func (c *checker) restrictWay(from memberWay, members *restrictionMembers) {
	ends, template := []geo.Position{from.line[0], from.line[len(from.line)-1]}, members.template
	isConnected := false
	addSequence := func(via []geo.Position, to []memberWay) {
		for _, previous := range findDepartures([]memberWay{from}, via[0], true) {
			isConnected = true
			forbidden := graph.Restriction{From: previous, Via: via, ForbiddenTo: template.ForbiddenTo}
			if forbidden.Exits = findDepartures(to, via[len(via)-1], true); template.ForbiddenTo != 0 {
				c.builder.Restrictions = append(c.builder.Restrictions, forbidden)
			}
			// A "to" way that continues through the junction does not say which of its halves is mandatory.
			mandatory := graph.Restriction{From: previous, Via: via, MandatoryFor: template.MandatoryFor}
			if mandatory.Exits = findDepartures(to, via[len(via)-1], false); template.MandatoryFor != 0 {
				c.builder.Restrictions = append(c.builder.Restrictions, mandatory)
			}
		}
	}
	for _, end := range ends {
		if via := chainWays(end, members.via); len(via) > 1 {
			addSequence(via, members.to)
		}
	}
	if !isConnected {
		for _, p := range members.viaNodes {
			addSequence([]geo.Position{p}, slices.Concat(members.via, members.to))
		}
	}
	if isConnected {
		return
	}
	// The "via" member is absent or not connected, so the turn may be wherever the way meets another member.
	others := slices.DeleteFunc(slices.Concat(members.via, members.to), func(way memberWay) bool { return way.id == from.id })
	isShared := map[geo.Position]bool{}
	for _, way := range others {
		for _, p := range way.line {
			isShared[p] = true
		}
	}
	for _, p := range from.line {
		if isShared[p] {
			addSequence([]geo.Position{p}, others)
		}
	}
	if isClipped := slices.Contains(ends, source.Missing); !isConnected && !isClipped && template.MandatoryFor != 0 {
		addSequence(ends[:1], nil)
		addSequence(ends[1:], nil)
	}
}

// findDepartures returns the positions next to p along ways. Unless includesInterior is set, p must be an end of the way.
func findDepartures(ways []memberWay, p geo.Position, includesInterior bool) (neighbours []geo.Position) {
	for _, way := range ways {
		if !includesInterior && way.line[0] != p && way.line[len(way.line)-1] != p {
			continue
		}
		for index, b := range way.line[1:] {
			switch a := way.line[index]; {
			case a == source.Missing || b == source.Missing || a == b:
			case a == p:
				neighbours = append(neighbours, b)
			case b == p:
				neighbours = append(neighbours, a)
			}
		}
	}
	return neighbours
}

// chainWays joins all of ways end to end from start, in any order. It returns nil if they do not connect.
func chainWays(start geo.Position, ways []memberWay) []geo.Position {
	chain := []geo.Position{start}
	for ways = slices.Clone(ways); len(ways) > 0; {
		end := chain[len(chain)-1]
		index := slices.IndexFunc(ways, func(way memberWay) bool {
			return way.line[0] == end || way.line[len(way.line)-1] == end
		})
		if index < 0 || len(chain) > maxViaPositionCount {
			return nil
		}
		chain = geo.AppendLine(chain, ways[index].line)
		ways = slices.Delete(ways, index, index+1)
	}
	return slices.Compact(chain)
}
