package main

import (
	"container/heap"
	"slices"
)

// A directed segment is 2v from vertex v to v+1, and 2v+1 for the reverse.
func getSegmentEnds(segment int32) (from, to int32) {
	return segment/2 + segment%2, segment/2 + 1 - segment%2
}

// searchState is an arrival by a directed segment, in a state of the turn automaton.
type searchState struct {
	segment, turnState int32
}

// Predecessors that are not states.
const (
	stateUnreached = -1
	stateStart     = -2
)

// search is Dijkstra's algorithm on directed segments. All ways into a state add the same
// length, so the first is the shortest, and only the queue holds distances.
type search struct {
	*network
	endpoints     [2]endpoint
	junctionLinks []int32
	turns         *turnAutomaton
	// predecessors is indexed by state: first the directed segments in turn state 0, then restrictedStates.
	predecessors      []int32
	restrictedStates  []restrictedState
	isRestrictedKnown map[searchState]bool
	// isExhausted is true of the vertices of a junction where a later arrival can reach nothing new.
	isExhausted []bool
	queue       stateQueue
}

type restrictedState struct {
	searchState
	predecessor int32
}

// findShortestPath returns the directed segments from the start to the end.
func (r *request) findShortestPath(junctionLinks []int32, turns *turnAutomaton) (path []int32, distance float64, isFound bool) {
	s := search{
		network: r.network, endpoints: r.endpoints, junctionLinks: junctionLinks, turns: turns,
		predecessors:      slices.Repeat([]int32{stateUnreached}, 2*len(junctionLinks)),
		isRestrictedKnown: map[searchState]bool{},
		isExhausted:       make([]bool, len(junctionLinks)),
		queue:             stateQueue{{stateStart, 0}},
	}
	for len(s.queue) > 0 {
		current := heap.Pop(&s.queue).(queuedState)
		isEnd := s.expandState(current)
		if isEnd {
			return s.tracePath(current.index), current.distance, true
		}
	}
	return nil, 0, false
}

func (s *search) getState(index int32) restrictedState {
	if int(index) >= len(s.predecessors) {
		return s.restrictedStates[int(index)-len(s.predecessors)]
	}
	return restrictedState{searchState{index, 0}, s.predecessors[index]}
}

func (s *search) isReached(state searchState) bool {
	return s.predecessors[state.segment] != stateUnreached || state.turnState != 0 && s.isRestrictedKnown[state]
}

func (s *search) pushState(state searchState, predecessor int32, distance float64) {
	index := state.segment
	if state.turnState == 0 {
		s.predecessors[index] = predecessor
	} else {
		index = int32(len(s.predecessors) + len(s.restrictedStates))
		s.restrictedStates = append(s.restrictedStates, restrictedState{state, predecessor})
		s.isRestrictedKnown[state] = true
	}
	heap.Push(&s.queue, queuedState{index, distance})
}

// isInserted reports whether vertex splits a segment of the map for an endpoint.
func (s *search) isInserted(vertex int32) bool {
	start, end := &s.endpoints[0], &s.endpoints[1]
	return start.isInserted && start.vertex == vertex || end.isInserted && end.vertex == vertex
}

// getStep returns the segment of the map that contains the one between two adjacent vertices.
func (s *search) getStep(from, to int32) step {
	direction := to - from
	for s.isInserted(from) {
		from -= direction
	}
	for s.isInserted(to) {
		to += direction
	}
	return step{s.positions[from], s.positions[to]}
}

// expandState queues the segments that may follow current, and reports whether current is at the end.
func (s *search) expandState(current queuedState) (isEnd bool) {
	previous, junction, turnState := s.endpoints[0].vertex, s.endpoints[0].vertex, int32(0)
	isStart, hasRestrictions := current.index == stateStart, len(s.turns.transitions) > 0
	if !isStart {
		state := s.getState(current.index)
		previous, junction = getSegmentEnds(state.segment)
		turnState = state.turnState
	}
	if s.isExhausted[junction] {
		return false
	}
	isExhausted := turnState == 0
	for vertex, isFirst := junction, true; isFirst || vertex != junction; vertex, isFirst = s.junctionLinks[vertex], false {
		if vertex == s.endpoints[1].vertex {
			return true
		}
		if s.flags[vertex]&vertexBarrier != 0 && !isStart {
			continue
		}
		for segment := max(0, 2*vertex-1); segment <= 2*vertex; segment++ {
			_, target := getSegmentEnds(segment)
			direction := segmentForward << (segment % 2)
			if s.flags[segment/2]&(direction|segmentFlooded) != direction || s.isExhausted[target] || s.positions[target] == s.positions[vertex] {
				continue
			}
			next, isPermitted := searchState{segment, turnState}, true
			if hasRestrictions && (isStart || !s.isInserted(vertex)) {
				next.turnState, isPermitted = s.turns.advanceState(turnState, s.getStep(vertex, target))
			}
			switch {
			case s.isReached(next):
			case !isPermitted || hasRestrictions && s.positions[target] == s.positions[previous]: // a U-turn would evade any restriction
				isExhausted = false
			default:
				s.pushState(next, current.index, current.distance+measureDistance(s.positions[vertex], s.positions[target]))
			}
		}
	}
	for vertex := junction; isExhausted && !s.isExhausted[vertex]; vertex = s.junctionLinks[vertex] {
		s.isExhausted[vertex] = true
	}
	return false
}

func (s *search) tracePath(last int32) []int32 {
	count := 0
	for index := last; index != stateStart; index = s.getState(index).predecessor {
		count++
	}
	path := make([]int32, count)
	for index := last; index != stateStart; index = s.getState(index).predecessor {
		count--
		path[count] = s.getState(index).segment
	}
	return path
}

// getPathPositions returns the positions of the directed segments that lead from start.
func (n *network) getPathPositions(start int32, path []int32) []position {
	positions := append(make([]position, 0, len(path)+2), n.positions[start])
	for _, segment := range path {
		from, to := getSegmentEnds(segment)
		if n.positions[from] != positions[len(positions)-1] { // at the antimeridian
			positions = append(positions, n.positions[from])
		}
		positions = append(positions, n.positions[to])
	}
	return positions
}

type queuedState struct {
	index    int32
	distance float64
}

// stateQueue is a heap.Interface, nearest state first.
type stateQueue []queuedState

func (q *stateQueue) Len() int           { return len(*q) }
func (q *stateQueue) Less(i, j int) bool { return (*q)[i].distance < (*q)[j].distance }
func (q *stateQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *stateQueue) Push(element any)   { *q = append(*q, element.(queuedState)) }

func (q *stateQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
