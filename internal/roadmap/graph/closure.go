package graph

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// Distances in metres.
const (
	// PositionTolerance is how far a closure may be from the road that it refers to.
	PositionTolerance = 20
	// AmbiguousDistance is how far from a road a closure may still have been meant for it.
	AmbiguousDistance = 50
	// RoadHalfWidth is how far from the centre line of a road a point is still on it.
	RoadHalfWidth = 5
	// BarrierTolerance is how far from a segment a barrier that is on no vertex blocks it.
	BarrierTolerance = 1
	// MaxPointOffset is how far from a point without a radius the nearest road is blocked.
	MaxPointOffset = 250
)

// NearMargin is how far outside the bounds of the roads a closure is still on their map: 11 km of latitude.
const NearMargin = geo.UnitsPerDegree / 10

const circleEdgeCount = 16

// SegmentMask has a bit for each segment of an edge.
type SegmentMask uint16

// Matcher finds the segments that closures block. No closure is an error: one that may mean a road blocks it.
type Matcher struct {
	*Finder
	// Blocked is indexed by edge. It is nil in a Matcher that only probes.
	Blocked []SegmentMask
	// openAccess has the directions of the profiles whose roads a closure is taken to refer to.
	openAccess Access
	// match is the first segment that was marked since isMatched was reset.
	match     Segment
	isMatched bool
	// isSubtreeBlocked is true of the index's nodes whose segments are all known to be blocked.
	isSubtreeBlocked [][]bool
	edgeBuffer       []int32
	// nearRoads is the area in which a closure has the right order of axes.
	nearRoads geo.Box
}

// NewMatcher returns a Matcher that only probes, until Block is called. It is valid until g changes.
func NewMatcher(g *Graph, openAccess Access) *Matcher {
	return &Matcher{Finder: NewFinder(g), openAccess: openAccess}
}

func (m *Matcher) markSegment(segment Segment) {
	if !m.isMatched {
		m.match, m.isMatched = segment, true
	}
	if m.Blocked != nil {
		m.Blocked[segment.Edge] |= 1 << segment.Index
	}
}

func (m *Matcher) isOpen(segment Segment) bool {
	return m.graph.Edges[segment.Edge].Access&m.openAccess != 0
}

func (m *Matcher) isConnector(edge int32) bool { return m.graph.Edges[edge].Flags&IsConnector != 0 }

// Block sets m.Blocked for the closures of layers, and for the barriers among them that stop profiles.
// It returns the number of blocked segments and of segments of closed lines, without those of barriers.
func (m *Matcher) Block(layers []Shapes, profiles ProfileMask) (segmentCount int) {
	closures := slices.Concat(layers...)
	m.Blocked = make([]SegmentMask, len(m.graph.Edges))
	for _, level := range m.graph.index.levels {
		m.isSubtreeBlocked = append(m.isSubtreeBlocked, make([]bool, len(level)))
	}
	isAttached, lineIndex, buffer := m.findAttachedLines(closures), 0, &Shape{}
	for _, layer := range layers {
		m.SelectLayer(layer)
		layer.visitShapesIn(buffer, func(kind ShapeKind, _ geo.Box) bool { return kind != ShapeBarrier }, func(s *Shape) {
			if s.Kind != ShapeLine && s.Kind != ShapeOutline {
				m.matchClosure(s, false)
				return
			}
			m.matchClosure(s, isAttached[lineIndex])
			lineIndex, segmentCount = lineIndex+1, segmentCount+len(s.Positions)-1
		})
	}
	for _, mask := range m.Blocked {
		if mask != 0 {
			segmentCount += bits.OnesCount16(uint16(mask))
		}
	}
	closures.VisitShapes(func(kind ShapeKind, _ geo.Box) bool { return kind == ShapeBarrier }, func(s *Shape) {
		if ProfileMask(s.Value)&profiles != 0 {
			m.matchClosure(s, false)
		}
	})
	return segmentCount
}

