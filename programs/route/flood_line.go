package main

import (
	"fmt"
	"math"
	"slices"
)

// Distances in metres.
const (
	// roundingTolerance covers the rounding of positions to unitsPerDegree.
	roundingTolerance = 0.05
	// exactTolerance is the width and the trim of a line whose positions are those of the map.
	exactTolerance = 0.5
	// copyTolerance is the largest deviation at which a line refers only to the road under it.
	copyTolerance = 1
)

// corridor is the strip around a flooded line.
type corridor struct {
	width float64 // on each side
	// trims are the lengths left out at the two ends. The water ends there, so the roads that meet there stay open.
	trims [2]float64
}

// corridorMatch summarizes the road segments in a corridor.
type corridorMatch struct {
	hasSegment     bool
	parallelLength float64 // of the segments that are open to the profile
}

// blockLine blocks the segments that cross a flooded line or run along it. The line
// may be a road of the map, a more or less accurate copy of one, or a stroke across one.
func (b *blocker) blockLine(vertices vertexRange) error {
	line := b.getPositions(vertices)
	length := measureLength(line)
	if length < exactTolerance && !b.isAttached[vertices.first] {
		return b.blockPoint(line[0], 0)
	}
	// An end is trimmed no farther than the nearest vertex, which may be the junction where the flood begins.
	maxTrims := [...]float64{b.measureVertexDistance(line[0]) + exactTolerance, b.measureVertexDistance(line[len(line)-1]) + exactTolerance}
	makeCorridor := func(width, trim float64) corridor {
		trim = min(trim, positionTolerance, length/4)
		return corridor{width, [...]float64{min(trim, maxTrims[0]), min(trim, maxTrims[1])}}
	}
	exact, wide := makeCorridor(exactTolerance, exactTolerance), makeCorridor(positionTolerance, positionTolerance)
	isAttached := b.isAttached[vertices.first]
	corridors, uncertainty := []corridor{exact}, exactTolerance
	if deviation := b.measureDeviation(line); deviation > positionTolerance {
		// A road of the map must not close the roads that branch off it at an acute angle.
		if !isAttached || b.matchCorridor(line, length, wide, 0).parallelLength > length/4 {
			corridors = append(corridors, wide)
		}
	} else {
		if deviation > roundingTolerance {
			uncertainty = min(2*deviation+1, positionTolerance)
			corridors[0] = makeCorridor(uncertainty, uncertainty)
		}
		// Unless the line also has its ends on vertices of the nearest road, another road may have been copied.
		if deviation > copyTolerance || max(maxTrims[0], maxTrims[1]) > copyTolerance+exactTolerance {
			corridors[0].width = positionTolerance
			// A stroke across several roads is also near a road throughout. Only a long copy may overshoot a junction.
			crossing := exact
			if length > 4*positionTolerance && b.matchCorridor(line, length, corridor{width: positionTolerance}, 0).parallelLength > length*3/4 {
				crossing = makeCorridor(exactTolerance, roadHalfWidth)
			}
			corridors = append(corridors, crossing)
			b.blockShortSegments(line)
		}
	}
	var match corridorMatch
	for _, strip := range corridors {
		next := b.matchCorridor(line, length, strip, segmentFlooded)
		match = corridorMatch{match.hasSegment || next.hasSegment, match.parallelLength + next.parallelLength}
	}
	b.blockNearerConnectors(line, uncertainty)
	if b.flags[vertices.first]&segmentFloodEdge != 0 {
		b.blockPolygon(vertices)
		return nil
	}
	if isAttached || match.parallelLength > 0 {
		return nil
	}
	isNearRoad := func(p position) bool {
		return b.measureRoadDistance(p, positionTolerance) <= positionTolerance
	}
	if !match.hasSegment && slices.ContainsFunc(line, isNearRoad) ||
		b.matchCorridor(line, length, makeCorridor(ambiguousDistance, positionTolerance), 0).parallelLength > length/4 {
		return fmt.Errorf("a flooded line is near a road but neither crosses it nor follows it within %d m; move it onto the road, or draw a Polygon", positionTolerance)
	}
	return nil
}

// blockShortSegments blocks the segments at each inexact end of line that are wholly within positionTolerance
// of line. A copy that is displaced along its road ends before the road's last segments.
func (b *blocker) blockShortSegments(line []position) {
	isNearLine := func(p position) bool {
		plane := newLocalPlane(p)
		for index, to := range line[1:] {
			if _, distance := plane.findNearest(line[index], to); distance <= positionTolerance {
				return true
			}
		}
		return false
	}
	for _, end := range [...]position{line[0], line[len(line)-1]} {
		if b.measureVertexDistance(end) <= roundingTolerance {
			continue
		}
		b.visitWithin(end, positionTolerance, func(vertex int32, _ float64) {
			if b.flags[vertex]&(segmentConnector|segmentFlooded) == 0 && isNearLine(b.positions[vertex]) && isNearLine(b.positions[vertex+1]) {
				b.flags[vertex] |= segmentFlooded
			}
		})
	}
}

