package main

import "slices"

// blockPolygon blocks each segment that touches the polygon's rings or lies inside them. The first ring
// has the nonzero winding rule, because it may overlap itself. Each later ring inverts its inside.
func (b *blocker) blockPolygon(vertices vertexRange) {
	edges := slices.Grow(b.edgeBuffer[:0], int(vertices.end-vertices.first))
	outerEnd := vertices.end
	for vertex := vertices.first; vertex < vertices.end; vertex++ {
		if b.flags[vertex]&segmentFloodEdge != 0 {
			edges = append(edges, vertex)
		} else {
			outerEnd = min(outerEnd, vertex)
		}
	}
	b.edgeBuffer = edges
	bounds := computeBounds(b.getPositions(vertices))
	outside := position{bounds.low.longitude - 1, bounds.low.latitude}
	b.blockSubtree(len(b.index.levels)-1, 0, clippedPolygon{bounds: bounds, outerEnd: outerEnd, edges: edges, reference: outside})
}

// clippedPolygon is the part of a polygon that determines the inside of a box.
type clippedPolygon struct {
	bounds           boundingBox // of the whole polygon
	outerEnd         int32       // the last vertex of the first ring
	edges            []int32     // those that touch the box
	reference        position    // in the box
	referenceWinding winding
}

// winding locates a position relative to the rings of a polygon.
type winding struct {
	outerNumber int32
	isInHole    bool
}

func (w winding) isInside() bool { return (w.outerNumber != 0) != w.isInHole }

// computeWinding requires that p is in the polygon's box.
func (b *blocker) computeWinding(polygon clippedPolygon, p position) winding {
	result := polygon.referenceWinding
	for _, edge := range polygon.edges {
		switch from, to := b.positions[edge], b.positions[edge+1]; {
		case !crossesEdge(polygon.reference, p, from, to):
		case edge > polygon.outerEnd:
			result.isInHole = !result.isInHole
		case isLeftOf(p, from, to, 1):
			result.outerNumber++
		default:
			result.outerNumber--
		}
	}
	return result
}

// clipPolygon restricts polygon to a smaller box. It reorders polygon.edges.
func (b *blocker) clipPolygon(polygon clippedPolygon, box boundingBox) clippedPolygon {
	edges, count := polygon.edges, 0
	for index, edge := range edges {
		if box.overlaps(b.getSegmentBounds(edge)) && box.touchesLine(b.positions[edge], b.positions[edge+1]) {
			edges[index], edges[count] = edges[count], edge
			count++
		}
	}
	return clippedPolygon{polygon.bounds, polygon.outerEnd, edges[:count], box.low, b.computeWinding(polygon, box.low)}
}

// blockSubtree descends the index with ever fewer edges, so a segment is compared only with the edges near it.
func (b *blocker) blockSubtree(level, slot int, polygon clippedPolygon) {
	node := &b.index.levels[level][slot]
	if node.isFlooded || !node.bounds.overlaps(polygon.bounds) {
		return
	}
	polygon = b.clipPolygon(polygon, node.bounds)
	if len(polygon.edges) == 0 && !polygon.referenceWinding.isInside() {
		return
	}
	node.isFlooded = true
	for child, end := b.index.getChildRange(level, slot); child < end; child++ {
		if level > 0 {
			b.blockSubtree(level-1, child, polygon)
			node.isFlooded = node.isFlooded && b.index.levels[level-1][child].isFlooded
		} else if vertex := int32(b.index.segments[child]); b.flags[vertex]&segmentFlooded != 0 || b.touchesPolygon(polygon, vertex) {
			b.flags[vertex] |= segmentFlooded
			b.hasPolygonMatch = true
		} else {
			node.isFlooded = false
		}
	}
}

func (b *blocker) touchesPolygon(polygon clippedPolygon, vertex int32) bool {
	from, to := b.positions[vertex], b.positions[vertex+1]
	return polygon.bounds.overlaps(b.getSegmentBounds(vertex)) && (b.computeWinding(polygon, from).isInside() ||
		slices.ContainsFunc(polygon.edges, func(edge int32) bool { return doSegmentsTouch(from, to, b.positions[edge], b.positions[edge+1]) }))
}
