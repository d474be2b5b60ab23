package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Distances in metres.
const (
	// positionTolerance is how far a marking may be from the road that it refers to.
	positionTolerance = 20
	// ambiguousDistance is how far from a road a line may still have been meant for it.
	ambiguousDistance = 50
	// barrierTolerance is how far from a segment a barrier that is on no vertex blocks it.
	barrierTolerance = 1
	maxRadius        = 100_000
)

const circleEdgeCount = 16

var errSwappedAxes = errors.New("the flood has the positions of the roads as [latitude, longitude]; expected [longitude, latitude]")

type shapeKind uint8

const (
	shapePoint shapeKind = iota
	shapeLine
	shapePolygon
)

// flood is one point, line or polygon that is marked as flooded or closed.
type flood struct {
	vertices vertexRange
	source   featureLocation
	radius   float32 // in metres; 0 if unspecified
	kind     shapeKind
}

// barrier is a point that some profiles cannot pass.
type barrier struct {
	position    position
	profileMask uint8
}

// blocker marks the parts of a network that floods and barriers block.
type blocker struct {
	*network
	index     *segmentIndex
	endpoints [2]endpoint
	// isAttached is true of the vertices that are joined to a road through shared positions.
	isAttached []bool
	edgeBuffer []int32
	// hasPolygonMatch is set once blockPolygon has marked a segment.
	hasPolygonMatch bool
}

func (r *request) blockSegments(junctionLinks []int32) error {
	r.barriers = slices.DeleteFunc(r.barriers, func(next barrier) bool { return next.profileMask>>r.profileIndex&1 == 0 })
	r.markers = slices.DeleteFunc(r.markers, func(m marker) bool { return m.barrierMask != 0 && m.barrierMask>>r.profileIndex&1 == 0 })
	if len(r.floods)+len(r.barriers) == 0 {
		return nil
	}
	b := &blocker{network: r.network, endpoints: r.endpoints, isAttached: r.network.findAttachedVertices(junctionLinks), index: buildIndex(r.network)}
	for _, next := range r.barriers {
		b.blockBarrier(next.position)
	}
	r.markers = slices.DeleteFunc(r.markers, func(m marker) bool {
		return m.barrierMask != 0 && m.kind == shapePoint && b.isOnRoad(b.positions[m.vertices.first])
	})
	for _, next := range r.floods {
		var err error
		switch next.kind {
		case shapePoint:
			err = b.blockPoint(b.positions[next.vertices.first], float64(next.radius))
		case shapeLine:
			err = b.blockLine(next.vertices)
		case shapePolygon:
			b.blockPolygon(next.vertices)
		}
		if err == nil && b.hasSwappedAxes(next.vertices) {
			err = errSwappedAxes
		}
		if err != nil {
			return fmt.Errorf("%s, at %s: %w", next.source.formatPath(), b.positions[next.vertices.first].appendJSON(nil), err)
		}
	}
	return nil
}

// hasSwappedAxes reports whether a flood is far from the roads, and would overlap them as [latitude, longitude].
func (b *blocker) hasSwappedAxes(vertices vertexRange) bool {
	roads, box := b.index.levels[len(b.index.levels)-1][0].bounds, computeBounds(b.getPositions(vertices))
	swapped := boundingBox{position{box.low.latitude, box.low.longitude}, position{box.high.latitude, box.high.longitude}}
	return !roads.expand(position{unitsPerDegree / 10, unitsPerDegree / 10}).overlaps(box) && roads.overlaps(swapped)
}

// visitWithin calls visit for each road segment that is within radius metres of centre.
func (b *blocker) visitWithin(centre position, radius float64, visit func(vertex int32, distance float64)) {
	plane := newLocalPlane(centre)
	margin := plane.convertMargin(radius)
	bounds := boundingBox{centre, centre}.expand(margin)
	b.index.visitNear(centre, centre, margin, func(vertex int32) {
		if !bounds.overlaps(b.getSegmentBounds(vertex)) {
			return
		}
		if _, distance := plane.findNearest(b.positions[vertex], b.positions[vertex+1]); distance <= radius {
			visit(vertex, distance)
		}
	})
}

func (b *blocker) isOnRoad(p position) (isOnRoad bool) {
	b.visitWithin(p, barrierTolerance, func(segment int32, _ float64) { isOnRoad = isOnRoad || b.flags[segment]&segmentConnector == 0 })
	return isOnRoad
}

func (b *blocker) blockBarrier(p position) {
	isOnVertex := false
	b.visitWithin(p, barrierTolerance, func(segment int32, _ float64) {
		for _, vertex := range [...]int32{segment, segment + 1} {
			if b.positions[vertex] == p && b.flags[segment]&segmentConnector == 0 {
				b.flags[vertex] |= vertexBarrier
				isOnVertex = true
			}
		}
	})
	if !isOnVertex {
		b.visitWithin(p, barrierTolerance, func(segment int32, _ float64) { b.flags[segment] &^= segmentOpen })
	}
}

func (b *blocker) blockPoint(centre position, radius float64) error {
	if radius > positionTolerance {
		b.blockCircle(centre, radius)
		return nil
	}
	hasRoad := false
	b.visitWithin(centre, positionTolerance, func(vertex int32, _ float64) {
		b.flags[vertex] |= segmentFlooded
		hasRoad = true
	})
	if radius == 0 && !hasRoad {
		return fmt.Errorf(`a flooded Point is more than %d m from every dry road; move it onto the road, or give it a "radius" in metres`, positionTolerance)
	}
	return nil
}

// blockCircle blocks a circumscribed polygon, because blockPolygon skips the roads that are already flooded.
func (b *blocker) blockCircle(centre position, radius float64) {
	axes := newLocalPlane(centre).convertMargin(radius / math.Cos(math.Pi/circleEdgeCount))
	ring := vertexRange{b.countVertices(), b.countVertices() + circleEdgeCount + 1}
	for index := range circleEdgeCount + 1 {
		sin, cos := math.Sincos(2 * math.Pi * float64(index%circleEdgeCount) / circleEdgeCount)
		b.insertVertex(b.countVertices(), position{centre.longitude + int32(cos*float64(axes.longitude)), centre.latitude + int32(sin*float64(axes.latitude))}, 0, 0)
	}
	b.markLine(ring, segmentFloodEdge, 0)
	b.blockPolygon(ring)
	b.truncateVertices(ring.first)
}