// ProbeClosure returns a segment that s blocks, if there is one. m must only probe.
func (m *Matcher) ProbeClosure(s *Shape) (Segment, bool) {
	m.isMatched = false
	m.matchClosure(s, false)
	return m.match, m.isMatched
}

// ProbeVicinity returns a segment that is within distance metres of a point, crosses or follows a line
// within that distance, or touches an area. m must only probe.
func (m *Matcher) ProbeVicinity(s *Shape, distance float64) (Segment, bool) {
	m.isMatched = false
	if !m.graph.GetBounds().Expand(geo.NewPlane(s.Bounds.Low).ConvertMargin(2 * max(distance,
		AmbiguousDistance))).Overlaps(s.Bounds) {
		return Segment{}, false
	}
	switch length := geo.MeasureLength(s.Positions); {
	case s.Kind == ShapePolygon || s.Kind == ShapeOutline:
		m.matchPolygon(s)
	case length < exactTolerance:
		m.matchWithin(s.Positions[0], distance)
	default:
		m.matchCorridor(s.Positions, length, corridor{width: distance, trims: [...]float64{exactTolerance, exactTolerance},
			isBlocking: true})
	}
	return m.match, m.isMatched
}

// SelectLayer prepares HasSwappedAxes for the closures of one layer, and reports whether any is near the roads.
// Where latitude and longitude are similar, as in Nigeria, a country's floods include the mirror image of a district.
func (m *Matcher) SelectLayer(closures Shapes) (isNear bool) {
	const farMargin = 10 * geo.UnitsPerDegree
	m.nearRoads = m.graph.GetBounds().Widen(NearMargin)
	closures.VisitShapes(func(_ ShapeKind, box geo.Box) bool {
		isNear = isNear || m.nearRoads.Overlaps(box)
		return false
	}, nil)
	if isNear {
		m.nearRoads = m.nearRoads.Widen(farMargin)
	}
	return isNear
}

// HasSwappedAxes reports whether box is far from the roads, and would overlap them as [latitude, longitude].
// It is false until SelectLayer is called.
func (m *Matcher) HasSwappedAxes(box geo.Box) bool {
	const margin = geo.UnitsPerDegree / 1000
	swapped := geo.Box{Low: box.Low.SwapAxes(), High: box.High.SwapAxes()}
	return m.nearRoads != geo.Box{} && !m.nearRoads.Overlaps(box) &&
		m.graph.GetBounds().Widen(margin).Overlaps(swapped)
}

// matchClosure may swap the axes of s. isAttached is set for a line that is joined to a road.
func (m *Matcher) matchClosure(s *Shape, isAttached bool) {
	if s.Kind != ShapeBarrier && m.HasSwappedAxes(s.Bounds) {
		for index, p := range s.Positions {
			s.Positions[index] = p.SwapAxes()
		}
		s.Bounds = geo.ComputeBounds(s.Positions)
	}
	switch s.Kind {
	case ShapePoint:
		m.matchPoint(s.Positions[0], s.Radius)
	case ShapeLine:
		m.matchLine(s.Positions, isAttached)
	case ShapeOutline:
		m.matchLine(s.Positions, true)
		m.matchPolygon(s)
	case ShapePolygon:
		m.matchPolygon(s)
	case ShapeBarrier:
		m.VisitWithin(s.Positions[0], BarrierTolerance, func(segment Segment, _, _ float64) {
			if !m.isConnector(segment.Edge) {
				m.markSegment(segment)
			}
		})
	}
}

// matchWithin marks the segments within radius metres of centre.
func (m *Matcher) matchWithin(centre geo.Position, radius float64) {
	m.VisitWithin(centre, radius, func(segment Segment, _, _ float64) { m.markSegment(segment) })
}

// MeasureRoadDistance returns the distance from p to the nearest road of any kind, or infinity beyond radius.
func (m *Matcher) MeasureRoadDistance(p geo.Position, radius float64) float64 {
	nearest := math.Inf(1)
	m.VisitWithin(p, radius, func(segment Segment, _, distance float64) {
		if !m.isConnector(segment.Edge) {
			nearest = min(nearest, distance)
		}
	})
	return nearest
}

