package main

import (
	"fmt"
	"math"
)

// maxSnapDistance is how far, in metres, the start or end may be from a road.
const maxSnapDistance = 1000

// endpoint is the start or the end of the route.
type endpoint struct {
	role      string
	isPresent bool
	position  position
	vertex    int32   // the nearest position on a road, or -1 if the profile has no road
	offset    float64 // metres from position to vertex
	connector int32   // the segment from position to vertex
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
	e.vertex, e.offset = -1, math.Inf(1)
	nearestFraction, nearestScore := 0.0, math.Inf(1)
	for vertex, flags := range n.flags {
		if flags&segmentOpen == 0 {
			continue
		}
		fraction, score := plane.findNearest(n.positions[vertex], n.positions[vertex+1])
		if n.layers[vertex] != 0 && score > positionTolerance {
			score += maxSnapDistance // a bridge or tunnel cannot be entered from the side
		}
		if score < nearestScore {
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
	}
	e.vertex = vertex
}

// splitSegment inserts a vertex at p after vertex, and renumbers the references to later vertices.
func (r *request) splitSegment(vertex int32, p position) {
	r.network.insertVertex(vertex+1, p, r.network.flags[vertex], r.network.layers[vertex])
	for index := range r.floods {
		if vertices := &r.floods[index].vertices; vertices.first > vertex {
			*vertices = vertexRange{vertices.first + 1, vertices.end + 1}
		}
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
	return nil
}
