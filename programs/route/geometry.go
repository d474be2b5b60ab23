package main

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
)

const (
	// unitsPerDegree gives positions a resolution of about 1 cm.
	unitsPerDegree = 1e7
	radiansPerUnit = math.Pi / 180 / unitsPerDegree
	earthRadius    = 6371008.8 // mean, in metres
	metresPerUnit  = earthRadius * radiansPerUnit
)

type position struct {
	longitude, latitude int32
}

func parsePosition(longitudeText, latitudeText string) (position, error) {
	longitude, longitudeErr := strconv.ParseFloat(longitudeText, 64)
	latitude, latitudeErr := strconv.ParseFloat(latitudeText, 64)
	isInRange := math.Abs(longitude) <= 180 && math.Abs(latitude) <= 90
	if longitudeErr != nil || latitudeErr != nil || !isInRange {
		return position{}, fmt.Errorf("the position %.60q is not [longitude, latitude] in WGS 84 degrees", "["+longitudeText+","+latitudeText+"]")
	}
	return position{int32(math.Round(longitude * unitsPerDegree)), int32(math.Round(latitude * unitsPerDegree))}, nil
}

// appendJSON appends [longitude,latitude].
func (p position) appendJSON(text []byte) []byte {
	text = strconv.AppendFloat(append(text, '['), float64(p.longitude)/unitsPerDegree, 'f', -1, 64)
	text = strconv.AppendFloat(append(text, ','), float64(p.latitude)/unitsPerDegree, 'f', -1, 64)
	return append(text, ']')
}

func (p position) getSortKey() int64 {
	if p.longitude == 180*unitsPerDegree {
		p.longitude = -p.longitude // GeoJSON cuts lines at the antimeridian
	}
	return int64(p.longitude)<<32 + int64(p.latitude)
}

// subtract returns the offset from origin to p. It cannot overflow.
func (p position) subtract(origin position) (x, y int64) {
	return int64(p.longitude) - int64(origin.longitude), int64(p.latitude) - int64(origin.latitude)
}

// interpolatePosition returns the position at fraction of the segment from a to b.
func interpolatePosition(a, b position, fraction float64) position {
	x, y := b.subtract(a)
	return position{int32(math.Round(float64(a.longitude) + fraction*float64(x))), int32(math.Round(float64(a.latitude) + fraction*float64(y)))}
}

// measureDistance returns the great-circle distance in metres, by the haversine formula.
func measureDistance(a, b position) float64 {
	x, y := b.subtract(a)
	sinX, sinY := math.Sin(float64(x)*radiansPerUnit/2), math.Sin(float64(y)*radiansPerUnit/2)
	cosines := math.Cos(float64(a.latitude)*radiansPerUnit) * math.Cos(float64(b.latitude)*radiansPerUnit)
	return 2 * earthRadius * math.Asin(math.Sqrt(min(1, sinY*sinY+cosines*sinX*sinX)))
}

func measureLength(line []position) (length float64) {
	for index := 1; index < len(line); index++ {
		length += measureDistance(line[index-1], line[index])
	}
	return length
}

// localPlane is an equirectangular projection to metres, accurate near its origin.
type localPlane struct {
	origin         position
	longitudeScale float64 // metres per unit
}

func newLocalPlane(origin position) localPlane {
	return localPlane{origin, metresPerUnit * math.Cos(float64(origin.latitude)*radiansPerUnit)}
}

func (l localPlane) projectPosition(p position) (x, y float64) {
	unitsX, unitsY := p.subtract(l.origin)
	return float64(unitsX) * l.longitudeScale, float64(unitsY) * metresPerUnit
}

// findNearest returns the fraction of the segment from a to b that is nearest to the origin, and its distance.
func (l localPlane) findNearest(a, b position) (fraction, distance float64) {
	x, y := l.projectPosition(a)
	endX, endY := l.projectPosition(b)
	stepX, stepY := endX-x, endY-y
	if a != b {
		fraction = min(1, max(0, -(x*stepX+y*stepY)/(stepX*stepX+stepY*stepY)))
	}
	x, y = x+fraction*stepX, y+fraction*stepY
	return fraction, math.Sqrt(x*x + y*y)
}

// convertMargin returns a distance in metres as units on each axis, limited to 10 degrees to prevent overflow.
func (l localPlane) convertMargin(metres float64) position {
	return position{int32(min(metres/l.longitudeScale+1, 1e8)), int32(min(metres/metresPerUnit+1, 1e8))}
}

// getSide returns 1 if p is left of the line from a to b, -1 if right, and 0 if on it. It is exact.
func getSide(p, a, b position) int {
	segmentX, segmentY := b.subtract(a)
	pointX, pointY := p.subtract(a)
	return cmp.Compare(segmentX*pointY, segmentY*pointX)
}

// doSegmentsTouch reports whether the segment from a to b has a point in common with that from c to d.
func doSegmentsTouch(a, b, c, d position) bool {
	return computeSegmentBounds(a, b).overlaps(computeSegmentBounds(c, d)) &&
		getSide(a, c, d)*getSide(b, c, d) <= 0 && getSide(c, a, b)*getSide(d, a, b) <= 0
}

// crossesEdge reports whether the segment from a to b, translated by (ε, ε²), crosses the
// edge from c to d. The translation removes degenerate cases, so the parity of crossings is exact.
func crossesEdge(a, b, c, d position) bool {
	return isLeftOf(a, c, d, 1) != isLeftOf(b, c, d, 1) && isLeftOf(c, a, b, -1) != isLeftOf(d, a, b, -1)
}

// isLeftOf reports whether p, translated by sign times (ε, ε²), is left of the line from a to b.
func isLeftOf(p, a, b position, sign int) bool {
	if side := getSide(p, a, b); side != 0 {
		return side > 0
	}
	return sign*cmp.Or(cmp.Compare(a.latitude, b.latitude), cmp.Compare(b.longitude, a.longitude)) > 0
}

type boundingBox struct {
	low, high position
}

func computeSegmentBounds(a, b position) boundingBox {
	return boundingBox{a, a}.merge(boundingBox{b, b})
}

func computeBounds(points []position) boundingBox {
	box := boundingBox{points[0], points[0]}
	for _, p := range points[1:] {
		box = box.merge(boundingBox{p, p})
	}
	return box
}

func (b boundingBox) merge(other boundingBox) boundingBox {
	return boundingBox{
		position{min(b.low.longitude, other.low.longitude), min(b.low.latitude, other.low.latitude)},
		position{max(b.high.longitude, other.high.longitude), max(b.high.latitude, other.high.latitude)},
	}
}

func (b boundingBox) expand(margin position) boundingBox {
	return boundingBox{
		position{b.low.longitude - margin.longitude, b.low.latitude - margin.latitude},
		position{b.high.longitude + margin.longitude, b.high.latitude + margin.latitude},
	}
}

func (b boundingBox) overlaps(other boundingBox) bool {
	return b.low.latitude <= other.high.latitude && other.low.latitude <= b.high.latitude &&
		b.low.longitude <= other.high.longitude && other.low.longitude <= b.high.longitude
}

// touchesLine reports whether the unbounded line through from and to meets the box.
func (b boundingBox) touchesLine(from, to position) bool {
	first, second := b.low, b.high // the corners that are farthest from the line on each side
	if (from.longitude < to.longitude) == (from.latitude < to.latitude) {
		first.latitude, second.latitude = second.latitude, first.latitude
	}
	return getSide(first, from, to)*getSide(second, from, to) <= 0
}
