package main

import "slices"

// mergeExactCopies restricts each segment by the others that have its positions.
func (r *request) mergeExactCopies() {
	const vertexBitCount, filterBitCount = 18, 20 // 1<<vertexBitCount exceeds maxPositionCount
	n := r.network
	getHash := func(vertex int32) uint64 {
		a, b := n.positions[vertex].getSortKey(), n.positions[vertex+1].getSortKey()
		hash := uint64(min(a, b)) * 0x9e3779b97f4a7c15
		return (hash ^ hash>>32 + uint64(max(a, b))) * 0x9e3779b97f4a7c15
	}
	// isSeen and isRepeated spare most segments the sort.
	isSeen, isRepeated := make([]uint8, 1<<filterBitCount/8), make([]uint8, 1<<filterBitCount/8)
	visitSegments := func(visit func(key, slot uint64, bit uint8)) {
		for vertex, flags := range n.flags {
			if flags&segmentRoad != 0 {
				key := getHash(int32(vertex))>>vertexBitCount<<vertexBitCount | uint64(vertex)
				visit(key, key>>(64-filterBitCount+3), 1<<(key>>(64-filterBitCount)&7))
			}
		}
	}
	maxKeyCount := 0
	visitSegments(func(_, slot uint64, bit uint8) {
		if isSeen[slot]&bit != 0 {
			isRepeated[slot] |= bit
			maxKeyCount += 2
		}
		isSeen[slot] |= bit
	})
	keys := make([]uint64, 0, min(maxKeyCount, len(n.flags)))
	visitSegments(func(key, slot uint64, bit uint8) {
		if isRepeated[slot]&bit != 0 {
			keys = append(keys, key)
		}
	})
	slices.Sort(keys)
	var group []int32
	for index, key := range keys {
		group = append(group, int32(key&(1<<vertexBitCount-1)))
		if index+1 < len(keys) && keys[index+1]>>vertexBitCount == key>>vertexBitCount {
			continue
		}
		if len(group) > 1 {
			r.mergeSegments(group)
		}
		group = group[:0]
	}
}

// mergeSegments restricts segments of equal hash by each other, and removes those without a class that copy one with a class.
func (r *request) mergeSegments(group []int32) {
	type original struct {
		road     road
		from, to int64
		isStreet bool
	}
	n := r.network
	var originals []original
	hasClasslessSegment, maxRank := false, 0
	for _, vertex := range group {
		next := r.findRoad(vertex)
		hasClasslessSegment, maxRank = hasClasslessSegment || !next.hasClass, max(maxRank, r.getMapRank(next))
	}
	for _, vertex := range group {
		next := original{*r.findRoad(vertex), n.positions[vertex].getSortKey(), n.positions[vertex+1].getSortKey(), n.flags[vertex]&segmentStreet != 0}
		if !r.isClosedByTags(&next.road) || r.getMapRank(&next.road) < maxRank {
			n.flags[vertex] |= segmentCopied
		}
		// Copies that differ only in these fields have one effect, so the loop below is not quadratic in their number.
		next.road.vertices, next.road.source = vertexRange{}, featureLocation{document: next.road.getCollection()}
		if (next.road.isRestricted() || next.road.hasClass && hasClasslessSegment) && !slices.Contains(originals, next) {
			originals = append(originals, next)
		}
	}
	for _, vertex := range group {
		if n.flags[vertex]&segmentOpen == 0 {
			continue
		}
		target, from, to := r.findRoad(vertex), n.positions[vertex].getSortKey(), n.positions[vertex+1].getSortKey()
		var oneways vertexFlags
		for index := range originals {
			next := &originals[index]
			directions := vertexFlags(next.road.directions)
			switch isReversed := next.from == to && next.to == from; {
			case !isReversed && (next.from != from || next.to != to):
			case next.road.hasClass && !target.hasClass && !haveDifferentIDs(&next.road, target):
				n.flags[vertex] = segmentOutline | segmentCopied
			case directions == 0 && (next.isStreet || r.canRestrict(&next.road, target)):
				n.flags[vertex] &^= segmentOpen
			case !r.canRestrict(&next.road, target):
			case isReversed:
				oneways |= reverseDirections(directions)
			default:
				oneways |= directions
			}
		}
		if oneways != 0 {
			n.flags[vertex] &^= segmentOpen &^ oneways
		}
	}
}
