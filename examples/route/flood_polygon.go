package main

import "slices"

// blockPolygon blocks each segment that touches the polygon's rings or lies inside them by the even-odd rule.
func (b *blocker) blockPolygon(vertices vertexRange) {
	edges := slices.Grow(b.edgeBuffer[:0], int(vertices.end-vertices.first))
	for vertex := vertices.first; vertex < vertices.end; vertex++ {
		if b.flags[vertex]&segmentFloodEdge != 0 {
			edges = append(edges, vertex)
		}
	}
	b.edgeBuffer = edges
	bounds := computeBounds(b.getPositions(vertices))
	outside := position{bounds.low.longitude - 1, bounds.low.latitude}
	b.blockSubtree(len(b.index.levels)-1, 0, clippedPolygon{bounds: bounds, edges: edges, reference: outside})
}

// clippedPolygon is the part of a polygon that determines the inside of a box.
type clippedPolygon struct {
	bounds            boundingBox // of the whole polygon
	edges             []int32     // those that touch the box
	reference         position    // in the box
	isReferenceInside bool
}

// isInside reports whether p, which must be in the polygon's box, is inside the polygon.
func (b *blocker) isInside(polygon clippedPolygon, p position) bool {
	isInside := polygon.isReferenceInside
	for _, edge := range polygon.edges {
		if crossesEdge(polygon.reference, p, b.positions[edge], b.positions[edge+1]) {
			isInside = !isInside
		}
	}
	return isInside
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
	return clippedPolygon{polygon.bounds, edges[:count], box.low, b.isInside(polygon, box.low)}
}

// blockSubtree descends the index with ever fewer edges, so a segment is compared only with the edges near it.
func (b *blocker) blockSubtree(level, slot int, polygon clippedPolygon) {
	node := &b.index.levels[level][slot]
	if node.isFlooded || !node.bounds.overlaps(polygon.bounds) {
		return
	}
	polygon = b.clipPolygon(polygon, node.bounds)
	if len(polygon.edges) == 0 && !polygon.isReferenceInside {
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
	return polygon.bounds.overlaps(b.getSegmentBounds(vertex)) && (b.isInside(polygon, from) ||
		slices.ContainsFunc(polygon.edges, func(edge int32) bool { return doSegmentsTouch(from, to, b.positions[edge], b.positions[edge+1]) }))
}
