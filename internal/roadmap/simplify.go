package roadmap

import (
	"fmt"
	"math"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

const (
	// closureSizeTarget leaves a part of the 512 KiB that all published closure layers share to the others.
	closureSizeTarget = 400 << 10
	// maxClosurePositionCount lets a job decode one closure beside the largest roads.
	maxClosurePositionCount = 120_000
	// maxSkippedCount bounds the positions that one edge of a simplified ring replaces, and so the time.
	maxSkippedCount = 64
)

// growthLimits are the distances in metres by which areas may grow, in the order in which they are tried.
var growthLimits = [...]float64{2, 5, 10, 20, 40}

// measureClosures returns the encoded size of closures, and the positions of the largest.
func measureClosures(closures graph.Shapes) (size, maxPositionCount int) {
	closures.VisitShapes(nil, func(s *graph.Shape) { maxPositionCount = max(maxPositionCount, len(s.Positions)) })
	for _, chunk := range closures {
		size += len(chunk)
	}
	return size, maxPositionCount
}

// fitClosures simplifies the areas of closures that are too large, as those traced from a satellite image are.
// An area only grows, so no road that it has blocked opens. growth is the limit that was applied, or 0.
func fitClosures(closures graph.Shapes) (fitted graph.Shapes, growth float64, err error) {
	fitted = closures
	size, positionCount := measureClosures(closures)
	for _, limit := range growthLimits {
		if size <= closureSizeTarget && positionCount <= maxClosurePositionCount {
			break
		}
		var simplified graph.Shapes
		closures.VisitShapes(nil, func(s *graph.Shape) { simplified.AddShape(growPolygon(s, limit)) })
		// A larger limit that gains little would close roads for nothing.
		if nextSize, nextCount := measureClosures(simplified); nextSize < size*9/10 {
			fitted, growth, size, positionCount = simplified, limit, nextSize, nextCount
		}
	}
	if positionCount > maxClosurePositionCount {
		return nil, 0, fmt.Errorf("a closure has %d positions, and the limit is %d; split it", positionCount,
			maxClosurePositionCount)
	}
	return fitted, growth, nil
}

// growPolygon returns a shape with fewer positions that covers s, and reaches at most limit metres beyond it.
func growPolygon(s *graph.Shape, limit float64) graph.Shape {
	if s.Kind != graph.ShapePolygon {
		return *s
	}
	grown := graph.Shape{Kind: s.Kind, Text: s.Text}
	for index, ring := range s.GetParts() {
		isHole, box := index > 0, geo.ComputeBounds(ring)
		if width, height := geo.NewPlane(box.Low).ProjectPosition(box.High); isHole && min(width, height) <= 2*limit {
			continue
		}
		closedSide := 1 // the left
		if geo.MeasureSignedArea(ring) > 0 == isHole {
			closedSide = -1
		}
		if simplified := simplifyRing(ring, closedSide, limit); geo.IsRing(simplified) {
			ring = simplified
		}
		grown.Positions = append(grown.Positions, ring...)
		grown.PartEnds = append(grown.PartEnds, len(grown.Positions))
	}
	return grown
}

// simplifyRing skips the positions that are on closedSide of a longer edge or on it, and within limit metres of it.
// closedSide is a result of geo.GetSide.
func simplifyRing(ring []geo.Position, closedSide int, limit float64) []geo.Position {
	simplified := ring[:1:1]
	for first := 0; first < len(ring)-1; {
		plane, next := geo.NewPlane(ring[first]), first+1
		for last := first + 2; last < min(len(ring), first+maxSkippedCount); last++ {
			endX, endY := plane.ProjectPosition(ring[last])
			isTooFar := func(p geo.Position) bool {
				x, y := plane.ProjectPosition(p)
				fraction := min(1, max(0, (x*endX+y*endY)/max(endX*endX+endY*endY, math.SmallestNonzeroFloat64)))
				return math.Hypot(x-fraction*endX, y-fraction*endY) > limit
			}
			// A position beyond an end of the edge could be a tip of the area, although it is on the closed side.
			isUncovered := func(p geo.Position) bool {
				x, y := plane.ProjectPosition(p)
				along := x*endX + y*endY
				return geo.GetSide(p, ring[first], ring[last]) == -closedSide || along <= 0 || along >= endX*endX+endY*endY
			}
			if slices.ContainsFunc(ring[first+1:last], isTooFar) && last > first+8 {
				break
			}
			if !slices.ContainsFunc(ring[first+1:last], func(p geo.Position) bool { return isUncovered(p) || isTooFar(p) }) {
				next = last
			}
		}
		simplified, first = append(simplified, ring[next]), next
	}
	return simplified
}
