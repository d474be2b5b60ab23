package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// addBuffers records the radius of the areas among r.floods[firstIndex:], which have tags. An area may include its radius
// already, because GIS tools keep that property on the area that they make from it. A route outside it is right under both readings.
func (r *request) addBuffers(tags tagList, firstIndex int) error {
	for index := firstIndex; index < len(r.floods); index++ {
		area := &r.floods[index]
		if r.network.flags[area.vertices.first]&segmentFloodEdge == 0 {
			continue
		}
		radius, key, err := parseBuffer(tags)
		if err != nil {
			return err
		}
		if radius > 0 && !isCircle(r.network.getPositions(area.vertices), radius) {
			area.radius = float32(radius)
			if !slices.Contains(r.bufferKeys, key) && len(r.bufferKeys) < maxListedKeyCount {
				r.bufferKeys = append(r.bufferKeys, strings.Clone(key))
			}
		}
	}
	return nil
}

// parseBuffer returns the largest radius or buffer of tags in metres, and its key. A radius that may be in
// kilometres is converted, because a route outside it is right under both readings. One in an unknown unit comes with an error.
func parseBuffer(tags tagList) (largest float64, key string, err error) {
	for _, candidate := range tags {
		if !containsAny(candidate.key, []string{"radius", "buffer"}) || !strings.ContainsAny(candidate.value, "123456789") {
			continue
		}
		radius, err := strconv.ParseFloat(strings.TrimRight(candidate.value, " km"), 64)
		unit, source := findSeparateUnit(candidate, radius, tags)
		if unit == unitOther && err == nil {
			return radius, candidate.key, makeBufferError(candidate.key, fmt.Sprintf("may be in %.40q", source.value))
		}
		if unit == unitKilometre || containsAny(candidate.key+candidate.value, kilometreStems) {
			radius *= 1000
		}
		if err != nil || math.Abs(radius) > maxRadius || hasWord(candidate.key, largeUnitWords) {
			return 0, "", makeBufferError(candidate.key, fmt.Sprintf("is not 0 to %d metres", maxRadius))
		}
		if radius > largest {
			largest, key = radius, candidate.key
		}
	}
	return largest, key, nil
}

// checkBufferWidth refuses a radius that ring is too narrow to include, at any distance from the route, because its unit may not be metres.
func checkBufferWidth(tags tagList, ring []position) error {
	const minWidthInRadii = 1.5 // of an equilateral triangle in its circumcircle
	radius, key, err := parseBuffer(tags)
	box := computeBounds(ring)
	if width, height := newLocalPlane(box.low).projectPosition(box.high); radius*minWidthInRadii > min(width, height) {
		return makeBufferError(key, "exceeds the width of the area")
	}
	return err
}

func makeBufferError(key, problem string) error {
	return fmt.Errorf("the property %.40q %s, and only a Point can have a radius; draw the whole flooded area, and delete that property", key, problem)
}

// isCircle reports whether ring approximates a circle of radius metres, which a tool has made from a Point.
func isCircle(ring []position, radius float64) bool {
	const tolerance = 0.03
	box := computeBounds(ring)
	plane := newLocalPlane(interpolatePosition(box.low, box.high, 0.5))
	for index, to := range ring[1:] {
		_, nearest := plane.findNearest(ring[index], to)
		if nearest < radius*(1-tolerance) || measureDistance(plane.origin, to) > radius*(1+tolerance) {
			return false
		}
	}
	return true
}

// checkBuffers returns an error if an indexed segment is within the radius of a flooded area.
func (r *request) checkBuffers(b *blocker) error {
	for _, area := range r.floods {
		for vertex := area.vertices.first; vertex < area.vertices.end; vertex++ {
			if b.flags[vertex]&segmentFloodEdge != 0 && b.hasSegmentNear(b.positions[vertex], b.positions[vertex+1], float64(area.radius)) {
				return fmt.Errorf("%s: %w", area.source.formatPath(), makeBufferError(strings.Join(r.bufferKeys, " or "), "reaches the route"))
			}
		}
	}
	return nil
}

// hasSegmentNear reports whether an indexed segment is within radius metres of an edge that none crosses.
func (b *blocker) hasSegmentNear(from, to position, radius float64) (isFound bool) {
	isNear := func(p, first, last position) bool {
		_, distance := newLocalPlane(p).findNearest(first, last)
		return distance <= radius
	}
	const marginFactor = 1.1 // a degree of longitude varies along the edge
	b.index.visitNear(from, to, newLocalPlane(from).convertMargin(marginFactor*radius), func(vertex int32) {
		first, last := b.positions[vertex], b.positions[vertex+1]
		isFound = isFound || isNear(from, first, last) || isNear(to, first, last) || isNear(first, from, to) || isNear(last, from, to)
	})
	return isFound
}

// retainBuffers releases the floods that checkBuffers does not need.
func (r *request) retainBuffers() {
	r.floods = slices.DeleteFunc(r.floods, func(next flood) bool { return next.kind == shapePoint || next.radius == 0 })
	if len(r.floods) < cap(r.floods)/4 {
		r.floods = append([]flood(nil), r.floods...)
	}
}