// measureRoadDistance returns the distance from p to the nearest open road, or infinity beyond radius.
func (b *blocker) measureRoadDistance(p position, radius float64) float64 {
	nearest := math.Inf(1)
	b.visitWithin(p, radius, func(vertex int32, distance float64) {
		if b.flags[vertex]&segmentOpen != 0 {
			nearest = min(nearest, distance)
		}
	})
	return nearest
}

// measureVertexDistance returns the distance from p to the nearest vertex of an open road, or at most positionTolerance.
func (b *blocker) measureVertexDistance(p position) float64 {
	nearest := float64(positionTolerance)
	b.visitWithin(p, positionTolerance, func(vertex int32, _ float64) {
		if b.flags[vertex]&segmentOpen != 0 {
			nearest = min(nearest, measureDistance(p, b.positions[vertex]), measureDistance(p, b.positions[vertex+1]))
		}
	})
	return nearest
}

// measureDeviation returns the largest distance from the line's vertices and midpoints to
// an open road. It is infinite if that exceeds positionTolerance.
func (b *blocker) measureDeviation(line []position) (deviation float64) {
	for index := 0; index < 2*len(line)-1 && deviation <= positionTolerance; index++ {
		sample := interpolatePosition(line[index/2], line[(index+1)/2], 0.5)
		// The first query is cheaper, and usually shows that the sample cannot raise the maximum.
		if math.IsInf(b.measureRoadDistance(sample, max(deviation, roundingTolerance)), 1) {
			deviation = b.measureRoadDistance(sample, positionTolerance)
		}
	}
	return deviation
}

// blockNearerConnectors blocks the connector of an endpoint that is nearer to line than
// to its road by more than uncertainty, because the line may be its only access.
func (b *blocker) blockNearerConnectors(line []position, uncertainty float64) {
	for _, e := range b.endpoints {
		plane := newLocalPlane(e.position)
		for index, to := range line[1:] {
			if _, distance := plane.findNearest(line[index], to); distance <= maxSnapDistance && distance+uncertainty < e.offset {
				b.flags[e.connector] |= segmentFlooded
			}
		}
	}
}

// matchCorridor sets flags on each segment that touches the trimmed line, or that is within
// 45 degrees of one of its segments and inside the corridor for as long as it is beside that segment.
func (b *blocker) matchCorridor(line []position, lineLength float64, strip corridor, flags vertexFlags) (match corridorMatch) {
	offset := 0.0 // along the line
	for index, to := range line[1:] {
		from := line[index]
		reference := newAxis(from, to)
		length, arcLength := reference.length, measureDistance(from, to)
		low, high := max(0, strip.trims[0]-offset), length-max(0, offset+arcLength+strip.trims[1]-lineLength)
		offset += arcLength
		if low >= high {
			continue
		}
		margin := reference.plane.convertMargin(strip.width)
		bounds := computeSegmentBounds(from, to).expand(margin)
		b.index.visitNear(from, to, margin, func(vertex int32) {
			if !bounds.overlaps(b.getSegmentBounds(vertex)) {
				return
			}
			segment := reference.rotateSegment(b.positions[vertex], b.positions[vertex+1])
			parallelLength := segment.measureParallelLength(low, high, strip.width)
			if parallelLength > 0 || segment.touchesAxis(low, high) {
				b.flags[vertex] |= flags
				match.hasSegment = true
			}
			if b.flags[vertex]&segmentOpen != 0 {
				match.parallelLength += parallelLength
			}
		})
	}
	return match
}

// axis is a segment from the origin of plane to (x, y).
type axis struct {
	plane        localPlane
	x, y, length float64
}

func newAxis(from, to position) axis {
	plane := newLocalPlane(from)
	x, y := plane.projectPosition(to)
	return axis{plane, x, y, math.Sqrt(x*x + y*y)}
}

func (a axis) rotateSegment(from, to position) (segment rotatedSegment) {
	for end, p := range [...]position{from, to} {
		x, y := a.plane.projectPosition(p)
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
	if math.Abs(slope) > 1 || math.Abs(s.across[0]+slope*(low-s.along[0])) > width || math.Abs(s.across[0]+slope*(high-s.along[0])) > width {
		return 0
	}
	return high - low
}

// findAttachedVertices marks the vertices of flooded lines that are joined to a road, directly or through other flooded lines.
func (n *network) findAttachedVertices(junctionLinks []int32) []bool {
	isAttached := make([]bool, len(n.positions))
	var stack []int32
	pushVertex := func(vertex int32) {
		if !isAttached[vertex] {
			isAttached[vertex] = true
			stack = append(stack, vertex)
		}
	}
	for root := range n.countVertices() {
		if (n.flags[root]|n.flags[max(0, root-1)])&segmentRoad != 0 {
			pushVertex(root)
		}
		for len(stack) > 0 {
			vertex := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			pushVertex(junctionLinks[vertex])
			if n.flags[vertex]&segmentFloodLine != 0 {
				pushVertex(vertex + 1)
			}
			if vertex > 0 && n.flags[vertex-1]&segmentFloodLine != 0 {
				pushVertex(vertex - 1)
			}
		}
	}
	return isAttached
}
