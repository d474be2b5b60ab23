package main

import "slices"

// indexFanout is the number of children of a node of a segmentIndex.
const indexFanout = 8

// segmentIndex is a static R-tree of road segments, packed in Z-order.
type segmentIndex struct {
	// segments has the first vertex of each segment in the low 32 bits, below its sort key.
	segments []uint64
	// levels[0] bounds groups of segments. The last level is the root.
	levels [][]indexNode
}

type indexNode struct {
	bounds boundingBox
	// isFlooded is set once all segments of the subtree are known to be flooded.
	isFlooded bool
}

// spreadBits moves bit n of a 16-bit value to bit 2n.
func spreadBits(value uint64) uint64 {
	value = (value | value<<8) & 0x00ff00ff
	value = (value | value<<4) & 0x0f0f0f0f
	value = (value | value<<2) & 0x33333333
	return (value | value<<1) & 0x55555555
}

// buildIndex indexes the road segments of n, of which there must be at least one.
func buildIndex(n *network) *segmentIndex {
	index := &segmentIndex{segments: make([]uint64, 0, n.countSegments(segmentRoad))}
	var extent boundingBox
	for vertex, flags := range n.flags {
		if flags&segmentRoad != 0 {
			if len(index.segments) == 0 {
				extent = n.getSegmentBounds(int32(vertex))
			}
			extent = extent.merge(n.getSegmentBounds(int32(vertex)))
			index.segments = append(index.segments, uint64(vertex))
		}
	}
	cellSize := max(extent.high.subtract(extent.low))>>16 + 1
	for slot, vertex := range index.segments {
		x, y := interpolatePosition(n.positions[vertex], n.positions[vertex+1], 0.5).subtract(extent.low)
		index.segments[slot] |= (spreadBits(uint64(x/cellSize))<<1 | spreadBits(uint64(y/cellSize))) << 32
	}
	slices.Sort(index.segments)
	level := packLevel(len(index.segments), func(slot int) boundingBox { return n.getSegmentBounds(int32(index.segments[slot])) })
	for index.levels = append(index.levels, level); len(level) > 1; index.levels = append(index.levels, level) {
		children := level
		level = packLevel(len(children), func(slot int) boundingBox { return children[slot].bounds })
	}
	return index
}

func packLevel(childCount int, getBounds func(slot int) boundingBox) []indexNode {
	level := make([]indexNode, (childCount+indexFanout-1)/indexFanout)
	for slot := range childCount {
		bounds := getBounds(slot)
		if slot%indexFanout > 0 {
			bounds = bounds.merge(level[slot/indexFanout].bounds)
		}
		level[slot/indexFanout].bounds = bounds
	}
	return level
}

// getChildRange returns the children of a node, as slots of the next lower level or of segments.
func (s *segmentIndex) getChildRange(level, slot int) (first, end int) {
	childCount := len(s.segments)
	if level > 0 {
		childCount = len(s.levels[level-1])
	}
	return slot * indexFanout, min(childCount, (slot+1)*indexFanout)
}

// visitNear calls visit for a superset of the segments within margin of the segment from a to b.
func (s *segmentIndex) visitNear(a, b, margin position, visit func(vertex int32)) {
	bounds := computeSegmentBounds(a, b).expand(margin)
	var visitNode func(level, slot int)
	visitNode = func(level, slot int) {
		for child, end := s.getChildRange(level, slot); child < end; child++ {
			if level == 0 {
				visit(int32(s.segments[child]))
			} else if box := s.levels[level-1][child].bounds; box.overlaps(bounds) && box.expand(margin).touchesLine(a, b) {
				visitNode(level-1, child)
			}
		}
	}
	visitNode(len(s.levels)-1, 0)
}
