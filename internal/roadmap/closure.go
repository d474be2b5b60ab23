package roadmap

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

const (
	// maxClosureCount bounds the time of a job.
	maxClosureCount = 50_000
	maxNameSize     = 100
)

var (
	sizeStems  = []string{"radius", "buffer", "diameter"}
	sizeKeys   = makeSet("radio raio rayon extent")
	unitKeys   = makeSet("unit units uom distanceunit distanceunits unitofmeasure")
	metreWords = makeSet("m meter meters metre metres metro metros esrimeters")
)

// addClosure makes every part of f block. tags are those that no answer has ignored.
func (c *checker) addClosure(f *source.Feature, tags source.Tags) error {
	if len(f.Parts) == 0 {
		c.addDoubt(f, doubt{tags: c.answers.makeDoubtTags(geometryKey, "none", causeNoGeometry)}, 0)
		return nil
	}
	if f.IsIncomplete {
		c.addDoubt(f, doubt{tags: c.answers.makeDoubtTags(geometryKey, "incomplete", causeIncomplete)}, 0)
	}
	size := parseSize(tags)
	for parts := f.Parts; len(parts) > 0; {
		count := 1
		for parts[0].Kind == source.Polygon && count < len(parts) && parts[count].Kind == source.Hole {
			count++
		}
		shape, err := makeClosureShape(f, parts[:count])
		if err != nil {
			return err
		}
		parts = parts[count:]
		// GIS tools keep the radius on the area that they make from it, so a line or an area may include it already.
		doubts := size.doubts
		if shape.Kind == graph.ShapePoint {
			shape.Radius = size.radius
		} else if size.radius > graph.RoadHalfWidth && !isCircle(shape.Positions, size.radius) {
			doubts = append(slices.Clip(doubts), size.stated)
		}
		if len(doubts) > 0 {
			c.addSizeDoubt(f, shape.Positions, size.maxRadius, doubts)
		}
		margin := geo.NewPlane(shape.Positions[0]).ConvertMargin(size.radius + LargestMaxOffset)
		if c.bounds != nil && !c.bounds.Widen(closureMargin).Expand(margin).Overlaps(geo.ComputeBounds(shape.Positions)) {
			c.addNotice(boundsKey, f, "closure left out, because it is outside --bbox")
			continue
		}
		c.closureCount++
		if c.closureCount > maxClosureCount {
			return fmt.Errorf("the input has more than %d closed points, lines and polygons; clip it with --bbox, or merge them",
				maxClosureCount)
		}
		c.own.Closures.AddShape(shape)
	}
	return nil
}

// makeClosureShape converts a point, a line, or a ring with its holes.
func makeClosureShape(f *source.Feature, parts []source.Part) (graph.Shape, error) {
	shape := graph.Shape{Kind: graph.ShapePolygon, Text: []byte(truncateText(f.Name, maxNameSize)),
		Positions: f.GetPositions(parts[0])}
	switch kind := parts[0].Kind; {
	case kind == source.Point:
		shape.Kind = graph.ShapePoint
	case kind == source.Line && geo.IsRing(shape.Positions) && f.Tags.GetRoadClass() == "":
		shape.Kind = graph.ShapeOutline
	case kind == source.Line:
		shape.Kind = graph.ShapeLine
	}
	for index, part := range parts {
		positions := f.GetPositions(part)
		err := checkPart(part.Kind, positions)
		if err != nil {
			return shape, err
		}
		if index > 0 {
			if index == 1 {
				shape.Positions = slices.Clone(shape.Positions)
			}
			shape.Positions = append(shape.Positions, positions...)
		}
		shape.PartEnds = append(shape.PartEnds, len(shape.Positions))
	}
	return shape, nil
}

// checkPart refuses an incomplete line or ring, and a segment whose length would be that of the short
// way around the Earth while its closures would be those of the long way.
func checkPart(kind source.PartKind, positions []geo.Position) error {
	switch {
	case kind == source.Line && len(positions) < 2:
		return fmt.Errorf("a line has %d positions; expected at least 2", len(positions))
	case kind >= source.Polygon && !geo.IsRing(positions):
		return errors.New("a ring needs at least 4 positions, the last equal to the first")
	}
	for index, to := range positions[1:] {
		if geo.CrossesAntimeridian(positions[index], to) {
			return fmt.Errorf("the segment from %s to %s spans more than 180 degrees of longitude; cut its line or polygon in two at the antimeridian", positions[index], to)
		}
	}
	return nil
}

