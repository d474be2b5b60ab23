package main

import (
	"cmp"
	"math"
	"slices"
)

// road has the consecutive lines of one feature, and what identifies them as a copy of another feature.
type road struct {
	vertices vertexRange
	source   featureLocation
	id       uint32 // the low bits of the OpenStreetMap ID, or 0
	// classHash identifies the class.
	classHash uint16
	// directions has those of all profiles until selectRoads, like the low bits of vertexFlags.
	directions uint8
	// classMask has the profiles that the class suits.
	classMask                                            uint8
	hasClass, isArea, isUnclassified, isDeclaredPassable bool
}

func (r *request) addRoad(f *feature, s shape, flags vertexFlags) {
	class := f.tags.getRoadClass()
	added := road{vertices: s.vertices, source: f.location, directions: uint8(flags & (segmentRoad - 1)), hasClass: class != "" || flags&segmentStreet == 0}
	added.isArea, added.isUnclassified = s.kind == shapePolygon, flags&segmentUnclassified != 0
	for index := range len(class) {
		added.classHash = 31*added.classHash + uint16(class[index])
	}
	if f.tags.isUploaded() {
		added.id = uint32(f.tags.getOSMID())
	}
	if flags&(segmentRoad-1) != segmentRoad-1 {
		added.isDeclaredPassable = f.tags.isDeclaredPassable()
		for index := range profiles {
			if p := &profiles[index]; !added.hasClass || areAllIn(class, p.roadClasses) && (!p.isVehicle || flags&segmentStreet != 0) {
				added.classMask |= 1 << index
			}
		}
	}
	if last := len(r.roads) - 1; last >= 0 && r.roads[last].source == added.source && r.roads[last].directions == added.directions {
		r.roads[last].vertices.end = s.vertices.end
		return
	}
	if len(r.roads) == cap(r.roads) { // the smaller steps of append would fragment a job's memory
		r.roads = append(make([]road, 0, max(1, 2*len(r.roads))), r.roads...)
	}
	r.roads = append(r.roads, added)
	count := r.roadCounts[added.getCollection()] + 1
	r.roadCounts[added.getCollection()], r.maxRoadCount = count, max(r.maxRoadCount, count)
}

func (a road) isRestricted() bool { return vertexFlags(a.directions) != segmentOpen }

// getCollection returns the index of the document, or -1 for the features of a sequence.
func (a road) getCollection() int32 {
	if a.source.index < 0 {
		return -1
	}
	return a.source.document
}

// findRoad returns the road of a segment that has segmentRoad and is no connector.
func (r *request) findRoad(vertex int32) *road {
	index, _ := slices.BinarySearchFunc(r.roads, vertex, func(a road, vertex int32) int { return cmp.Compare(a.vertices.end-1, vertex) })
	return &r.roads[index]
}

// areSiblings reports whether two roads come from one map, where overlapping lines may be different roads.
// It is not inlined, for the same reason as getValue.
//
//go:noinline
func areSiblings(a, b *road) bool {
	return a.getCollection() == b.getCollection() && a.hasClass == b.hasClass && (a.id == 0) == (b.id == 0)
}

func haveDifferentIDs(a, b *road) bool { return a.id != 0 && b.id != 0 && a.id != b.id }

// isOverlay reports whether a was added to the map of b.
func (r *request) isOverlay(a, b *road) bool {
	if a.getCollection() == b.getCollection() {
		return a.id == 0 && b.id != 0 || !a.hasClass && b.hasClass
	}
	return a.id != 0 && a.id == b.id || !r.isInExport(a) && r.roadCounts[a.getCollection()] <= r.roadCounts[b.getCollection()]
}

// getMapRank orders lines with the same positions: only one of higher rank can be the map's road that a closed line refers to.
// So a second copy of the closure does not count, nor does a survey line without a class.
func (r *request) getMapRank(a *road) int {
	count := r.roadCounts[a.getCollection()]
	switch {
	case a.hasClass && !r.isClosedByTags(a):
		return math.MaxInt
	case !a.hasClass && count < r.maxRoadCount:
		return 0
	}
	return 2*count + int(min(a.id, 1))
}

// isInExport is not inlined, for the same reason as getValue.
//
//go:noinline
func (r *request) isInExport(a *road) bool {
	return r.roadCounts[a.getCollection()] >= minExportRoadCount
}

// isClosedByTags reports whether a is closed to the profile although its class suits it.
func (r *request) isClosedByTags(a *road) bool {
	return a.directions == 0 && a.classMask>>r.profileIndex&1 != 0
}

// canRestrict reports whether the closed directions of a apply to b where the two coincide.
func (r *request) canRestrict(a, b *road) bool {
	switch {
	case !a.isRestricted() || haveDifferentIDs(a, b) || a.isUnclassified && a.id != b.id:
		return false
	case r.isClosedByTags(a):
		return true
	case a.directions == 0: // a map may draw a footway on the positions of a street, and osmium repeats a roundabout as an area
		return !b.hasClass || !a.isArea && r.isOverlay(a, b)
	}
	// A directed graph has a one-way line for each direction.
	return !areSiblings(a, b) || !b.isRestricted() && !r.isInExport(a)
}

// reverseDirections swaps segmentForward and segmentBackward.
func reverseDirections(directions vertexFlags) vertexFlags {
	return directions&segmentForward<<1 | directions&segmentBackward>>1
}
