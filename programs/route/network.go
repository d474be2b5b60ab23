package main

import (
	"cmp"
	"fmt"
	"slices"
)

// maxPositionCount keeps a request inside a job's memory.
const maxPositionCount = 250_000

// vertexFlags describes a vertex and the segment from it to the next vertex.
type vertexFlags uint16

const (
	// The low bits have these two directions for each profile, until selectProfile.
	segmentForward vertexFlags = 1 << iota
	segmentBackward
	// segmentCopied has the positions of another segment, exact or rounded. It reuses a bit that selectProfile clears.
	segmentCopied
	segmentOpen = segmentForward | segmentBackward
)

const (
	// segmentRoad is a mapped road or path, whether or not the profile may use it.
	segmentRoad vertexFlags = 1 << (2*len(profiles) + iota)
	// segmentUnclassified is a line that is a road only if the input has no road classes.
	segmentUnclassified
	// segmentConnector joins the start or end to its road. It is tested for floods and never searched.
	segmentConnector
	segmentFloodLine
	segmentFloodEdge
	segmentFlooded
	// segmentStreet is a road of a class for vehicles, whether or not the profile may use it.
	segmentStreet
	// segmentOutline belongs to a marker, a divider, or a way that a relation may make a divider.
	segmentOutline
	// vertexBarrier can be reached but not passed.
	vertexBarrier
	// vertexUnresolved holds an OpenStreetMap node ID instead of a position.
	vertexUnresolved
)

// network stores the vertices of all roads and floods back to back, which needs no edge list.
type network struct {
	positions []position
	flags     []vertexFlags
	layers    []int8 // 0 except on bridges and in tunnels
}

// newNetwork allocates the final capacity at once, because growing by copying would fragment a job's memory.
func newNetwork() *network {
	// Each endpoint adds a connector and splits a segment, and blockCircle adds a ring.
	const capacity = maxPositionCount + 2*3 + circleEdgeCount + 1
	return &network{make([]position, 0, capacity), make([]vertexFlags, 0, capacity), make([]int8, 0, capacity)}
}

// vertexRange is a half-open range of vertices.
type vertexRange struct {
	first, end int32
}

func (n *network) countVertices() int32 { return int32(len(n.positions)) }

func (n *network) getPositions(vertices vertexRange) []position {
	return n.positions[vertices.first:vertices.end]
}

func (n *network) getSegmentBounds(vertex int32) boundingBox {
	return computeSegmentBounds(n.positions[vertex], n.positions[vertex+1])
}

func (n *network) appendVertex(p position, flags vertexFlags) error {
	if len(n.positions) >= maxPositionCount {
		return fmt.Errorf("the roads and floods have more than %d positions; clip or simplify the map", maxPositionCount)
	}
	n.positions, n.flags, n.layers = append(n.positions, p), append(n.flags, flags), append(n.layers, 0)
	return nil
}

func (n *network) insertVertex(vertex int32, p position, flags vertexFlags, layer int8) {
	n.positions = slices.Insert(n.positions, int(vertex), p)
	n.flags = slices.Insert(n.flags, int(vertex), flags)
	n.layers = slices.Insert(n.layers, int(vertex), layer)
}

func (n *network) truncateVertices(count int32) {
	n.positions, n.flags, n.layers = n.positions[:count], n.flags[:count], n.layers[:count]
}

// markLine joins consecutive vertices by segments.
func (n *network) markLine(line vertexRange, flags vertexFlags, layer int8) {
	for vertex := line.first; vertex < line.end; vertex++ {
		n.layers[vertex] = layer
		if vertex < line.end-1 {
			n.flags[vertex] |= flags
		}
	}
}

func (n *network) markOutline(line vertexRange) {
	n.markLine(line, segmentOutline, n.layers[line.first])
}

// selectProfile leaves the directions of one profile in segmentOpen, and removes the roads that have excludedFlags.
func (n *network) selectProfile(profileIndex int, excludedFlags vertexFlags) {
	for vertex, flags := range n.flags {
		n.flags[vertex] = flags&^(segmentRoad-1) | flags>>(2*profileIndex)&segmentOpen
		if flags&excludedFlags != 0 {
			n.flags[vertex] = segmentOutline
		}
	}
}

// countSegments counts the segments that have any of flags.
func (n *network) countSegments(flags vertexFlags) (count int) {
	for _, candidate := range n.flags {
		if candidate&flags != 0 {
			count++
		}
	}
	return count
}

// getDegree returns the number of segments of its own line at vertex.
func (n *network) getDegree(vertex int32) (degree int) {
	for _, flags := range n.flags[max(0, vertex-1) : vertex+1] {
		if flags&(segmentRoad|segmentFloodLine) != 0 && flags&segmentConnector == 0 {
			degree++
		}
	}
	return degree
}

// linkJunctions returns, for each vertex, the next one in a cycle of the vertices that form one junction.
func (n *network) linkJunctions() []int32 {
	links, order := make([]int32, len(n.positions)), make([]int32, 0, len(n.positions))
	for vertex := range n.countVertices() {
		links[vertex] = vertex
		if n.getDegree(vertex) > 0 {
			order = append(order, vertex)
		}
	}
	slices.SortFunc(order, func(a, b int32) int {
		if keyA, keyB := n.positions[a].getSortKey(), n.positions[b].getSortKey(); keyA != keyB {
			return cmp.Compare(keyA, keyB)
		}
		return cmp.Compare(n.layers[a], n.layers[b])
	})
	for len(order) > 0 {
		count := 1
		for count < len(order) && n.positions[order[count]].getSortKey() == n.positions[order[0]].getSortKey() {
			count++
		}
		isSeparated := n.isGradeSeparated(order[:count])
		for index, vertex := range order[1:count] {
			if previous := order[index]; !isSeparated || n.layers[previous] == n.layers[vertex] {
				links[vertex], links[previous] = links[previous], vertex
			}
		}
		order = order[count:]
	}
	return links
}

// isGradeSeparated reports whether, among vertices at one position, two lines on different layers both continue.
func (n *network) isGradeSeparated(vertices []int32) bool {
	isInterior := func(vertex int32) bool { return n.getDegree(vertex) == 2 }
	first := slices.IndexFunc(vertices, isInterior)
	return slices.ContainsFunc(vertices, func(vertex int32) bool { return isInterior(vertex) && n.layers[vertex] != n.layers[vertices[first]] })
}
