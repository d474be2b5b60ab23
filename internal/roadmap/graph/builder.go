package graph

import (
	"cmp"
	"fmt"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// Way is a road as a map draws it.
type Way struct {
	Style
	// ID has the low bits of the OpenStreetMap ID, or is 0. Ways with different IDs are no copies of each other.
	ID uint32
	// Document tells the files of the input apart.
	Document uint16
	// first is the index of the way's first vertex, and text an offset in Graph.texts.
	first int32
	text  uint32
}

// Barrier is a point that some profiles cannot pass.
type Barrier struct {
	Position geo.Position
	Profiles ProfileMask
}

// The bits of Builder.states above the Access of the segment that starts at a vertex.
const (
	hasSegment Access = 1 << (2*ProfileCount + iota)
	// isCoincident is set if another segment, of Builder.MainDocument, has the same two positions.
	isCoincident
)

// Builder turns ways into a Graph. Ways connect where they share a position.
type Builder struct {
	// MaxPositionCount limits the vertices of all ways.
	MaxPositionCount int
	// MainDocument is the map, over which the ways of other documents may have been laid.
	MainDocument uint16
	Ways         []Way
	Barriers     []Barrier
	Restrictions []Restriction

	// positions has the vertices of all ways back to back.
	positions   []geo.Position
	states      []Access
	texts       []byte
	textOffsets map[string]uint32
	// junctions has for each vertex 0, or the number from 1 of the node that it belongs to.
	junctions []int32
	// separatedKeys has the sort keys of the positions at which an added Graph has nodes on several layers.
	separatedKeys map[int64]bool
}

// AddWay adds a way unless line has no length. Its index is the previous length of b.Ways.
func (b *Builder) AddWay(line []geo.Position, way Way, name, note string) error {
	if len(b.positions)+len(line) > b.MaxPositionCount {
		return fmt.Errorf("the roads have more than %d positions; import a smaller area with `ceres map import --bbox`",
			b.MaxPositionCount)
	}
	if count := len(b.positions) + len(line); count > cap(b.positions) { // the smaller steps of append would fragment a job's memory
		b.positions = append(make([]geo.Position, 0, min(4*count, b.MaxPositionCount)), b.positions...)
	}
	way.first, way.text = int32(len(b.positions)), b.internText(name, note)
	for index, p := range line {
		if index == 0 || p != line[index-1] {
			b.positions = append(b.positions, p)
		}
	}
	if len(b.positions)-int(way.first) < 2 {
		b.positions = b.positions[:way.first]
		return nil
	}
	if len(b.Ways) == cap(b.Ways) { // the smaller steps of append would fragment a job's memory
		b.Ways = append(make([]Way, 0, 2*len(b.Ways)+1), b.Ways...)
	}
	b.Ways = append(b.Ways, way)
	return nil
}

func (b *Builder) internText(name, note string) uint32 {
	if b.texts == nil {
		b.texts, b.textOffsets = []byte{0, 0}, map[string]uint32{"\x00\x00": 0}
	}
	pair := geo.AppendBytes(geo.AppendBytes(make([]byte, 0, 128), name), note)
	offset, isKnown := b.textOffsets[string(pair)]
	if !isKnown {
		offset, b.texts = uint32(len(b.texts)), append(b.texts, pair...)
		b.textOffsets[string(pair)] = offset
	}
	return offset
}

// getVertexRange returns the half-open range of the vertices of a way.
func (b *Builder) getVertexRange(wayIndex int) (first, end int32) {
	if wayIndex+1 < len(b.Ways) {
		return b.Ways[wayIndex].first, b.Ways[wayIndex+1].first
	}
	return b.Ways[wayIndex].first, int32(len(b.positions))
}

func (b *Builder) findWay(vertex int32) *Way {
	index, _ := slices.BinarySearchFunc(b.Ways, vertex+1, func(way Way, next int32) int {
		return cmp.Compare(way.first, next)
	})
	return &b.Ways[index-1]
}

// countSegments returns the number of segments of its own way at vertex.
func (b *Builder) countSegments(vertex int32) (count int) {
	for _, state := range b.states[max(0, vertex-1) : vertex+1] {
		if state&hasSegment != 0 {
			count++
		}
	}
	return count
}

// Build returns the graph of the ways that have none of excludedFlags, or nil if there is no such way.
// It leaves in b.Barriers those that are on no vertex.
func (b *Builder) Build(excludedFlags Flags) (*Graph, error) {
	b.states, b.textOffsets = make([]Access, len(b.positions)), nil
	order := make([]int32, 0, len(b.positions))
	for index, way := range b.Ways {
		first, end := b.getVertexRange(index)
		for vertex := first; vertex < end && way.Flags&excludedFlags == 0; vertex++ {
			order = append(order, vertex)
			if vertex < end-1 {
				b.states[vertex] = way.Access | hasSegment
			}
		}
	}
	if len(order) == 0 {
		return nil, nil
	}
	geo.SortFunc(order, func(first, second int32) int {
		return cmp.Or(cmp.Compare(b.positions[first].GetSortKey(), b.positions[second].GetSortKey()),
			cmp.Compare(first, second))
	})
	b.visitPositions(order, b.mergeCopies)
	marks := b.collectMarks()
	nodeCount := b.findJunctions(order, marks)
	g, err := b.makeGraph(nodeCount)
	if err != nil {
		return nil, err
	}
	nodes := map[int64][]int32{}
	for node, p := range g.Positions {
		if profiles, isMarked := marks[p.GetSortKey()]; isMarked {
			g.Barriers[node], nodes[p.GetSortKey()] = profiles, append(nodes[p.GetSortKey()], int32(node))
		}
	}
	b.Barriers = slices.DeleteFunc(b.Barriers, func(barrier Barrier) bool {
		return nodes[barrier.Position.GetSortKey()] != nil
	})
	return g, g.addRestrictions(b.Restrictions, nodes)
}

// visitPositions calls visit for each run of vertices in order that share a position.
func (b *Builder) visitPositions(order []int32, visit func(vertices []int32)) {
	for len(order) > 0 {
		count, key := 1, b.positions[order[0]].GetSortKey()
		for count < len(order) && b.positions[order[count]].GetSortKey() == key {
			count++
		}
		visit(order[:count])
		order = order[count:]
	}
}

// collectMarks returns the profiles that are stopped at each position that needs a node, by its sort key.
func (b *Builder) collectMarks() map[int64]ProfileMask {
	marks := map[int64]ProfileMask{}
	for _, restriction := range b.Restrictions {
		marks[restriction.Via[0].GetSortKey()], marks[restriction.Via[len(restriction.Via)-1].GetSortKey()] = 0, 0
	}
	for _, barrier := range b.Barriers {
		marks[barrier.Position.GetSortKey()] |= barrier.Profiles
	}
	return marks
}

// findJunctions sets b.junctions and returns the number of nodes.
func (b *Builder) findJunctions(order []int32, marks map[int64]ProfileMask) (nodeCount int32) {
	b.junctions = make([]int32, len(b.positions))
	b.visitPositions(order, func(vertices []int32) {
		_, isMarked := marks[b.positions[vertices[0]].GetSortKey()]
		vertices = slices.DeleteFunc(vertices, func(vertex int32) bool { return b.countSegments(vertex) == 0 })
		if len(vertices) == 1 && !isMarked && b.countSegments(vertices[0]) == 2 &&
			(b.states[vertices[0]-1]^b.states[vertices[0]])&FullAccess == 0 {
			return
		}
		isSeparated := b.isGradeSeparated(vertices)
		var layerNodes map[int8]int32
		for index, vertex := range vertices {
			if isSeparated {
				if layerNodes == nil {
					layerNodes = map[int8]int32{}
				}
				layer := b.findWay(vertex).Layer
				if layerNodes[layer] == 0 {
					nodeCount++
					layerNodes[layer] = nodeCount
				}
				b.junctions[vertex] = layerNodes[layer]
				continue
			}
			if index == 0 {
				nodeCount++
			}
			b.junctions[vertex] = nodeCount
		}
	})
	return nodeCount
}

// isGradeSeparated reports whether, among vertices at one position, two ways on different layers both continue.
func (b *Builder) isGradeSeparated(vertices []int32) bool {
	if len(vertices) > 1 && b.separatedKeys[b.positions[vertices[0]].GetSortKey()] {
		return true
	}
	var first *Way
	for _, vertex := range vertices {
		if len(vertices) == 1 || b.countSegments(vertex) != 2 {
			continue
		}
		if way := b.findWay(vertex); first == nil {
			first = way
		} else if way.Layer != first.Layer {
			return true
		}
	}
	return false
}

// makeGraph cuts the ways at the junctions, and wherever an edge would exceed MaxSegmentCount.
func (b *Builder) makeGraph(nodeCount int32) (*Graph, error) {
	extent, edgeCount, segmentCount := geo.ComputeBounds(b.positions), 0, 0
	for vertex, state := range b.states {
		if state&hasSegment == 0 {
			continue
		}
		if b.junctions[vertex] == 0 && segmentCount == MaxSegmentCount {
			nodeCount++
			b.junctions[vertex] = nodeCount
		}
		segmentCount++
		if b.junctions[vertex] != 0 {
			edgeCount, segmentCount = edgeCount+1, 1
		}
	}
	if edgeCount > MaxEdgeCount {
		return nil, fmt.Errorf("the roads have %d sections between junctions, and the limit is %d; "+
			"import a smaller area with `ceres map import --bbox`", edgeCount, MaxEdgeCount)
	}
	getLine := func(first int32) []geo.Position {
		last := first + 1
		for b.junctions[last] == 0 {
			last++
		}
		return b.positions[first : last+1]
	}
	// Each key has the first vertex of an edge below the edge's position on the Z curve.
	keys, geometrySize := make([]uint64, 0, edgeCount), spareGeometrySize
	var record []byte
	for vertex, state := range b.states {
		if state&hasSegment != 0 && b.junctions[vertex] != 0 {
			line := getLine(int32(vertex))
			keys = append(keys, uint64(computeZOrder(geo.InterpolatePosition(line[0], line[len(line)-1], 0.5),
				extent))<<32|uint64(vertex))
			record = geo.AppendDeltas(record[:0], line[0], line[1:len(line)-1])
			geometrySize += len(record) + 3
		}
	}
	geo.SortFunc(keys, cmp.Compare)
	g := newGraph(int(nodeCount), edgeCount)
	g.geometry, g.texts = make([]byte, 0, geometrySize), b.texts
	// Nodes are numbered in the order of their first edges, which makes the encoding small.
	renumbered, leaves := make([]int32, nodeCount+1), make([]geo.Box, 0, countLeaves(edgeCount))
	for edge, key := range keys {
		first := int32(uint32(key))
		line, way := getLine(first), b.findWay(first)
		var nodes [2]int32
		for end, vertex := range [...]int32{first, first + int32(len(line)) - 1} {
			if number := &renumbered[b.junctions[vertex]]; *number == 0 {
				*number = g.addNode(b.positions[vertex]) + 1
			}
			nodes[end] = renumbered[b.junctions[vertex]] - 1
		}
		style := way.Style
		style.Access = b.states[first] & FullAccess
		g.Edges = append(g.Edges, g.makeEdge(nodes, line, style, way.text))
		g.linkArc(Arc(2 * edge))
		g.linkArc(Arc(2*edge + 1))
		leaves = mergeIntoLevel(leaves, edge, geo.ComputeBounds(line))
	}
	g.index = newSpatialIndex(edgeCount, leaves)
	return g, nil
}

// IsExactCopy reports, after Build, whether each segment of a way has the positions of another one of b.MainDocument.
func (b *Builder) IsExactCopy(wayIndex int) bool {
	first, end := b.getVertexRange(wayIndex)
	return !slices.ContainsFunc(b.states[first:end-1], func(state Access) bool { return state&isCoincident == 0 })
}

// AddGraph adds the roads, barriers and forbidden turns of g, so that they join the other ways.
func (b *Builder) AddGraph(g *Graph, document uint16) error {
	var line []geo.Position
	raisedNodes := map[int64]int32{}
	for edge := range int32(len(g.Edges)) {
		for _, node := range g.Edges[edge].Nodes {
			if g.Edges[edge].Layer != 0 {
				raisedNodes[g.Positions[node].GetSortKey()] = node
			}
		}
		line = g.AppendPositions(line[:0], edge)
		style := g.Edges[edge].Style
		style.Flags &= startsTurn - 1
		name, note := g.GetText(edge)
		err := b.AddWay(line, Way{Style: style, Document: document}, name, note)
		if err != nil {
			return err
		}
	}
	if b.separatedKeys == nil {
		b.separatedKeys = map[int64]bool{}
	}
	for node, profiles := range g.Barriers {
		if other, isRaised := raisedNodes[g.Positions[node].GetSortKey()]; isRaised && int(other) != node {
			b.separatedKeys[g.Positions[node].GetSortKey()] = true
		}
		if profiles != 0 {
			b.Barriers = append(b.Barriers, Barrier{g.Positions[node], profiles})
		}
	}
	for _, turn := range g.Turns {
		b.Restrictions = append(b.Restrictions, g.convertTurn(turn))
	}
	return nil
}
