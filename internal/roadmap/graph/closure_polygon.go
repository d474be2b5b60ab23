package graph

import (
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// matchPolygon marks each segment that touches the rings of s or lies inside them. The first ring
// has the nonzero winding rule, because it may overlap itself. Each later ring inverts its inside.
func (m *Matcher) matchPolygon(s *Shape) {
	edges, first := slices.Grow(m.edgeBuffer[:0], len(s.Positions)), 0
	for _, end := range s.PartEnds {
		for vertex := first; vertex < end-1; vertex++ {
			edges = append(edges, int32(vertex))
		}
		first = end
	}
	m.edgeBuffer = edges
	outside := geo.Position{Longitude: s.Bounds.Low.Longitude - 1, Latitude: s.Bounds.Low.Latitude}
	polygon := clippedPolygon{shape: s, edges: edges, reference: outside}
	m.matchSubtree(len(m.graph.index.levels)-1, 0, polygon)
	m.matchLines(m.addedLines, polygon)
}

// clippedPolygon is the part of a polygon that determines the inside of a box.
type clippedPolygon struct {
	shape *Shape
	// edges has the first vertex of each edge that touches the box.
	edges            []int32
	reference        geo.Position // in the box
	referenceWinding winding
}

// winding locates a position relative to the rings of a polygon.
type winding struct {
	outerNumber int32
	isInHole    bool
}

func (w winding) isInside() bool { return (w.outerNumber != 0) != w.isInHole }

// computeWinding requires that p is in the polygon's box.
func (c *clippedPolygon) computeWinding(p geo.Position) winding {
	result, bounds, positions := c.referenceWinding, geo.ComputeSegmentBounds(c.reference, p), c.shape.Positions
	for _, edge := range c.edges {
		switch from, to := positions[edge], positions[edge+1]; {
		case isBeside(from, to, bounds) || !geo.CrossesEdge(c.reference, p, from, to):
		case int(edge) >= c.shape.PartEnds[0]:
			result.isInHole = !result.isInHole
		case geo.IsLeftOf(p, from, to, 1):
			result.outerNumber++
		default:
			result.outerNumber--
		}
	}
	return result
}

// isBeside reports whether a segment lies wholly on one side of box.
func isBeside(from, to geo.Position, box geo.Box) bool {
	return from.Longitude < box.Low.Longitude && to.Longitude < box.Low.Longitude ||
		from.Longitude > box.High.Longitude && to.Longitude > box.High.Longitude ||
		from.Latitude < box.Low.Latitude && to.Latitude < box.Low.Latitude ||
		from.Latitude > box.High.Latitude && to.Latitude > box.High.Latitude
}

// clipTo restricts c to a smaller box, and reports whether the polygon touches that. It reorders c.edges.
func (c *clippedPolygon) clipTo(box geo.Box) (clipped clippedPolygon, isTouched bool) {
	if !box.Overlaps(c.shape.Bounds) {
		return clipped, false
	}
	edges, count, positions := c.edges, 0, c.shape.Positions
	for index, edge := range edges {
		if from, to := positions[edge], positions[edge+1]; !isBeside(from, to, box) &&
			(box.Contains(from) || box.TouchesLine(from, to)) {
			edges[index], edges[count] = edges[count], edge
			count++
		}
	}
	// A reference that the box still contains saves a pass over the edges.
	if clipped = (clippedPolygon{c.shape, edges[:count], c.reference, c.referenceWinding}); !box.Contains(c.reference) {
		clipped.reference = geo.Position{
			Longitude: min(max(c.reference.Longitude, box.Low.Longitude), box.High.Longitude),
			Latitude:  min(max(c.reference.Latitude, box.Low.Latitude), box.High.Latitude),
		}
		clipped.referenceWinding = c.computeWinding(clipped.reference)
	}
	return clipped, count > 0 || clipped.referenceWinding.isInside()
}

// matchSubtree descends the index with ever fewer edges, so a segment is compared only with the edges near it.
// It reports whether all segments of the subtree are known to be blocked.
func (m *Matcher) matchSubtree(level, slot int, polygon clippedPolygon) (isBlocked bool) {
	if m.Blocked == nil && m.isMatched || m.Blocked != nil && m.isSubtreeBlocked[level][slot] {
		return true
	}
	polygon, isBlocked = polygon.clipTo(m.graph.index.levels[level][slot])
	if !isBlocked {
		return false
	}
	if level == 0 {
		isBlocked = m.matchLines(m.loadLeaf(slot), polygon)
	}
	for child, end := m.graph.index.getChildRange(level, slot); level > 0 && child < end; child++ {
		isBlocked = m.matchSubtree(level-1, child, polygon) && isBlocked
	}
	if m.Blocked != nil {
		m.isSubtreeBlocked[level][slot] = isBlocked
	}
	return isBlocked
}

// matchLines reports whether all segments of lines are blocked afterwards.
func (m *Matcher) matchLines(lines []edgeLine, polygon clippedPolygon) (areBlocked bool) {
	areBlocked = m.Blocked != nil
	for slot := range lines {
		line := &lines[slot]
		clipped, isTouched := polygon.clipTo(line.bounds)
		for index := 0; isTouched && index < len(line.positions)-1; index++ {
			if segment := line.getSegment(index); clipped.touchesSegment(segment) {
				m.markSegment(segment)
			}
		}
		areBlocked = areBlocked && int(m.Blocked[line.edge]) == 1<<(len(line.positions)-1)-1
	}
	return areBlocked
}

func (c *clippedPolygon) touchesSegment(segment Segment) bool {
	return c.computeWinding(segment.From).isInside() || slices.ContainsFunc(c.edges, func(edge int32) bool {
		return geo.DoSegmentsTouch(segment.From, segment.To, c.shape.Positions[edge], c.shape.Positions[edge+1])
	})
}