// matchPoint also marks the nearest open road within AmbiguousDistance, since a position from a phone may be nearer to
// a path than to the road that it means. That excludes a point exactly on a road. One without a radius that is
// far from every road means the nearest.
func (m *Matcher) matchPoint(centre geo.Position, radius float64) {
	if radius > PositionTolerance {
		m.matchCircle(centre, radius)
	} else {
		m.matchWithin(centre, PositionTolerance)
	}
	if radius >= AmbiguousDistance {
		return
	}
	nearest := m.MeasureRoadDistance(centre, AmbiguousDistance)
	if nearest <= CopyTolerance {
		return
	}
	reach := m.measureOpenDistance(centre, AmbiguousDistance)
	if reach > AmbiguousDistance {
		reach = nearest
	}
	if reach > AmbiguousDistance && radius == 0 {
		reach = m.MeasureRoadDistance(centre, MaxPointOffset)
	}
	if reach <= PositionTolerance || reach > MaxPointOffset {
		return
	}
	m.VisitWithin(centre, reach+RoadHalfWidth, func(segment Segment, _, _ float64) {
		if !m.isConnector(segment.Edge) {
			m.markSegment(segment)
		}
	})
}

// matchCircle uses a circumscribed polygon, because matchPolygon skips the roads that are already blocked.
func (m *Matcher) matchCircle(centre geo.Position, radius float64) {
	axes := geo.NewPlane(centre).ConvertMargin(radius / math.Cos(math.Pi/circleEdgeCount))
	ring := make([]geo.Position, circleEdgeCount+1)
	for index := range ring {
		sin, cos := math.Sincos(2 * math.Pi * float64(index%circleEdgeCount) / circleEdgeCount)
		ring[index] = geo.Position{Longitude: centre.Longitude + int32(cos*float64(axes.Longitude)),
			Latitude: centre.Latitude + int32(sin*float64(axes.Latitude))}
	}
	m.matchPolygon(&Shape{Bounds: geo.ComputeBounds(ring), Positions: ring, PartEnds: []int{len(ring)}})
}

// findAttachedLines reports for each closed line whether it shares a vertex with a road, directly or through the
// ends of other closed lines. Such a line is a road of the map, and not a sketch of another road.
func (m *Matcher) findAttachedLines(closures Shapes) (isAttached []bool) {
	type lineEnd struct {
		key  int64
		line int32
	}
	var ends []lineEnd
	var parents []int32
	closures.VisitShapes(func(kind ShapeKind, _ geo.Box) bool { return kind == ShapeLine || kind == ShapeOutline },
		func(s *Shape) {
			line := int32(len(parents))
			ends = append(ends, lineEnd{s.Positions[0].GetSortKey(), line},
				lineEnd{s.Positions[len(s.Positions)-1].GetSortKey(), line})
			parents, isAttached = append(parents, line),
				append(isAttached, slices.ContainsFunc(s.Positions, func(p geo.Position) bool { return m.CountSegmentsAt(p) > 0 }))
		})
	findRoot := func(line int32) int32 {
		for parents[line] != line {
			parents[line] = parents[parents[line]]
			line = parents[line]
		}
		return line
	}
	geo.SortFunc(ends, func(a, b lineEnd) int { return cmp.Compare(a.key, b.key) })
	for index := 1; index < len(ends); index++ {
		if ends[index-1].key == ends[index].key {
			first, second := findRoot(ends[index-1].line), findRoot(ends[index].line)
			parents[second], isAttached[first] = first, isAttached[first] || isAttached[second]
		}
	}
	for line := range isAttached {
		isAttached[line] = isAttached[findRoot(int32(line))]
	}
	return isAttached
}

// CountSegmentsAt returns the number of segments of roads that end at p.
func (m *Matcher) CountSegmentsAt(p geo.Position) (count int) {
	m.visitNear(p, p, geo.Position{}, func(segment Segment) {
		if (segment.From == p || segment.To == p) && !m.isConnector(segment.Edge) {
			count++
		}
	})
	return count
}
