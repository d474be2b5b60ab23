package graph

import (
	"fmt"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// maxTurnArcCount bounds the memory of Graph.Turns.
const maxTurnArcCount = 80_000

// Restriction is a turn restriction in positions, so it also holds on a copy of its roads.
type Restriction struct {
	// From is the position before Via, which has at least one.
	From geo.Position
	Via  []geo.Position
	// Exits are the positions after Via on the roads that the restriction names.
	Exits []geo.Position
	// ForbiddenTo may not take Exits. MandatoryFor may take nothing else, and may not leave Via.
	ForbiddenTo, MandatoryFor ProfileMask
}

// appendArcPositions appends the positions of arc in the order of travel.
func (g *Graph) appendArcPositions(positions []geo.Position, arc Arc) []geo.Position {
	first := len(positions)
	positions = g.AppendPositions(positions, arc.GetEdge())
	if arc&1 != 0 {
		slices.Reverse(positions[first:])
	}
	return positions
}

// GetPathPositions returns the positions along consecutive arcs. A position on the antimeridian may occur with both signs.
func (g *Graph) GetPathPositions(path []Arc) []geo.Position {
	line, count := make([]geo.Position, 0, MaxSegmentCount+1), 2
	for _, arc := range path {
		count += len(g.AppendPositions(line, arc.GetEdge())) - 1
	}
	positions := make([]geo.Position, 0, count)
	for _, arc := range path {
		line = g.appendArcPositions(line[:0], arc)
		if len(positions) > 0 && positions[len(positions)-1] == line[0] {
			positions = positions[:len(positions)-1]
		}
		positions = append(positions, line...)
	}
	return positions
}

// addRestrictions converts restrictions to g.Turns. nodes has the nodes at the ends of each Via, by sort key.
func (g *Graph) addRestrictions(restrictions []Restriction, nodes map[int64][]int32) error {
	arcCount := 0
	var extendPath func(r *Restriction, path []Arc, via []geo.Position)
	// extendPath has arrived at via[0].
	extendPath = func(r *Restriction, path []Arc, via []geo.Position) {
		var buffer [MaxSegmentCount + 1]geo.Position
		for arc := g.FirstArcs[g.GetTarget(path[len(path)-1])]; arc != NoArc &&
			arcCount <= maxTurnArcCount; arc = g.GetNextArc(arc) {
			line, profiles := g.appendArcPositions(buffer[:0], arc), r.MandatoryFor
			switch {
			case len(via) >= len(line) && slices.Equal(via[1:len(line)], line[1:]):
				arcCount++
				extendPath(r, append(path, arc), via[len(line)-1:])
				continue
			case len(via) == 1 && slices.Contains(r.Exits, line[1]):
				profiles = r.ForbiddenTo
			}
			// No route reverses on an edge, so that needs no entry.
			if profiles != 0 && arc != path[len(path)-1]^1 {
				g.Turns, arcCount = append(g.Turns, Turn{append(path[:len(path):len(path)], arc), profiles}), arcCount+len(path)+1
			}
		}
	}
	var buffer [MaxSegmentCount + 1]geo.Position
	for index := range restrictions {
		r := &restrictions[index]
		for _, node := range nodes[r.Via[0].GetSortKey()] {
			for arc := g.FirstArcs[node]; arc != NoArc; arc = g.GetNextArc(arc) {
				if g.appendArcPositions(buffer[:0], arc)[1] == r.From {
					extendPath(r, []Arc{arc ^ 1}, r.Via)
				}
			}
		}
	}
	if arcCount > maxTurnArcCount {
		return fmt.Errorf("the turn restrictions have more than %d sections; import a smaller area with `ceres map import --bbox`", maxTurnArcCount)
	}
	geo.SortFunc(g.Turns, func(a, b Turn) int { return slices.Compare(a.Arcs, b.Arcs) })
	merged := g.Turns[:0]
	for _, turn := range g.Turns {
		if last := len(merged) - 1; last >= 0 && slices.Equal(merged[last].Arcs, turn.Arcs) {
			merged[last].Profiles |= turn.Profiles
		} else {
			merged = append(merged, turn)
		}
	}
	g.Turns = merged
	g.markTurns()
	return nil
}

func (g *Graph) markTurns() {
	for _, turn := range g.Turns {
		g.Edges[turn.Arcs[0]>>1].Flags |= startsTurn << (turn.Arcs[0] & 1)
	}
}

func (g *Graph) convertTurn(turn Turn) Restriction {
	last := len(turn.Arcs) - 1
	entry, exit := g.appendArcPositions(nil, turn.Arcs[0]), g.appendArcPositions(nil, turn.Arcs[last])
	via := exit[:1]
	if last > 1 {
		via = g.GetPathPositions(turn.Arcs[1:last])
	}
	return Restriction{From: entry[len(entry)-2], Via: via, Exits: exit[1:2], ForbiddenTo: turn.Profiles}
}

// TurnState is the longest end of a path that begins one of Graph.Turns: the first Length arcs of that with Index.
// The zero value is the empty path.
type TurnState struct {
	Index, Length int32
}

// AdvanceTurnState returns the state after arc, which must be an original one, and whether profiles may take it.
func (g *Graph) AdvanceTurnState(state TurnState, arc Arc, profiles ProfileMask) (next TurnState, isPermitted bool) {
	var buffer [8]Arc
	path := buffer[:0]
	if state.Length > 0 {
		path = append(path, g.Turns[state.Index].Arcs[:state.Length]...)
	}
	for path = append(path, arc); len(path) > 0; path = path[1:] {
		if !g.StartsTurn(path[0]) {
			continue
		}
		index, isComplete := slices.BinarySearchFunc(g.Turns, path, func(turn Turn, path []Arc) int {
			return slices.Compare(turn.Arcs, path)
		})
		if isComplete {
			if g.Turns[index].Profiles&profiles != 0 {
				return next, false
			}
			index++
		}
		if next.Length == 0 && index < len(g.Turns) && len(g.Turns[index].Arcs) > len(path) &&
			slices.Equal(g.Turns[index].Arcs[:len(path)], path) {
			next = TurnState{int32(index), int32(len(path))}
		}
	}
	return next, true
}
