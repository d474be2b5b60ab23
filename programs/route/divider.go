package main

import "cmp"

// divider is a line or ring, such as a river, that the way from an endpoint to its road may not cross.
type divider struct {
	vertices vertexRange
	source   featureLocation
	kind     dividerKind
}

type dividerKind uint8

const (
	dividerNone dividerKind = iota
	// dividerMinor, such as a fence or a ditch, does not separate a point from a road within positionTolerance.
	dividerMinor
	dividerMajor
)

var (
	majorDividers = makeSet("water wetland coastline bay strait mud glacier cliff gorge gully reservoir basin river riverbank stream canal")
	minorDividers = makeSet("ditch drain rail narrow_gauge")
)

// classifyDivider returns the kind of a line or ring that is not a road.
func classifyDivider(tags tagList, isClosed bool) (kind dividerKind) {
	for _, candidate := range tags {
		switch candidate.key {
		case "waterway", "water", "natural", "landuse", "railway", "fclass":
			if minorDividers[candidate.value] {
				kind = cmp.Or(kind, dividerMinor)
			} else if majorDividers[candidate.value] || (candidate.key == "waterway" || candidate.key == "water") && !falseValues[candidate.value] {
				kind = dividerMajor
			}
		case "barrier": // a closed fence surrounds a site, and a route to the fence reaches the site
			if solidBarriers[candidate.value] && !isClosed {
				kind = cmp.Or(kind, dividerMinor)
			}
		}
	}
	if kind != dividerNone && getLayer(tags) != 0 {
		return dividerNone
	}
	return kind
}

// findDivider returns a divider between e and its road.
func (r *request) findDivider(e endpoint) (divider, bool) {
	n := r.network
	for _, next := range r.dividers {
		if e.offset <= roadHalfWidth || next.kind == dividerMinor && e.offset <= positionTolerance {
			continue
		}
		for vertex := next.vertices.first; vertex < next.vertices.end; vertex++ {
			if n.flags[vertex]&(segmentOutline|segmentRoad) != 0 && doSegmentsTouch(e.position, n.positions[e.vertex], n.positions[vertex], n.positions[vertex+1]) {
				return next, true
			}
		}
	}
	return divider{}, false
}