// truncateText cuts text to at most size bytes, between two characters.
func truncateText(text string, size int) string {
	for size < len(text) && size > 0 && !utf8.RuneStart(text[size]) {
		size--
	}
	return text[:min(len(text), size)]
}

// closureSize is what the properties of a feature say about its size.
type closureSize struct {
	// radius is certain, and maxRadius the largest that any property could mean, in metres.
	radius, maxRadius float64
	// stated is the property that gives radius. doubts are those that may give another one.
	stated doubtTag
	doubts []doubtTag
}

func parseSize(tags source.Tags) (size closureSize) {
	const metresPerNauticalMile = 1852 // the largest unit in use
	for _, candidate := range tags {
		key, value := candidate.Key, candidate.Value
		if !containsAny(key, sizeStems) && !sizeKeys[key] || !strings.ContainsAny(value, "123456789") ||
			candidate.IsOSM && key != "radius" {
			continue
		}
		number, err := strconv.ParseFloat(strings.TrimRight(value, " m"), 64)
		if key == "radius_km" {
			number *= 1000
		}
		isValid, unit := err == nil && number >= 0 && number <= graph.MaxRadius, findOtherUnit(key, tags)
		switch isKnown := key == "radius" || key == "radius_m" || key == "radius_km"; {
		case !isValid || !isKnown:
			size.doubts = append(size.doubts, doubtTag{key, value, causeSize})
		case unit.key != "":
			size.doubts = append(size.doubts, unit)
			fallthrough
		default:
			size.radius, size.stated = max(size.radius, number), doubtTag{key, value, causeSize}
		}
		if !isValid {
			number = graph.MaxRadius
		} else if unit.key != "" || key != "radius_km" && len(splitWords(key)) > 1 && !hasWord(key, metreWords) {
			number *= metresPerNauticalMile
		}
		size.maxRadius = min(max(size.maxRadius, number), graph.MaxRadius)
	}
	return size
}

// findOtherUnit returns the property that may give sizeKey a unit other than the metre, if there is one.
func findOtherUnit(sizeKey string, tags source.Tags) (unit doubtTag) {
	if len(splitWords(sizeKey)) > 1 { // such as "radius_m"
		return unit
	}
	for _, candidate := range tags {
		rest, isOwn := strings.CutPrefix(normalizeWord(candidate.Key), sizeKey)
		switch isMetre := hasWord(candidate.Value, metreWords) && hasOnlyWords(candidate.Value, metreWords); {
		case !unitKeys[rest] || len(splitWords(candidate.Value)) == 0:
		case isMetre && isOwn:
			return doubtTag{}
		case !isMetre:
			unit = doubtTag{candidate.Key, candidate.Value, causeSize}
		}
	}
	return unit
}

// addSizeDoubt asks about a closure that may be larger than its geometry. A route beyond maxRadius is right under
// every reading.
func (c *checker) addSizeDoubt(f *source.Feature, positions []geo.Position, maxRadius float64, doubts []doubtTag) {
	box := geo.ComputeBounds(positions)
	buffer := source.Feature{Location: f.Location, Tags: f.Tags, Name: f.Name}
	buffer.AddPart(source.Polygon, makeRing(box.Expand(geo.NewPlane(box.Low).ConvertMargin(maxRadius)))...)
	c.addDoubt(&buffer, doubt{reach: reachVicinity, tags: doubts}, 0)
}

func makeRing(box geo.Box) []geo.Position {
	southEast, northWest := geo.Position{Longitude: box.High.Longitude, Latitude: box.Low.Latitude},
		geo.Position{Longitude: box.Low.Longitude, Latitude: box.High.Latitude}
	return []geo.Position{box.Low, southEast, box.High, northWest, box.Low}
}

// isCircle reports whether ring approximates a circle of radius metres, which a tool has made from a Point.
func isCircle(ring []geo.Position, radius float64) bool {
	const tolerance = 0.03
	box := geo.ComputeBounds(ring)
	centre := geo.InterpolatePosition(box.Low, box.High, 0.5)
	for index, to := range ring[1:] {
		_, nearest := geo.NewPlane(centre).FindNearest(ring[index], to)
		if math.Abs(nearest-radius) > radius*tolerance || geo.MeasureDistance(centre, to) > radius*(1+tolerance) {
			return false
		}
	}
	return true
}
