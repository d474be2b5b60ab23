package graph

import (
	"math"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// Distances in metres.
const (
	// roundingTolerance covers the rounding of positions to geo.UnitsPerDegree.
	roundingTolerance = 0.05
	// exactTolerance is the width and the trim of a line whose positions are those of the map.
	exactTolerance = 0.5
	// CopyTolerance is the largest deviation at which a line refers only to the road under it.
	CopyTolerance = 1
	// maxConnectorLength is how far from a stop a closed line may be its access.
	maxConnectorLength = 1000
)

// corridor is the strip around a line.
type corridor struct {
	width float64 // on each side
	// trims are the lengths left out at the two ends. The water ends there, so the roads that meet there stay open.
	trims [2]float64
	// isBlocking marks the segments in the corridor.
	isBlocking bool
	// excludesLine disregards the segments between two vertices of the line.
	excludesLine bool
	// measuresRestricted takes the parallel length of the segments that are closed to any profile, and not of the open ones.
	measuresRestricted bool
}

// corridorMatch summarizes the segments in a corridor.
type corridorMatch struct {
	hasSegment     bool
	parallelLength float64 // of the segments that are open
}

// matchLine marks the segments that cross a closed line or run along it. The line may be a road
// of the map, a more or less accurate copy of one, or a stroke across one.
func (m *Matcher) matchLine(line []geo.Position, isAttached bool) {
	length := geo.MeasureLength(line)
	if length < exactTolerance && !isAttached {
		m.matchPoint(line[0], 0)
		return
	}
	// An end is trimmed no farther than the nearest vertex, which may be the junction where the flood begins.
	maxTrims := [...]float64{m.measureVertexDistance(line[0]) + exactTolerance,
		m.measureVertexDistance(line[len(line)-1]) + exactTolerance}
	makeCorridor := func(width, trim float64) corridor {
		trim = min(trim, PositionTolerance, length/4)
		return corridor{width: width, trims: [...]float64{min(trim, maxTrims[0]), min(trim, maxTrims[1])}}
	}
	exact, wide := makeCorridor(exactTolerance, exactTolerance), makeCorridor(PositionTolerance, PositionTolerance)
	corridors, uncertainty := []corridor{exact}, exactTolerance
	if deviation := m.measureDeviation(line); deviation > PositionTolerance {
		// A road of the map must not close the roads that branch off it at an acute angle.
		if !isAttached || m.matchCorridor(line, length, wide).parallelLength > length/4 {
			corridors = append(corridors, wide)
		}
	} else {
		if deviation > roundingTolerance {
			uncertainty = min(2*deviation+1, PositionTolerance)
			corridors[0] = makeCorridor(uncertainty, uncertainty)
		}
		// Unless the line also has its ends on vertices of the nearest road, another road may have been copied.
		if deviation > CopyTolerance || max(maxTrims[0], maxTrims[1]) > CopyTolerance+exactTolerance {
			corridors[0].width = PositionTolerance
			// A stroke across several roads is also near a road throughout. Only a long copy may overshoot a junction.
			crossing := exact
			if length > 4*PositionTolerance && m.matchCorridor(line, length,
				corridor{width: PositionTolerance}).parallelLength > length*3/4 {
				crossing = makeCorridor(exactTolerance, RoadHalfWidth)
			}
			corridors = append(corridors, crossing)
			m.matchShortSegments(line)
		}
	}
	var match corridorMatch
	for _, strip := range corridors {
		strip.isBlocking = true
		next := m.matchCorridor(line, length, strip)
		match = corridorMatch{match.hasSegment || next.hasSegment, match.parallelLength + next.parallelLength}
	}
	m.matchNearerConnectors(line, uncertainty)
	if isAttached || match.parallelLength > 0 {
		return
	}
	// The line follows no road closely. It blocks one that it follows loosely, or that it stops just short of.
	if loose := makeCorridor(AmbiguousDistance, PositionTolerance); m.matchCorridor(line, length,
		loose).parallelLength > length/4 {
		loose.isBlocking = true
		m.matchCorridor(line, length, loose)
	} else if !match.hasSegment {
		for _, p := range line {
			m.matchWithin(p, PositionTolerance)
		}
	}
}

// matchShortSegments marks the segments at each inexact end of line that are wholly within PositionTolerance
// of line. A copy that is displaced along its road ends before the road's last segments.
func (m *Matcher) matchShortSegments(line []geo.Position) {
	for _, end := range [...]geo.Position{line[0], line[len(line)-1]} {
		if m.measureVertexDistance(end) <= roundingTolerance {
			continue
		}
		m.VisitWithin(end, PositionTolerance, func(segment Segment, _, _ float64) {
			if !m.isConnector(segment.Edge) && max(measureLineDistance(segment.From, line),
				measureLineDistance(segment.To, line)) <= PositionTolerance {
				m.markSegment(segment)
			}
		})
	}
}

func measureLineDistance(p geo.Position, line []geo.Position) float64 {
	plane, nearest := geo.NewPlane(p), math.Inf(1)
	for index, to := range line[1:] {
		_, distance := plane.FindNearest(line[index], to)
		nearest = min(nearest, distance)
	}
	return nearest
}

// measureOpenDistance returns the distance from p to the nearest open road, or infinity beyond radius.
func (m *Matcher) measureOpenDistance(p geo.Position, radius float64) float64 {
	nearest := math.Inf(1)
	m.VisitWithin(p, radius, func(segment Segment, _, distance float64) {
		if m.isOpen(segment) {
			nearest = min(nearest, distance)
		}
	})
	return nearest
}

// measureVertexDistance returns the distance from p to the nearest vertex of an open road, or at most PositionTolerance.
func (m *Matcher) measureVertexDistance(p geo.Position) float64 {
	nearest := float64(PositionTolerance)
	m.VisitWithin(p, PositionTolerance, func(segment Segment, _, _ float64) {
		if m.isOpen(segment) {
			nearest = min(nearest, geo.MeasureDistance(p, segment.From), geo.MeasureDistance(p, segment.To))
		}
	})
	return nearest
}

// measureDeviation returns the largest distance from the line's vertices and midpoints to
// an open road. It is infinite if that exceeds PositionTolerance.
func (m *Matcher) measureDeviation(line []geo.Position) (deviation float64) {
	for index := 0; index < 2*len(line)-1 && deviation <= PositionTolerance; index++ {
		sample := geo.InterpolatePosition(line[index/2], line[(index+1)/2], 0.5)
		// The first query is cheaper, and usually shows that the sample cannot raise the maximum.
		if math.IsInf(m.measureOpenDistance(sample, max(deviation, roundingTolerance)), 1) {
			deviation = m.measureOpenDistance(sample, PositionTolerance)
		}
	}
	return deviation
}

// matchNearerConnectors marks the connector of a stop that is nearer to line than
// to its road by more than uncertainty, because the line may be its only access.
func (m *Matcher) matchNearerConnectors(line []geo.Position, uncertainty float64) {
	for index := range m.addedLines {
		connector := &m.addedLines[index]
		if offset := float64(m.graph.Edges[connector.edge].Length) / 100; m.isConnector(connector.edge) &&
			offset > uncertainty &&
			measureLineDistance(connector.positions[0], line)+uncertainty < min(offset, maxConnectorLength) {
			m.markSegment(connector.getSegment(0))
		}
	}
}

// UsesLine reports whether an open segment has a part of line, which has the positions of a road.
func (m *Matcher) UsesLine(s *Shape) bool {
	const width = 2 * roundingTolerance
	return m.graph.GetBounds().Overlaps(s.Bounds) &&
		m.matchCorridor(s.Positions, geo.MeasureLength(s.Positions), corridor{width: width}).parallelLength > exactTolerance
}

// FollowsLine reports whether open roads run within width metres of line, as if it were a displaced copy.
// isRoad says that line is itself among the roads.
func (m *Matcher) FollowsLine(line []geo.Position, width float64, isRoad bool) bool {
	length := geo.MeasureLength(line)
	match := m.matchCorridor(line, length, corridor{width: width, excludesLine: isRoad})
	return match.parallelLength > min(length*3/4, 2*PositionTolerance)
}

// CopiesRestrictedRoad reports whether line has nearly the positions of a road that is closed in any way.
func (m *Matcher) CopiesRestrictedRoad(line []geo.Position) bool {
	length := geo.MeasureLength(line)
	match := m.matchCorridor(line, length, corridor{width: CopyTolerance, measuresRestricted: true})
	return match.parallelLength > min(length*3/4, PositionTolerance)
}

// matchCorridor finds each segment that touches the trimmed line, or that is within 45 degrees
// of one of its segments and inside the corridor for as long as it is beside that segment.
func (m *Matcher) matchCorridor(line []geo.Position, lineLength float64, strip corridor) (match corridorMatch) {
	offset := 0.0 // along the line
	for index, to := range line[1:] {
		from := line[index]
		reference := newAxis(from, to)
		length, arcLength := reference.length, geo.MeasureDistance(from, to)
		low, high := max(0, strip.trims[0]-offset), length-max(0, offset+arcLength+strip.trims[1]-lineLength)
		offset += arcLength
		if low >= high {
			continue
		}
		nearVertices := line[max(0, index-MaxSegmentCount):min(len(line), index+MaxSegmentCount)]
		m.visitNear(from, to, reference.plane.ConvertMargin(strip.width), func(segment Segment) {
			if strip.excludesLine && slices.Contains(nearVertices, segment.From) && slices.Contains(nearVertices, segment.To) {
				return
			}
			rotated := reference.rotateSegment(segment.From, segment.To)
			parallelLength := rotated.measureParallelLength(low, high, strip.width)
			if parallelLength > 0 || rotated.touchesAxis(low, high) {
				if match.hasSegment = true; strip.isBlocking {
					m.markSegment(segment)
				}
			}
			if strip.measuresRestricted && m.graph.Edges[segment.Edge].Access != FullAccess ||
				!strip.measuresRestricted && m.isOpen(segment) {
				match.parallelLength += parallelLength
			}
		})
	}
	return match
}

// axis is a segment from the origin of plane to (x, y).
type axis struct {
	plane        geo.Plane
	x, y, length float64
}

func newAxis(from, to geo.Position) axis {
	plane := geo.NewPlane(from)
	x, y := plane.ProjectPosition(to)
	return axis{plane, x, y, math.Sqrt(x*x + y*y)}
}

func (a axis) rotateSegment(from, to geo.Position) (segment rotatedSegment) {
	for end, p := range [...]geo.Position{from, to} {
		x, y := a.plane.ProjectPosition(p)
		segment.along[end], segment.across[end] = (x*a.x+y*a.y)/a.length, (y*a.x-x*a.y)/a.length
	}
	return segment
}

// rotatedSegment has the coordinates of its two ends relative to an axis.
type rotatedSegment struct {
	along, across [2]float64
}

// touchesAxis reports whether the segment meets the axis between low and high.
func (s rotatedSegment) touchesAxis(low, high float64) bool {
	isInRange := func(along float64) bool { return low-roundingTolerance <= along && along <= high+roundingTolerance }
	for end := range 2 {
		if math.Abs(s.across[end]) <= roundingTolerance && isInRange(s.along[end]) {
			return true
		}
	}
	return s.across[0]*s.across[1] < 0 && isInRange(s.along[0]+(s.along[1]-s.along[0])*s.across[0]/(s.across[0]-s.across[1]))
}

// measureParallelLength returns the length of the axis between low and high that the segment is
// beside. It is 0 if that part of the segment is steeper than 45 degrees or not all within width.
func (s rotatedSegment) measureParallelLength(low, high, width float64) float64 {
	low, high = max(low, min(s.along[0], s.along[1])), min(high, max(s.along[0], s.along[1]))
	if low >= high {
		return 0
	}
	slope := (s.across[1] - s.across[0]) / (s.along[1] - s.along[0])
	if math.Abs(slope) > 1 || math.Abs(s.across[0]+slope*(low-s.along[0])) > width ||
		math.Abs(s.across[0]+slope*(high-s.along[0])) > width {
		return 0
	}
	return high - low
}
