package source

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// geometryTypes has the kind of part of each GeoJSON type, and the nesting depth of its coordinates.
var geometryTypes = map[string]struct {
	kind  PartKind
	depth int
}{
	"point": {Point, 1}, "multipoint": {Point, 2},
	"linestring": {Line, 2}, "multilinestring": {Line, 3},
	"polygon": {Polygon, 3}, "multipolygon": {Polygon, 4},
}

// equivalentCRSCodes are WGS 84, and the geographic systems that differ from it by at most about 2 m:
// ETRS89, NAD83, GDA94, GDA2020, NZGD2000, SIRGAS 2000 and Hartebeesthoek94.
var equivalentCRSCodes = []string{"crs84", "crs84h", "84", "4326", "4979", "crs83", "4258", "4269", "4283", "7844", "4167",
	"4674", "4148"}

// maxPointCount bounds the parts of a MultiPoint.
const maxPointCount = 50_000

func (r *Reader) readFeature(f *Feature) error {
	err := r.readObject(func(name string) error { return r.readFeatureMember(f, name) })
	if err != nil {
		return err
	}
	return r.addGeoJSONFeature(f)
}

func (r *Reader) addGeoJSONFeature(f *Feature) error {
	err := r.addMemberships(f)
	if err != nil {
		return err
	}
	return r.Sink.AddFeature(f)
}

// readFeatureMember also takes members outside "properties" as tags, so that a misplaced marking is not lost.
func (r *Reader) readFeatureMember(f *Feature, name string) error {
	switch name {
	case "geometry":
		return r.readGeometry(f)
	case "coordinates", "features":
		return fmt.Errorf(`found the member %q; expected a Feature with "geometry" and "properties"`, name)
	case "crs", "spatialreference":
		return r.readCRS()
	case "type", "bbox", "geometry_name":
		return r.decoder.SkipValue()
	}
	return r.readProperty(f, name)
}

// readCRS refuses a coordinate reference system other than WGS 84.
func (r *Reader) readCRS() error {
	var crs Feature
	err := r.readProperty(&crs, "properties")
	name := ""
	for _, member := range crs.Tags {
		if member.Key != "type" {
			name = member.Value
		}
	}
	if code := name[strings.LastIndexAny(name, ":/#")+1:]; err != nil || len(crs.Tags) == 0 ||
		slices.Contains(equivalentCRSCodes, code) {
		return err
	}
	return fmt.Errorf(`the member "crs" is %.80q; expected WGS 84. Convert the file with `+"`ogr2ogr -t_srs EPSG:4326 NEW.geojson FILE`", name)
}

// geometry is the state of a GeoJSON geometry whose members are being read.
type geometry struct {
	typeName                 string
	firstPart, firstPosition int
	// depth is that of the coordinates, or -1 before them.
	depth int
}

func (r *Reader) readGeometry(f *Feature) error {
	if r.decoder.PeekKind() == 'n' {
		return r.decoder.SkipValue()
	}
	g := geometry{firstPart: len(f.Parts), firstPosition: len(f.positions), depth: -1}
	err := r.readObject(func(name string) error { return r.readGeometryMember(f, &g, name) })
	if err != nil {
		return err
	}
	return g.finishParts(f)
}

func (r *Reader) readGeometryMember(f *Feature, g *geometry, name string) (err error) {
	switch name {
	case "type":
		g.typeName, err = r.readScalar()
	case "coordinates":
		g.depth, err = r.readCoordinates(f, g.firstPart)
	case "geometries":
		err = r.readArray(func(int) error { return r.readGeometry(f) })
	default:
		err = r.readFeatureMember(f, name)
	}
	return err
}

// finishParts gives the parts of g the kind of its type.
func (g *geometry) finishParts(f *Feature) error {
	typeName, firstPart, firstPosition, depth := g.typeName, g.firstPart, g.firstPosition, g.depth
	geometryType, isKnown := geometryTypes[strings.ToLower(typeName)]
	switch {
	case strings.EqualFold(typeName, "GeometryCollection") && depth < 0:
		return nil
	case !isKnown:
		return fmt.Errorf(`the geometry type is %.40q; expected Point, LineString, Polygon or a Multi form with "coordinates"`,
			typeName)
	case depth < 0:
		return errors.New(`the geometry has no "coordinates"`)
	case depth != 0 && depth != geometryType.depth:
		return fmt.Errorf("the coordinates of a %s are nested %d deep; expected %d", typeName, depth, geometryType.depth)
	case geometryType.kind == Point && len(f.positions)-firstPosition > maxPointCount:
		return fmt.Errorf("a MultiPoint has more than %d positions", maxPointCount)
	case geometryType.kind == Point:
		f.Parts = f.Parts[:firstPart]
		for index := firstPosition; index < len(f.positions); index++ {
			f.Parts = append(f.Parts, Part{Point, index, index + 1})
		}
	case geometryType.kind == Line:
		for index := firstPart; index < len(f.Parts); index++ {
			f.Parts[index].Kind = Line
		}
	}
	return nil
}

// readCoordinates appends a ring to f for each array of positions, since the geometry's type may come later.
// It returns the nesting depth: 1 for a position and 0 for an empty array.
// parentPart is the index of the first part in the enclosing array.
func (r *Reader) readCoordinates(f *Feature, parentPart int) (depth int, err error) {
	firstPosition, firstPart := len(f.positions), len(f.Parts)
	var numbers [2]string
	err = r.readArray(func(index int) (err error) {
		elementDepth := 0
		if r.decoder.PeekKind() == '[' {
			elementDepth, err = r.readCoordinates(f, firstPart)
			if elementDepth == 0 {
				return err
			}
		} else if index < len(numbers) {
			numbers[index], err = r.readScalar()
		} else {
			err = r.decoder.SkipValue() // the altitude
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
		p, err := geo.ParsePosition(strings.TrimSpace(numbers[0]), strings.TrimSpace(numbers[1]))
		if len(f.positions) == r.MaxPositionCount {
			err = fmt.Errorf("it has more than %d positions; clip or simplify it", r.MaxPositionCount)
		}
		if len(f.positions) == cap(f.positions) { // the smaller steps of append would fragment a job's memory
			f.positions = append(make([]geo.Position, 0, min(4*len(f.positions)+64, r.MaxPositionCount+1)), f.positions...)
		}
		f.positions = append(f.positions, p)
		return depth, err
	case depth == 2 && firstPart > parentPart:
		f.Parts = append(f.Parts, Part{Hole, firstPosition, len(f.positions)})
	case depth == 2:
		f.Parts = append(f.Parts, Part{Polygon, firstPosition, len(f.positions)})
	}
	return depth, nil
}
