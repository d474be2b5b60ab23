// Package geo has positions in WGS 84 and exact predicates on them.
package geo

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
)

const (
	// UnitsPerDegree gives positions a resolution of about 1 cm.
	UnitsPerDegree = 1e7
	radiansPerUnit = math.Pi / 180 / UnitsPerDegree
	earthRadius    = 6371008.8 // mean, in metres
	MetresPerUnit  = earthRadius * radiansPerUnit
)

type Position struct {
	Longitude, Latitude int32
}

// MakePosition rounds degrees to a Position. It fails if they are out of range.
func MakePosition(longitude, latitude float64) (Position, error) {
	if isInRange := math.Abs(longitude) <= 180 && math.Abs(latitude) <= 90; !isInRange {
		return Position{}, fmt.Errorf("the longitude %v and the latitude %v are not in WGS 84 degrees", longitude, latitude)
	}
	return Position{int32(math.Round(longitude * UnitsPerDegree)), int32(math.Round(latitude * UnitsPerDegree))}, nil
}

// ParsePosition is MakePosition for decimal text.
func ParsePosition(longitudeText, latitudeText string) (Position, error) {
	longitude, longitudeErr := strconv.ParseFloat(longitudeText, 64)
	latitude, latitudeErr := strconv.ParseFloat(latitudeText, 64)
	if longitudeErr != nil || latitudeErr != nil {
		return Position{}, fmt.Errorf("the longitude %.40q and the latitude %.40q are not numbers", longitudeText, latitudeText)
	}
	return MakePosition(longitude, latitude)
}

// GetDegrees returns the coordinates of p in degrees.
func (p Position) GetDegrees() (longitude, latitude float64) {
	return float64(p.Longitude) / UnitsPerDegree, float64(p.Latitude) / UnitsPerDegree
}

// String returns LATITUDE,LONGITUDE, the order in which people enter a position.
func (p Position) String() string {
	longitude, latitude := p.GetDegrees()
	return strconv.FormatFloat(latitude, 'f', -1, 64) + "," + strconv.FormatFloat(longitude, 'f', -1, 64)
}

// CrossesAntimeridian reports whether the short way from a to b does. GeoJSON draws the long way (RFC 7946, 3.1.9).
func CrossesAntimeridian(a, b Position) bool {
	x, _ := b.Subtract(a)
	return max(x, -x) > 180*UnitsPerDegree
}

// AppendJSON appends [longitude,latitude].
func (p Position) AppendJSON(text []byte) []byte {
	text = strconv.AppendFloat(append(text, '['), float64(p.Longitude)/UnitsPerDegree, 'f', -1, 64)
	text = strconv.AppendFloat(append(text, ','), float64(p.Latitude)/UnitsPerDegree, 'f', -1, 64)
	return append(text, ']')
}

// GetSortKey is equal for two positions only if they are one point of the Earth.
func (p Position) GetSortKey() int64 {
	if p.Longitude == 180*UnitsPerDegree {
		p.Longitude = -p.Longitude // GeoJSON cuts lines at the antimeridian
	}
	return int64(p.Longitude)<<32 + int64(p.Latitude)
}

// Subtract returns the offset from origin to p. It cannot overflow.
func (p Position) Subtract(origin Position) (x, y int64) {
	return int64(p.Longitude) - int64(origin.Longitude), int64(p.Latitude) - int64(origin.Latitude)
}

// InterpolatePosition returns the position at fraction of the segment from a to b.
func InterpolatePosition(a, b Position, fraction float64) Position {
	x, y := b.Subtract(a)
	return Position{int32(math.Round(float64(a.Longitude) + fraction*float64(x))),
		int32(math.Round(float64(a.Latitude) + fraction*float64(y)))}
}

// MeasureDistance returns the great-circle distance in metres, by the haversine formula.
func MeasureDistance(a, b Position) float64 {
	x, y := b.Subtract(a)
	sinX, sinY := math.Sin(float64(x)*radiansPerUnit/2), math.Sin(float64(y)*radiansPerUnit/2)
	cosines := math.Cos(float64(a.Latitude)*radiansPerUnit) * math.Cos(float64(b.Latitude)*radiansPerUnit)
	return 2 * earthRadius * math.Asin(math.Sqrt(min(1, sinY*sinY+cosines*sinX*sinX)))
}

func MeasureLength(line []Position) (length float64) {
	for index := 1; index < len(line); index++ {
		length += MeasureDistance(line[index-1], line[index])
	}
	return length
}

// Plane is an equirectangular projection to metres, accurate near its origin.
type Plane struct {
	origin         Position
	longitudeScale float64 // metres per unit
}

func NewPlane(origin Position) Plane {
	return Plane{origin, MetresPerUnit * math.Cos(float64(origin.Latitude)*radiansPerUnit)}
}

