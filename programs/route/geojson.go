package main

import (
	"errors"
	"fmt"
	"strings"
)

// geometryTypes has the kind of shape of each GeoJSON type, and the nesting depth of its coordinates.
var geometryTypes = map[string]struct {
	kind  shapeKind
	depth int
}{
	"point": {shapePoint, 1}, "multipoint": {shapePoint, 2},
	"linestring": {shapeLine, 2}, "multilinestring": {shapeLine, 3},
	"polygon": {shapePolygon, 3}, "multipolygon": {shapePolygon, 4},
}

func (j jsonReader) readFeature(f *feature) error {
	err := j.readObject(func(name string) error { return j.readFeatureMember(f, name) })
	if err != nil {
		return err
	}
	return j.addFeature(f)
}

// readFeatureMember also takes members outside "properties" as tags, so that a misplaced marking is not lost.
func (j jsonReader) readFeatureMember(f *feature, name string) (err error) {
	switch name {
	case "geometry":
		f.isGeometryFirst = len(f.tags) == 0
		return j.readGeometry(f)
	case "coordinates", "features":
		return fmt.Errorf(`found the member %q; expected a Feature with "geometry" and "properties"`, name)
	case "type":
		f.typeName, err = j.readScalar()
		return err
	case "bbox", "crs":
		return j.decoder.SkipValue()
	}
	return j.readTag(&f.tags, name)
}

func (j jsonReader) readGeometry(f *feature) error {
	if j.decoder.PeekKind() == 'n' {
		return j.decoder.SkipValue()
	}
	var typeName string
	firstShape, firstVertex, depth := len(f.shapes), j.network.countVertices(), -1
	err := j.readObject(func(name string) (err error) {
		switch name {
		case "type":
			typeName, err = j.readScalar()
		case "coordinates":
			depth, err = j.readCoordinates(f, firstShape)
		case "geometries":
			err = j.readArray(func(int) error { return j.readGeometry(f) })
		default:
			err = j.readTag(&f.tags, name)
		}
		return err
	})
	geometryType, isKnown := geometryTypes[strings.ToLower(typeName)]
	switch {
	case err != nil || strings.EqualFold(typeName, "GeometryCollection") && depth < 0:
		return err
	case !isKnown:
		return fmt.Errorf(`the geometry type is %.40q with "coordinates"; expected Point, LineString, Polygon or a Multi form`, typeName)
	case depth < 0:
		return errors.New(`the geometry has no "coordinates"`)
	case depth != 0 && depth != geometryType.depth:
		return fmt.Errorf("the coordinates of a %s are nested %d deep; expected %d", typeName, depth, geometryType.depth)
	case geometryType.kind == shapePoint:
		f.shapes = f.shapes[:firstShape]
		for vertex := firstVertex; vertex < j.network.countVertices(); vertex++ {
			if len(f.shapes) > maxFloodCount {
				return fmt.Errorf("a MultiPoint has more than %d positions", maxFloodCount)
			}
			f.shapes = append(f.shapes, shape{vertices: vertexRange{vertex, vertex + 1}})
		}
		return nil
	}
	f.isMultiPolygon = depth == 4
	for index := range f.shapes[firstShape:] {
		f.shapes[firstShape+index].kind = geometryType.kind
	}
	return nil
}

// readCoordinates appends positions to the network and a shape for each array of positions, since the
// geometry's type may come later. It returns the nesting depth: 1 for a position and 0 for an empty array.
// parentShape is the index of the first shape in the enclosing array.
func (j jsonReader) readCoordinates(f *feature, parentShape int) (depth int, err error) {
	firstVertex, firstShape := j.network.countVertices(), len(f.shapes)
	var numbers [2]string
	err = j.readArray(func(index int) (err error) {
		elementDepth := 0
		if j.decoder.PeekKind() == '[' {
			elementDepth, err = j.readCoordinates(f, firstShape)
			if elementDepth == 0 {
				return err
			}
		} else if index < len(numbers) {
			numbers[index], err = j.readScalar()
		} else {
			err = j.decoder.SkipValue() // the altitude
		}
		if err == nil && depth > 0 && depth != elementDepth+1 {
			err = errors.New("the coordinates are nested unevenly")
		}
		depth = elementDepth + 1
		return err
	})
	switch {
	case err != nil:
		return 0, err
	case depth == 1:
		return depth, j.appendPosition(strings.TrimSpace(numbers[0]), strings.TrimSpace(numbers[1]))
	case depth == 2:
		f.shapes = append(f.shapes, shape{vertices: vertexRange{firstVertex, j.network.countVertices()}, hasSibling: firstShape > parentShape})
	}
	return depth, nil
}

func (r *request) appendPosition(longitudeText, latitudeText string) error {
	p, err := parsePosition(longitudeText, latitudeText)
	if err != nil {
		return err
	}
	return r.network.appendVertex(p, 0)
}
