package main

import "fmt"

// minSharedLength is the length, in metres, that the route must share with a copy. Rounding shifts the ends of a copy by less.
const minSharedLength = 3

// markRoundedCopies sets segmentCopied on each closed segment of an overlay whose ends are within copyTolerance
// of those of a segment of the map. It refers to that segment, and not to a parallel road.
func (r *request) markRoundedCopies() {
	b := &blocker{network: r.network}
	areNear := func(first, second int32) bool {
		return measureDistance(b.positions[first], b.positions[second]) <= copyTolerance
	}
	for index := range r.roads {
		next := &r.roads[index]
		if !r.isClosedByTags(next) || r.isInExport(next) {
			continue
		}
		for vertex := next.vertices.first; vertex < next.vertices.end-1; vertex++ {
			if b.flags[vertex]&(segmentRoad|segmentCopied) != segmentRoad {
				continue
			}
			if b.index == nil {
				b.index = buildIndex(r.network)
			}
			b.visitWithin(b.positions[vertex], copyTolerance, func(other int32, _ float64) {
				if match := r.findRoad(other); match.getCollection() != next.getCollection() && r.getMapRank(match) > r.getMapRank(next) &&
					(areNear(vertex, other) && areNear(vertex+1, other+1) || areNear(vertex, other+1) && areNear(vertex+1, other)) {
					b.flags[vertex] |= segmentCopied
				}
			})
		}
	}
}

// checkInexactCopies returns an error if the indexed route runs along a road that may be a restricted copy of its own.
func (r *request) checkInexactCopies(b *blocker) error {
	isOneMap := true
	for index := range r.roads {
		isOneMap = isOneMap && areSiblings(&r.roads[0], &r.roads[index])
	}
	for index := range r.roads {
		next := &r.roads[index]
		if isOneMap && r.isInExport(next) && !r.isClosedByTags(next) { // canRestrict is false
			continue
		}
		if next.isRestricted() && r.violatesCopy(b, next) {
			return fmt.Errorf(`%s, at %s: the route runs along this line, which is closed or one-way for the profile %q and may be a copy of the route's road; `+
				`give both the same positions and "highway", or add "blocked": true, or false if it is another road over %d m away`,
				next.source.formatPath(), b.positions[next.vertices.first].appendJSON(nil), profiles[r.profileIndex].name, copyTolerance)
		}
	}
	return nil
}

// violatesCopy reports whether the indexed route runs along a in a closed direction, on roads that a can restrict.
func (r *request) violatesCopy(b *blocker, a *road) bool {
	return r.followsCopy(b, a, func(target *road, directions vertexFlags, isCopied bool) float64 {
		switch {
		case a == target, !r.canRestrict(a, target), directions&^vertexFlags(a.directions) == 0:
			return 0
		case a.directions != 0 && (isCopied || target.isRestricted()): // it may be one direction of a directed graph
			return 0
		case a.hasClass && target.hasClass && a.classHash != target.classHash && (a.id == 0 || a.id != target.id): // such as a street and its sidewalk
		case r.isClosedByTags(a) && !isCopied && !a.isDeclaredPassable && r.isOverlay(a, target):
			return positionTolerance
		}
		return copyTolerance
	})
}

// followsCopy reports whether the indexed route runs along a, on other roads. getWidth returns the greatest distance at
// which a segment of the route counts, or 0. Its directions are those of the route relative to a.
func (r *request) followsCopy(b *blocker, a *road, getWidth func(target *road, directions vertexFlags, isCopied bool) float64) bool {
	var length, sharedFraction float64 // of a, and of the required length
	for vertex := a.vertices.first; vertex < a.vertices.end-1; vertex++ {
		from, to := b.positions[vertex], b.positions[vertex+1]
		if b.flags[vertex]&(segmentRoad|segmentOutline) != segmentOutline || from == to {
			continue
		}
		reference := newAxis(from, to)
		margin := reference.plane.convertMargin(positionTolerance)
		bounds := computeSegmentBounds(from, to).expand(margin)
		b.index.visitNear(from, to, margin, func(other int32) {
			if b.flags[other]&segmentConnector != 0 || !bounds.overlaps(b.getSegmentBounds(other)) {
				return
			}
			segment := reference.rotateSegment(b.positions[other], b.positions[other+1])
			target, directions := r.findRoad(other), b.flags[other]&segmentOpen
			if segment.along[0] > segment.along[1] {
				directions = reverseDirections(directions)
			}
			width := getWidth(target, directions, b.flags[vertex]&segmentCopied != 0)
			sharedLength := segment.measureParallelLength(0, reference.length, width)
			if width == 0 || sharedLength == 0 {
				return
			}
			if length == 0 {
				length = measureLength(b.getPositions(a.vertices))
			}
			sharedFraction += sharedLength / r.getRequiredLength(a, target, length)
		})
	}
	return sharedFraction > 1
}

// getRequiredLength returns how many metres the route must share with a, whose length is given, on b for a to be a copy.
// It is greater within one map, whose roads may diverge at an acute angle.
func (r *request) getRequiredLength(a, b *road, length float64) float64 {
	majorLength := length * 3 / 4
	switch {
	case r.isInExport(a) && r.isInExport(b) && a.hasClass && b.hasClass && (a.id == 0 || b.id == 0) && (a.id == b.id || a.getCollection() != b.getCollection()):
		return max(minSharedLength, majorLength)
	case areSiblings(a, b):
		return max(minSharedLength, min(positionTolerance, majorLength))
	}
	return min(minSharedLength, majorLength)
}
