package main

import (
	"slices"
	"strings"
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
func parseTurnKinds(tags tagList) (kinds [len(profiles)]turnKind) {
	relationType := tags.getValue("type")
	typeRule, isRule := parseRule(tag{relationType, "unknown"})
	if relationType != "" && (!isRule || typeRule.kind != ruleTurn) {
		return kinds
	}
	rules := slices.DeleteFunc(appendRules(nil, tags), func(r rule) bool { return r.kind != ruleTurn })
	if isRule && !slices.ContainsFunc(tags, func(t tag) bool { return strings.HasPrefix(t.key, "restriction") }) {
		rules = append(rules, typeRule)
	}
	for index := range rules {
		if rules[index].mode == "" {
			rules[index].mode = typeRule.mode // as in type=restriction:hgv
		}
	}
	exceptions := strings.Split(tags.getValue("except"), ";")
	for index := range profiles {
		p := &profiles[index]
		if slices.ContainsFunc(exceptions, func(mode string) bool { return slices.Contains(p.modes, strings.TrimSpace(mode)) }) {
			continue
		}
		p.visitValues(rules, func(_ rule, value string, _ vertexFlags) {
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

// restrictionWays has the members of a turn restriction that the input contains.
type restrictionWays struct {
	from, via, to []osmWay
	viaNodes      []position
}

// addRestriction adds the sequences of one relation to turns. Where its members are ambiguous, it forbids every reading.
func (r *request) addRestriction(turns *turnAutomaton, members []member, kind turnKind) {
	var ways restrictionWays
	var hasRole [roleTo + 1]bool
	for _, next := range members {
		hasRole[next.role] = true
		switch found := r.findWays(next.id); {
		case next.isNode:
			if next.role == roleVia && next.hasPosition {
				ways.viaNodes = append(ways.viaNodes, next.position)
			}
		case next.role == roleFrom:
			ways.from = append(ways.from, found...)
		case next.role == roleVia:
			ways.via = append(ways.via, found[:min(1, len(found))]...)
		case next.role == roleTo:
			ways.to = append(ways.to, found...)
		}
	}
	if !hasRole[roleFrom] {
		for _, p := range ways.viaNodes {
			r.barriers = append(r.barriers, barrier{p, 1 << r.profileIndex})
		}
	}
	if !hasRole[roleTo] {
		kind = turnUnknown
	}
	for _, from := range ways.from {
		r.network.restrictWay(turns, from, ways, kind)
	}
}

// restrictWay adds the sequences that begin on one "from" way.
func (n *network) restrictWay(turns *turnAutomaton, from osmWay, ways restrictionWays, kind turnKind) {
	line := n.getPositions(from.vertices)
	ends := []position{line[0], line[len(line)-1]}
	isConnected := false
	addSequence := func(via []position, to []osmWay) {
		for _, departure := range n.findDepartures([]osmWay{from}, via[0], true) {
			isConnected = true
			state := turns.addTransition(0, step{departure.to, departure.from})
			for index, p := range via[1:] {
				if kind&turnMandatory != 0 {
					turns.requireExits(state, step{via[index], p})
				}
				state = turns.addTransition(state, step{via[index], p})
			}
			// A "to" way that continues through the junction does not say which of its halves is mandatory.
			exits := n.findDepartures(to, via[len(via)-1], kind == turnForbidden)
			if kind&turnMandatory != 0 {
				turns.requireExits(state, exits...)
			}
			for _, exit := range exits {
				if kind&turnForbidden != 0 {
					forbidden := turns.addTransition(state, exit)
					turns.states[forbidden].isForbidden = true
				}
			}
		}
	}
	for _, end := range ends {
		if via := n.chainWays(end, ways.via); len(via) > 1 {
			addSequence(via, ways.to)
		}
	}
	if !isConnected {
		for _, p := range ways.viaNodes {
			addSequence([]position{p}, slices.Concat(ways.via, ways.to))
		}
	}
	if isConnected {
		return
	}
	// The "via" member is absent or not connected, so the turn may be wherever the way meets another member.
	others := slices.DeleteFunc(slices.Concat(ways.via, ways.to), func(way osmWay) bool { return way.id == from.id })
	isShared := map[position]bool{}
	for _, way := range others {
		for _, p := range n.getPositions(way.vertices) {
			isShared[p] = true
		}
	}
	for _, p := range line {
		if isShared[p] {
			addSequence([]position{p}, others)
		}
	}
	isClipped := n.getDegree(from.vertices.first) == 0 || n.getDegree(from.vertices.end-1) == 0
	if !isConnected && !isClipped && kind&turnMandatory != 0 {
		addSequence(ends[:1], nil)
		addSequence(ends[1:], nil)
	}
}

// findDepartures returns the steps from p along ways. Unless includesInterior is set, p must be an end of the way.
func (n *network) findDepartures(ways []osmWay, p position, includesInterior bool) (steps []step) {
	for _, way := range ways {
		first, last := way.vertices.first, way.vertices.end-1
		if !includesInterior && n.positions[first] != p && n.positions[last] != p {
			continue
		}
		for vertex := first; vertex < last; vertex++ {
			switch a, b := n.positions[vertex], n.positions[vertex+1]; {
			case n.flags[vertex]&(segmentRoad|segmentFloodLine) == 0 || a == b:
			case a == p:
				steps = append(steps, step{a, b})
			case b == p:
				steps = append(steps, step{b, a})
			}
		}
	}
	return steps
}

// chainWays joins all of ways end to end from start, in any order. It returns nil if they do not connect.
func (n *network) chainWays(start position, ways []osmWay) []position {
	chain := []position{start}
	for ways = slices.Clone(ways); len(ways) > 0; {
		end := chain[len(chain)-1]
		index := slices.IndexFunc(ways, func(way osmWay) bool {
			return n.positions[way.vertices.first] == end || n.positions[way.vertices.end-1] == end
		})
		if index < 0 || len(chain) > maxTurnStateCount {
			return nil
		}
		line := n.getPositions(ways[index].vertices)
		chain = append(chain, line...)
		if line[0] != end {
			slices.Reverse(chain[len(chain)-len(line):])
		}
		ways = slices.Delete(ways, index, index+1)
	}
	return slices.Compact(chain)
}
