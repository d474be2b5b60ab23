package main

import (
	"math"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

// A state is an arrival by an arc, after the arcs that matter to turn restrictions. The states from firstArcState on
// are the arcs whose predecessors do not matter, and those after them are search.restrictedStates.
const (
	stateUnreached = iota
	stateStart
	firstArcState
)

type restrictedState struct {
	arc  graph.Arc
	turn graph.TurnState
}

// search is the A* algorithm on arcs. All ways into a state add the same length, so the
// first is the shortest, and only the queue holds distances.
type search struct {
	graph        *graph.Graph
	profileIndex int
	access       graph.Access
	blocked      []graph.SegmentMask
	// mapNodeCount is the number of nodes without those that split an edge for a stop.
	mapNodeCount int32

	// predecessors is indexed by state.
	predecessors      []uint32
	restrictedStates  []restrictedState
	isRestrictedKnown map[restrictedState]bool
	// isExhausted is true of a node where a later arrival can reach nothing new.
	isExhausted []bool
	// queue is a binary heap of states, each below its distance plus estimate in centimetres.
	queue []uint64
	// goal and the scales, in centimetres per unit, define the estimate. It is 0 if the scales are.
	goal           geo.Position
	scaleX, scaleY float64
}

// findPath returns the arcs of a shortest route.
func (s *search) findPath(start, end int32) (path []graph.Arc, isFound bool) {
	// The estimate is a straight line with the shortest degree of longitude on the map. On a map of moderate
	// size it never exceeds the length of an edge plus the estimate at its end, which the search requires.
	const maxSpan, slack = 10 * geo.UnitsPerDegree, 0.99
	bounds := s.graph.GetBounds()
	s.goal, s.scaleX, s.scaleY = s.graph.Positions[end], 0, 0
	if width, height := bounds.High.Subtract(bounds.Low); max(width, height) <= maxSpan {
		s.scaleY = slack * 100 * geo.MetresPerUnit
		s.scaleX = s.scaleY * math.Cos(float64(max(bounds.High.Latitude, -bounds.Low.Latitude))/geo.UnitsPerDegree*math.Pi/180)
	}
	s.visitNodes(start, func(node int32, state, _ uint32) bool {
		if isFound = node == end; isFound {
			path = s.tracePath(state)
		}
		return !isFound
	})
	return path, isFound
}

// measureDistances returns the length in centimetres of the shortest route to each of ends, or -1 if there is none.
func (s *search) measureDistances(start int32, ends []int32) []int64 {
	distances, remainingCount, isEnd := make([]int64, len(ends)), 0, make([]bool, len(s.graph.Positions))
	for index, end := range ends {
		if distances[index] = -1; end >= 0 {
			isEnd[end], remainingCount = true, remainingCount+1
		}
	}
	s.scaleX, s.scaleY = 0, 0
	s.visitNodes(start, func(node int32, _, distance uint32) bool {
		for index := 0; isEnd[node] && index < len(ends); index++ {
			if ends[index] == node {
				distances[index], remainingCount = int64(distance), remainingCount-1
			}
		}
		isEnd[node] = false
		return remainingCount > 0
	})
	return distances
}

func (s *search) estimateDistance(node int32) uint64 {
	if s.scaleY == 0 {
		return 0
	}
	p := s.graph.Positions[node]
	x, y := float64(p.Longitude-s.goal.Longitude)*s.scaleX, float64(p.Latitude-s.goal.Latitude)*s.scaleY
	return uint64(int64(math.Sqrt(x*x + y*y)))
}

// visitNodes calls visit for each arrival at a node, with its distance in centimetres, until that returns false.
// The first arrival at a node is by a shortest route.
func (s *search) visitNodes(start int32, visit func(node int32, state, distance uint32) bool) {
	stateCount := firstArcState + 2*len(s.graph.Edges)
	if s.predecessors == nil {
		s.predecessors, s.isExhausted = make([]uint32, stateCount, stateCount+stateCount/16),
			make([]bool, len(s.graph.Positions))
	} else {
		clear(s.predecessors[:stateCount])
		clear(s.isExhausted)
	}
	s.predecessors, s.restrictedStates, s.isRestrictedKnown = s.predecessors[:stateCount], s.restrictedStates[:0],
		map[restrictedState]bool{}
	for s.queue = append(s.queue[:0], s.estimateDistance(start)<<32|stateStart); len(s.queue) > 0; {
		entry := s.popEntry()
		state, node, current := uint32(entry), start, restrictedState{arc: graph.NoArc}
		if state != stateStart {
			current = s.getState(state)
			node = s.graph.GetTarget(current.arc)
		}
		if s.isExhausted[node] {
			continue
		}
		distance := entry>>32 - s.estimateDistance(node)
		if !visit(node, state, uint32(distance)) {
			return
		}
		if s.graph.Barriers[node]>>s.profileIndex&1 == 0 || state == stateStart {
			s.expandState(state, current, node, distance)
		}
	}
}

func (s *search) getState(state uint32) restrictedState {
	if index := int(state) - firstArcState - 2*len(s.graph.Edges); index >= 0 {
		return s.restrictedStates[index]
	}
	return restrictedState{arc: graph.Arc(state - firstArcState)}
}

// expandState queues the arcs that may follow current at node.
func (s *search) expandState(state uint32, current restrictedState, node int32, distance uint64) {
	g, profiles := s.graph, graph.ProfileMask(1)<<s.profileIndex
	if state != stateStart && current.turn.Length == 0 && g.StartsTurn(current.arc) {
		current.turn, _ = g.AdvanceTurnState(current.turn, g.GetOriginalArc(current.arc), profiles)
	}
	isExhausted := true
	for arc := g.FirstArcs[node]; arc != graph.NoArc; {
		e, direction := &g.Edges[arc>>1], arc&1
		next, target, nextState := restrictedState{arc: arc}, e.Nodes[direction^1], uint32(firstArcState+arc)
		arc = e.NextArcs[direction]
		if e.Access&s.access&(0x15<<direction) == 0 || s.isExhausted[target] || s.blocked[next.arc>>1] != 0 ||
			s.predecessors[nextState] != stateUnreached {
			continue
		}
		isPermitted := state == stateStart || !s.isUTurn(current.arc, next.arc)
		if current.turn.Length > 0 && node >= s.mapNodeCount {
			next.turn = current.turn
		} else if current.turn.Length > 0 && isPermitted {
			next.turn, isPermitted = g.AdvanceTurnState(current.turn, g.GetOriginalArc(next.arc), profiles)
		}
		if next.turn.Length > 1 || !isPermitted {
			if isExhausted = false; !isPermitted || s.isRestrictedKnown[next] {
				continue
			}
			nextState = uint32(len(s.predecessors))
			s.predecessors, s.restrictedStates, s.isRestrictedKnown[next] = append(s.predecessors, 0),
				append(s.restrictedStates, next), true
		}
		s.predecessors[nextState] = state
		s.pushEntry(min(distance+uint64(e.Length)+s.estimateDistance(target), math.MaxUint32)<<32 | uint64(nextState))
	}
	s.isExhausted[node] = isExhausted
}

// isUTurn reports whether next leads back along previous or along another road with its positions. A U-turn would
// evade any restriction.
func (s *search) isUTurn(previous, next graph.Arc) bool {
	g := s.graph
	if g.GetTarget(next) != g.GetTarget(previous^1) || g.Edges[next>>1].Length != g.Edges[previous>>1].Length {
		return false
	}
	return next == previous^1 || slices.Equal(g.GetPathPositions([]graph.Arc{next}),
		g.GetPathPositions([]graph.Arc{previous ^ 1}))
}

func (s *search) tracePath(last uint32) []graph.Arc {
	count := 0
	for state := last; state != stateStart; state = s.predecessors[state] {
		count++
	}
	path := make([]graph.Arc, count)
	for state := last; state != stateStart; state = s.predecessors[state] {
		count--
		path[count] = s.getState(state).arc
	}
	return path
}

// pushEntry and popEntry avoid container/heap, whose calls through an interface take most of a search's time.
func (s *search) pushEntry(entry uint64) {
	s.queue = append(s.queue, entry)
	queue, index := s.queue, len(s.queue)-1
	for ; index > 0 && queue[(index-1)>>1] > entry; index = (index - 1) >> 1 {
		queue[index] = queue[(index-1)>>1]
	}
	queue[index] = entry
}

func (s *search) popEntry() uint64 {
	first, last := s.queue[0], s.queue[len(s.queue)-1]
	queue, index := s.queue[:len(s.queue)-1], 0
	for child := 1; child < len(queue); index, child = child, 2*child+1 {
		if child+1 < len(queue) && queue[child+1] < queue[child] {
			child++
		}
		if queue[child] >= last {
			break
		}
		queue[index] = queue[child]
	}
	if s.queue = queue; len(queue) > 0 {
		queue[index] = last
	}
	return first
}
