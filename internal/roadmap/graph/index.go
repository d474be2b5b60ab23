package graph

import "cepheid.example/ceres/internal/roadmap/geo"

const (
	// indexFanout is the number of children of a node of a spatialIndex.
	indexFanout = 8
	// cachedLeafCount is the number of decoded leaves that a Finder keeps.
	cachedLeafCount = 128
)

// spatialIndex is a static R-tree of the first edgeCount edges, which are in Z-order.
type spatialIndex struct {
	edgeCount int
	// levels[0] bounds groups of edges. The last level is the root.
	levels [][]geo.Box
}

// newSpatialIndex requires at least one leaf.
func newSpatialIndex(edgeCount int, leaves []geo.Box) spatialIndex {
	index := spatialIndex{edgeCount, [][]geo.Box{leaves}}
	for children := leaves; len(children) > 1; {
		level := make([]geo.Box, 0, countLeaves(len(children)))
		for slot, box := range children {
			level = mergeIntoLevel(level, slot, box)
		}
		index.levels, children = append(index.levels, level), level
	}
	return index
}

func countLeaves(edgeCount int) int { return (edgeCount + indexFanout - 1) / indexFanout }

// mergeIntoLevel adds the box of the next child, which has the index slot, to its parent.
func mergeIntoLevel(level []geo.Box, slot int, box geo.Box) []geo.Box {
	if slot%indexFanout == 0 {
		return append(level, box)
	}
	level[slot/indexFanout] = level[slot/indexFanout].Merge(box)
	return level
}

// getChildRange returns the children of a node, as slots of the next lower level or as edges.
func (s *spatialIndex) getChildRange(level, slot int) (first, end int) {
	childCount := s.edgeCount
	if level > 0 {
		childCount = len(s.levels[level-1])
	}
	return slot * indexFanout, min(childCount, (slot+1)*indexFanout)
}

// computeZOrder returns the position of p on a Z curve of 65,536 by 65,536 cells across extent.
func computeZOrder(p geo.Position, extent geo.Box) uint32 {
	spreadBits := func(value int64) uint32 {
		bits := uint32(value)
		bits = (bits | bits<<8) & 0x00ff00ff
		bits = (bits | bits<<4) & 0x0f0f0f0f
		bits = (bits | bits<<2) & 0x33333333
		return (bits | bits<<1) & 0x55555555
	}
	cellSize := max(extent.High.Subtract(extent.Low))>>16 + 1
	x, y := p.Subtract(extent.Low)
	return spreadBits(x/cellSize)<<1 | spreadBits(y/cellSize)
}

// Segment is a straight part of an edge.
type Segment struct {
	Edge     int32
	Index    int
	From, To geo.Position
}

// edgeLine is a decoded edge.
type edgeLine struct {
	edge      int32
	bounds    geo.Box
	positions []geo.Position
}

func (l *edgeLine) getSegment(index int) Segment {
	return Segment{l.edge, index, l.positions[index], l.positions[index+1]}
}

// Finder searches a Graph by position. Its visitors must not call it again.
type Finder struct {
	graph *Graph
	// leaves is a direct-mapped cache, because consecutive searches along a line meet the same leaves.
	leaves [cachedLeafCount][]edgeLine
	// addedLines are the edges that the index lacks.
	addedLines []edgeLine
}

// NewFinder returns a Finder that is valid until g changes.
func NewFinder(g *Graph) *Finder {
	f := &Finder{graph: g}
	f.addedLines = f.decodeEdges(nil, g.index.edgeCount, len(g.Edges))
	return f
}

// decodeEdges reuses the memory of lines.
func (f *Finder) decodeEdges(lines []edgeLine, first, end int) []edgeLine {
	if cap(lines) < end-first {
		lines = make([]edgeLine, end-first)
	}
	lines = lines[:end-first]
	for index := range lines {
		line := &lines[index]
		if line.positions == nil {
			line.positions = make([]geo.Position, 0, MaxSegmentCount+1)
		}
		line.edge = int32(first + index)
		line.positions = f.graph.AppendPositions(line.positions[:0], line.edge)
		line.bounds = geo.ComputeBounds(line.positions)
	}
	return lines
}

func (f *Finder) loadLeaf(slot int) []edgeLine {
	lines := &f.leaves[slot%cachedLeafCount]
	if first, end := f.graph.index.getChildRange(0, slot); len(*lines) == 0 || int((*lines)[0].edge) != first {
		*lines = f.decodeEdges(*lines, first, end)
	}
	return *lines
}

// visitNear calls visit for a superset of the segments within margin of the segment from a to b.
func (f *Finder) visitNear(a, b, margin geo.Position, visit func(Segment)) {
	index, bounds := &f.graph.index, geo.ComputeSegmentBounds(a, b).Expand(margin)
	visitLines := func(lines []edgeLine) {
		for slot := range lines {
			line := &lines[slot]
			if !line.bounds.Overlaps(bounds) {
				continue
			}
			for index, to := range line.positions[1:] {
				if geo.ComputeSegmentBounds(line.positions[index], to).Overlaps(bounds) {
					visit(line.getSegment(index))
				}
			}
		}
	}
	var visitChildren func(level, first, end int)
	visitChildren = func(level, first, end int) {
		for slot := first; slot < end; slot++ {
			switch box := index.levels[level][slot]; {
			case !box.Overlaps(bounds) || a != b && !box.Expand(margin).TouchesLine(a, b):
			case level == 0:
				visitLines(f.loadLeaf(slot))
			default:
				firstChild, endChild := index.getChildRange(level, slot)
				visitChildren(level-1, firstChild, endChild)
			}
		}
	}
	visitChildren(len(index.levels)-1, 0, 1)
	visitLines(f.addedLines)
}

// VisitWithin calls visit for each segment within radius metres of centre, with its nearest fraction and its distance.
// The radius may be up to 1,000 km.
func (f *Finder) VisitWithin(centre geo.Position, radius float64, visit func(segment Segment, fraction, distance float64)) {
	plane := geo.NewPlane(centre)
	f.visitNear(centre, centre, plane.ConvertMargin(radius), func(segment Segment) {
		if fraction, distance := plane.FindNearest(segment.From, segment.To); distance <= radius {
			visit(segment, fraction, distance)
		}
	})
}

// MayHaveRoadIn is false only if no road touches box.
func (f *Finder) MayHaveRoadIn(box geo.Box) bool {
	index := &f.graph.index
	var visitNode func(level, slot int) bool
	visitNode = func(level, slot int) bool {
		if !index.levels[level][slot].Overlaps(box) {
			return false
		}
		for child, end := index.getChildRange(level, slot); level > 0 && child < end; child++ {
			if visitNode(level-1, child) {
				return true
			}
		}
		return level == 0
	}
	return visitNode(len(index.levels)-1, 0)
}