func (l Plane) ProjectPosition(p Position) (x, y float64) {
	unitsX, unitsY := p.Subtract(l.origin)
	return float64(unitsX) * l.longitudeScale, float64(unitsY) * MetresPerUnit
}

// FindNearest returns the fraction of the segment from a to b that is nearest to the origin, and its distance.
func (l Plane) FindNearest(a, b Position) (fraction, distance float64) {
	x, y := l.ProjectPosition(a)
	endX, endY := l.ProjectPosition(b)
	stepX, stepY := endX-x, endY-y
	if a != b {
		fraction = min(1, max(0, -(x*stepX+y*stepY)/(stepX*stepX+stepY*stepY)))
	}
	x, y = x+fraction*stepX, y+fraction*stepY
	return fraction, math.Sqrt(x*x + y*y)
}

// ConvertMargin returns a distance in metres as units on each axis, limited to 10 degrees to prevent overflow.
func (l Plane) ConvertMargin(metres float64) Position {
	return Position{int32(min(metres/l.longitudeScale+1, 1e8)), int32(min(metres/MetresPerUnit+1, 1e8))}
}

// GetSide returns 1 if p is left of the line from a to b, -1 if right, and 0 if on it. It is exact.
func GetSide(p, a, b Position) int {
	segmentX, segmentY := b.Subtract(a)
	pointX, pointY := p.Subtract(a)
	return cmp.Compare(segmentX*pointY, segmentY*pointX)
}

// DoSegmentsTouch reports whether the segment from a to b has a point in common with that from c to d.
func DoSegmentsTouch(a, b, c, d Position) bool {
	return ComputeSegmentBounds(a, b).Overlaps(ComputeSegmentBounds(c, d)) &&
		GetSide(a, c, d)*GetSide(b, c, d) <= 0 && GetSide(c, a, b)*GetSide(d, a, b) <= 0
}

// CrossesEdge reports whether the segment from a to b, translated by (ε, ε²), crosses the
// edge from c to d. The translation removes degenerate cases, so the parity of crossings is exact.
func CrossesEdge(a, b, c, d Position) bool {
	return IsLeftOf(a, c, d, 1) != IsLeftOf(b, c, d, 1) && IsLeftOf(c, a, b, -1) != IsLeftOf(d, a, b, -1)
}

// IsLeftOf reports whether p, translated by sign times (ε, ε²), is left of the line from a to b.
func IsLeftOf(p, a, b Position, sign int) bool {
	if side := GetSide(p, a, b); side != 0 {
		return side > 0
	}
	return sign*cmp.Or(cmp.Compare(a.Latitude, b.Latitude), cmp.Compare(b.Longitude, a.Longitude)) > 0
}

type Box struct {
	Low, High Position
}

func ComputeSegmentBounds(a, b Position) Box {
	return Box{a, a}.Merge(Box{b, b})
}

func ComputeBounds(points []Position) Box {
	box := Box{points[0], points[0]}
	for _, p := range points[1:] {
		box = box.Merge(Box{p, p})
	}
	return box
}

func (b Box) Merge(other Box) Box {
	return Box{
		Position{min(b.Low.Longitude, other.Low.Longitude), min(b.Low.Latitude, other.Low.Latitude)},
		Position{max(b.High.Longitude, other.High.Longitude), max(b.High.Latitude, other.High.Latitude)},
	}
}

func (b Box) Expand(margin Position) Box {
	return Box{
		Position{b.Low.Longitude - margin.Longitude, b.Low.Latitude - margin.Latitude},
		Position{b.High.Longitude + margin.Longitude, b.High.Latitude + margin.Latitude},
	}
}

func (b Box) Overlaps(other Box) bool {
	return b.Low.Latitude <= other.High.Latitude && other.Low.Latitude <= b.High.Latitude &&
		b.Low.Longitude <= other.High.Longitude && other.Low.Longitude <= b.High.Longitude
}

// TouchesLine reports whether the unbounded line through from and to meets the box.
func (b Box) TouchesLine(from, to Position) bool {
	first, second := b.Low, b.High // the corners that are farthest from the line on each side
	if (from.Longitude < to.Longitude) == (from.Latitude < to.Latitude) {
		first.Latitude, second.Latitude = second.Latitude, first.Latitude
	}
	return GetSide(first, from, to)*GetSide(second, from, to) <= 0
}

// SwapAxes exchanges the longitude and the latitude.
func (p Position) SwapAxes() Position { return Position{p.Latitude, p.Longitude} }

// Widen adds units to each side of the box.
func (b Box) Widen(units int32) Box { return b.Expand(Position{units, units}) }

// Contains reports whether p is in the box or on its border.
func (b Box) Contains(p Position) bool { return b.Overlaps(Box{p, p}) }

// String returns WEST,SOUTH,EAST,NORTH in degrees.
func (b Box) String() string {
	west, south := b.Low.GetDegrees()
	east, north := b.High.GetDegrees()
	return fmt.Sprintf("%v,%v,%v,%v", west, south, east, north)
}
