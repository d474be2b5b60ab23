package graph

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// maxDistinctCopyCount bounds the pairs that are compared. Beyond it, the IDs of coincident segments are disregarded.
const maxDistinctCopyCount = 32

// segmentCopy is one of the segments that leave a position.
type segmentCopy struct {
	// otherEnd is the sort key of the position at which it ends.
	otherEnd int64
	// way has the segment's own Access, in the direction away from the position.
	way        Way
	vertex     int32
	isReversed bool
}

// mergeCopies merges the segments that lead from the position of vertices to one other position with a greater key.
func (b *Builder) mergeCopies(vertices []int32) {
	if len(vertices) == 1 {
		return
	}
	key, copies := b.positions[vertices[0]].GetSortKey(), make([]segmentCopy, 0, 8)
	for _, vertex := range vertices {
		for _, other := range [...]int32{vertex - 1, vertex + 1} {
			if start := min(vertex, other); start >= 0 && b.states[start]&hasSegment != 0 &&
				b.positions[other].GetSortKey() > key {
				copies = append(copies, segmentCopy{otherEnd: b.positions[other].GetSortKey(), vertex: start,
					isReversed: other < vertex})
			}
		}
	}
	geo.SortFunc(copies, func(a, b segmentCopy) int {
		return cmp.Or(cmp.Compare(a.otherEnd, b.otherEnd), cmp.Compare(a.vertex, b.vertex))
	})
	for len(copies) > 1 {
		count := 1
		for count < len(copies) && copies[count].otherEnd == copies[0].otherEnd {
			count++
		}
		if count > 1 {
			b.mergeSegments(copies[:count])
		}
		copies = copies[count:]
	}
}

// mergeSegments keeps one of the coincident segments for each road, with the access that all of its copies leave.
func (b *Builder) mergeSegments(copies []segmentCopy) {
	mainCount := 0
	for index := range copies {
		c := &copies[index]
		if c.way = *b.findWay(c.vertex); c.isReversed {
			c.way.Access = c.way.Access.Reverse()
		}
		if c.way.Document == b.MainDocument {
			mainCount++
		}
	}
	for index := range copies {
		c := &copies[index]
		if c.way.first, c.way.text, b.states[c.vertex] = 0, 0, 0; mainCount > 1 ||
			mainCount == 1 && c.way.Document != b.MainDocument {
			b.states[c.vertex] = isCoincident
		}
		if len(copies) > maxDistinctCopyCount {
			c.way.ID, c.way.Document = 0, min(c.way.Document, maxDistinctCopyCount)
		}
	}
	// The first copy of a road is kept, so streets precede paths, and those precede lines without a class.
	getRank := func(c segmentCopy) int {
		return int(c.way.Flags&HasClass)<<2 + int(c.way.Flags&IsStreet)<<1 + int(min(c.way.ID, 1))
	}
	geo.SortFunc(copies, func(a, b segmentCopy) int { return cmp.Or(getRank(b)-getRank(a), cmp.Compare(a.vertex, b.vertex)) })
	var ways, keptWays []Way
	for _, c := range copies {
		if !slices.Contains(ways, c.way) {
			ways = append(ways, c.way)
		}
	}
	for _, c := range copies {
		if slices.ContainsFunc(keptWays, c.way.isCopyOf) {
			continue
		}
		keptWays = append(keptWays, c.way)
		var access Access
		for profileIndex := range ProfileCount {
			access |= combineAccess(c.way, ways, profileIndex)
		}
		if c.isReversed {
			access = access.Reverse()
		}
		b.states[c.vertex] |= access | hasSegment
	}
}

// isCopyOf reports whether two ways with the same positions are one road.
func (w Way) isCopyOf(other Way) bool { return w.ID == other.ID || w.ID == 0 || other.ID == 0 }

// combineAccess returns the directions that coincident ways leave open to one profile on the road of target.
func combineAccess(target Way, ways []Way, profileIndex int) Access {
	both := GetProfileAccess(profileIndex)
	isSuitable := func(way Way) bool { return way.Suits>>profileIndex&1 != 0 }
	var oneways Access
	isOffered := false
	for _, way := range ways {
		directions := way.Access & both
		switch {
		case !way.isCopyOf(target):
			if directions == 0 && way.Flags&IsStreet != 0 {
				return 0
			}
		case directions != 0:
			// A line without a class suits every profile, so it must not open a footway to trucks.
			isOffered = isOffered || way.Flags&HasClass == target.Flags&HasClass
			if directions != both {
				oneways |= directions // a directed graph has a one-way line for each direction
			}
		case isSuitable(way):
			return 0
		case way.Flags&IsArea == 0:
			// A map may draw a footway on the positions of a street. Another file that has only the footway corrects the map.
			if !slices.ContainsFunc(ways, func(other Way) bool { return other.Document == way.Document && isSuitable(other) }) {
				return 0
			}
		}
	}
	if !isOffered {
		return 0
	}
	return cmp.Or(oneways, both)
}
