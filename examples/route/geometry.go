package main

import (
	"cmp"
	"math"
	"slices"
)

const (
	// unitsPerDegree gives positions a resolution of about 1 cm.
	unitsPerDegree = 1e7
	radiansPerUnit = math.Pi / 180 / unitsPerDegree
	earthRadius    = 6371008.8 // mean, in metres
	// chunkEdgeCount is the number of polygon edges under one bounding box.
	chunkEdgeCount = 32
)

type position struct {
	longitude, latitude int32
}

// subtract returns the offset from origin to p. It cannot overflow.
func (p position) subtract(origin position) (x, y float64) {
	return float64(p.longitude) - float64(origin.longitude), float64(p.latitude) - float64(origin.latitude)
}

// measureDistance returns the great-circle distance in metres, by the haversine formula.
func measureDistance(a, b position) float64 {
	x, y := b.subtract(a)
	sinX, sinY := math.Sin(x*radiansPerUnit/2), math.Sin(y*radiansPerUnit/2)
	cosines := math.Cos(float64(a.latitude)*radiansPerUnit) * math.Cos(float64(b.latitude)*radiansPerUnit)
	return 2 * earthRadius * math.Asin(math.Sqrt(min(1, sinY*sinY+cosines*sinX*sinX)))
}

// projectOntoSegment returns the position between a and b that is nearest to p
// on a local plane, where a unit of longitude has the length longitudeScale.
func projectOntoSegment(p, a, b position, longitudeScale float64) position {
	segmentX, segmentY := b.subtract(a)
	pointX, pointY := p.subtract(a)
	weight := longitudeScale * longitudeScale
	squaredLength := weight*segmentX*segmentX + segmentY*segmentY
	if squaredLength == 0 {
		return a
	}
	fraction := min(1, max(0, (weight*pointX*segmentX+pointY*segmentY)/squaredLength))
	return position{int32(math.Round(float64(a.longitude) + fraction*segmentX)), int32(math.Round(float64(a.latitude) + fraction*segmentY))}
}

// getSide returns 1 if p is left of the line from a to b, -1 if right, and 0 if on it.
func getSide(p, a, b position) int {
	segmentX, segmentY := b.subtract(a)
	pointX, pointY := p.subtract(a)
	return cmp.Compare(segmentX*pointY, segmentY*pointX)
}

type boundingBox struct {
	low, high position
}

func computeBounds(points ...position) boundingBox {
	box := boundingBox{points[0], points[0]}
	for _, p := range points[1:] {
		box.low = position{min(box.low.longitude, p.longitude), min(box.low.latitude, p.latitude)}
		box.high = position{max(box.high.longitude, p.longitude), max(box.high.latitude, p.latitude)}
	}
	return box
}

func (b boundingBox) overlapsInLatitude(other boundingBox) bool {
	return b.low.latitude <= other.high.latitude && other.low.latitude <= b.high.latitude
}

func (b boundingBox) overlaps(other boundingBox) bool {
	return b.overlapsInLatitude(other) && b.low.longitude <= other.high.longitude && other.low.longitude <= b.high.longitude
}

// floodArea is a polygon, possibly with holes.
type floodArea struct {
	bounds boundingBox
	chunks []edgeChunk
}

type edgeChunk struct {
	bounds boundingBox
	points []position
}

func newFloodArea(rings [][]position) *floodArea {
	area := &floodArea{bounds: computeBounds(slices.Concat(rings...)...)}
	for _, ring := range rings {
		for start := 0; start < len(ring)-1; start += chunkEdgeCount {
			points := ring[start:min(len(ring), start+chunkEdgeCount+1)]
			area.chunks = append(area.chunks, edgeChunk{computeBounds(points...), points})
		}
	}
	return area
}

// touchesSegment reports whether the segment from a to b meets the boundary or lies inside.
func (f *floodArea) touchesSegment(a, b position) bool {
	bounds := computeBounds(a, b)
	if !f.bounds.overlaps(bounds) {
		return false
	}
	isInside := false
	for _, chunk := range f.chunks {
		if !chunk.bounds.overlapsInLatitude(bounds) {
			continue
		}
		for index, to := range chunk.points[1:] {
			from := chunk.points[index]
			if computeBounds(from, to).overlaps(bounds) && getSide(a, from, to)*getSide(b, from, to) <= 0 && getSide(from, a, b)*getSide(to, a, b) <= 0 {
				return true
			}
			// Count the edges that cross the ray from a to the east.
			if isRising := to.latitude > a.latitude; isRising != (from.latitude > a.latitude) && isRising == (getSide(a, from, to) > 0) {
				isInside = !isInside
			}
		}
	}
	return isInside
}
