package main

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
)

// The default and the maximum of "max_offset_m", which is how far the start or end may be from a road.
const (
	defaultSnapDistance = 250
	maxSnapDistance     = 1000
)

// maxPathLength is how much nearer, in metres, the start or end may be to a path than to a road of the profile.
const maxPathLength = 100

// roadHalfWidth is how far, in metres, from the centre line of a road a point is still on it.
const roadHalfWidth = 5

// endpoint is the start or the end of the route.
type endpoint struct {
	role      string
	isPresent bool
	position  position
	vertex    int32   // the nearest position on a road, or -1 if the profile has no road
	offset    float64 // metres from position to vertex
	connector int32   // the segment from position to vertex
	// isInserted is set if vertex splits a segment of the map.
	isInserted bool
	// maxOffset is the offset beyond which a road that is closed to the profile is the access to position.
	maxOffset float64
	// offsetLimit is the property "max_offset_m".
	offsetLimit float64
}

func (e *endpoint) setOffsetLimit(tags tagList) (err error) {
	text := cmp.Or(tags.getValue("max_offset_m"), strconv.Itoa(defaultSnapDistance))
	e.offsetLimit, err = strconv.ParseFloat(text, 64)
	if isInRange := e.offsetLimit >= 0 && e.offsetLimit <= maxSnapDistance; err != nil || !isInRange {
		return fmt.Errorf(`the property "max_offset_m" is %.40q; expected 0 to %d metres`, text, maxSnapDistance)
	}
	return nil
}

// snapEndpoints gives each endpoint a vertex and a connector. Floods are ignored, because
// a farther road could lie across the water.
func (r *request) snapEndpoints() {
	n := r.network
	for index := range r.endpoints {
		r.snapEndpoint(&r.endpoints[index])
	}
	for index := range r.endpoints {
		e := &r.endpoints[index]
		target := e.position
		if e.offset <= maxSnapDistance {
			target = n.positions[e.vertex]
		}
		e.connector = n.countVertices()
		n.insertVertex(e.connector, e.position, segmentRoad|segmentConnector, 0)
		n.insertVertex(e.connector+1, target, 0, 0)
	}
}

func (r *request) snapEndpoint(e *endpoint) {
	n, plane := r.network, newLocalPlane(e.position)
	e.vertex, e.offset, e.maxOffset = -1, math.Inf(1), math.Inf(1)
	nearestFraction, nearestScore := 0.0, math.Inf(1)
	for vertex, flags := range n.flags {
		if flags&segmentRoad == 0 {
			continue
		}
		fraction, score := plane.findNearest(n.positions[vertex], n.positions[vertex+1])
		isClosedBridge := n.layers[vertex] > 0 && flags&segmentOpen == 0
		if n.layers[vertex] != 0 && !isClosedBridge && score > positionTolerance {
			score += maxSnapDistance // a bridge or tunnel cannot be entered from the side
		}
		switch {
		case flags&(segmentOpen|segmentStreet) == segmentStreet:
			e.maxOffset = min(e.maxOffset, score+positionTolerance)
		case flags&segmentOpen == 0: // most buildings are nearer to a path than to their street
			e.maxOffset = min(e.maxOffset, score+maxPathLength)
		case score < nearestScore:
			e.vertex, nearestFraction, nearestScore = int32(vertex), fraction, score
		}
	}
	if e.vertex < 0 {
		return
	}
	nearest := interpolatePosition(n.positions[e.vertex], n.positions[e.vertex+1], nearestFraction)
	e.offset = measureDistance(e.position, nearest)
	if nearest == n.positions[e.vertex] {
		return
	}
	vertex := e.vertex + 1
	if nearest != n.positions[vertex] {
		r.splitSegment(e.vertex, nearest)
		e.isInserted = true
	}
	e.vertex = vertex
}

// splitSegment inserts a vertex at p after vertex, and renumbers the references to later vertices.
func (r *request) splitSegment(vertex int32, p position) {
	r.network.insertVertex(vertex+1, p, r.network.flags[vertex], r.network.layers[vertex])
	shiftRange := func(vertices *vertexRange) {
		if vertices.first > vertex {
			vertices.first++
		}
		if vertices.end > vertex {
			vertices.end++
		}
	}
	for index := range r.floods {
		shiftRange(&r.floods[index].vertices)
	}
	for index := range r.roads {
		shiftRange(&r.roads[index].vertices)
	}
	for index := range r.markers {
		shiftRange(&r.markers[index].vertices)
	}
	for index := range r.annotations {
		shiftRange(&r.annotations[index].vertices)
	}
	for index := range r.dividers {
		shiftRange(&r.dividers[index].vertices)
	}
	for index := range r.endpoints {
		if r.endpoints[index].vertex > vertex {
			r.endpoints[index].vertex++
		}
	}
}

// checkEndpoint returns an error if e cannot be reached from its road.
func (r *request) checkEndpoint(e endpoint) error {
	profileName := profiles[r.profileIndex].name
	switch {
	case r.network.flags[e.connector]&segmentFlooded != 0:
		return fmt.Errorf("%w: the %s is flooded, or a flood lies between it and the nearest road", errNoRoute, e.role)
	case e.vertex < 0 && r.network.countSegments(segmentRoad) > len(r.endpoints):
		return fmt.Errorf("%w: no road is open to the profile %q", errNoRoute, profileName)
	case e.vertex < 0:
		return fmt.Errorf("the input has no LineString that is a road, so the %s is on no road", e.role)
	case e.offset > maxSnapDistance:
		return fmt.Errorf("the %s is %.0f m from the nearest road for the profile %q; the limit is %d m, and positions are [longitude, latitude]", e.role, e.offset, profileName, maxSnapDistance)
	}
	var cause string
	if crossed, isCrossed := r.findDivider(e); isCrossed {
		cause = "is beyond the water or barrier of " + crossed.source.formatPath()
	} else if e.offset > e.maxOffset {
		cause = "is on or near a road that is closed to the profile"
	} else if e.offset > e.offsetLimit {
		cause = fmt.Sprintf(`is over %.0f m from a road (give it "max_offset_m": %.0f if the rest needs no road)`, e.offsetLimit, math.Ceil(e.offset))
	} else {
		return nil
	}
	return fmt.Errorf("%w: the %s %s; the nearest position on a road for the profile %q is %s, %.0f m away",
		errNoRoute, e.role, cause, profileName, r.network.positions[e.vertex].appendJSON(nil), e.offset)
}
