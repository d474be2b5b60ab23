package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Bounds that keep a request inside a job's memory.
const (
	maxRoadPositions  = 200_000
	maxFloodPositions = 50_000
)

type request struct {
	roads              *network
	floodAreas         []*floodArea
	floodPositionCount int
	endpoints          map[string]position // by role
}

type feature struct {
	Geometry *struct {
		Type        string
		Coordinates json.RawMessage
	}
	Properties struct {
		Role, Flooded, Passable, Oneway keyword
	}
}

// keyword is a JSON scalar as lowercase text. It is empty for null.
type keyword string

func (k *keyword) UnmarshalJSON(data []byte) error {
	if string(data) != "null" {
		*k = keyword(strings.ToLower(strings.Trim(string(data), `" `)))
	}
	return nil
}

// parseFlag accepts the spellings of a boolean that GIS exports use.
func (k keyword) parseFlag(name string, defaultValue bool) (bool, error) {
	switch k {
	case "":
		return defaultValue, nil
	case "true", "yes", "y", "1", "1.0":
		return true, nil
	case "false", "no", "n", "0", "0.0":
		return false, nil
	}
	return false, fmt.Errorf("the property %q is %.40q; expected true or false", name, string(k))
}

// UnmarshalJSON reads [longitude, latitude] and ignores an altitude.
func (p *position) UnmarshalJSON(data []byte) error {
	longitudeText, rest, _ := bytes.Cut(bytes.TrimSuffix(bytes.TrimPrefix(data, []byte("[")), []byte("]")), []byte(","))
	latitudeText, _, _ := bytes.Cut(rest, []byte(","))
	longitude, longitudeErr := strconv.ParseFloat(string(bytes.Trim(longitudeText, "\" \t\r\n")), 64)
	latitude, latitudeErr := strconv.ParseFloat(string(bytes.Trim(latitudeText, "\" \t\r\n")), 64)
	isInRange := math.Abs(longitude) <= 180 && math.Abs(latitude) <= 90
	if data[0] != '[' || longitudeErr != nil || latitudeErr != nil || !isInRange {
		return fmt.Errorf("the position %.60q is not [longitude, latitude] in WGS 84 degrees", bytes.Join(bytes.Fields(data), nil))
	}
	*p = position{int32(math.Round(longitude * unitsPerDegree)), int32(math.Round(latitude * unitsPerDegree))}
	return nil
}

// readRequest decodes one feature at a time, so that the text is never in memory as a whole.
func readRequest(input io.Reader) (*request, error) {
	decoder := json.NewDecoder(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	r := &request{roads: &network{}, endpoints: map[string]position{}}
	if err := r.readCollection(decoder); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, fmt.Errorf("GeoJSON near byte %d: %w", decoder.InputOffset(), err)
	}
	for _, role := range []string{"start", "end"} {
		if _, isPresent := r.endpoints[role]; !isPresent {
			return nil, fmt.Errorf(`"features" has no Point with the property "role": %q`, role)
		}
	}
	return r, nil
}

func (r *request) readCollection(decoder *json.Decoder) error {
	if err := expectDelimiter(decoder, '{', "a FeatureCollection object"); err != nil {
		return err
	}
	for decoder.More() {
		key, err := decoder.Token()
		if err != nil {
			return err
		}
		if name, _ := key.(string); strings.EqualFold(name, "features") {
			err = r.readFeatures(decoder)
		} else {
			err = decoder.Decode(new(json.RawMessage))
		}
		if err != nil {
			return err
		}
	}
	if err := expectDelimiter(decoder, '}', "the end of the FeatureCollection"); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the FeatureCollection; put all features in one")
	}
	return nil
}

func (r *request) readFeatures(decoder *json.Decoder) error {
	if err := expectDelimiter(decoder, '[', "an array of features"); err != nil {
		return err
	}
	for index := 0; decoder.More(); index++ {
		var next feature
		err := decoder.Decode(&next)
		if err == nil && next.Geometry != nil {
			err = r.addFeature(&next)
		} else if err == nil && next.Properties.Flooded != "" {
			err = errors.New(`it has the property "flooded" and no geometry`)
		}
		if err != nil {
			return fmt.Errorf("features[%d]: %w", index, err)
		}
	}
	return expectDelimiter(decoder, ']', "the end of the features")
}

func expectDelimiter(decoder *json.Decoder, expected json.Delim, description string) error {
	token, err := decoder.Token()
	if err == nil && token != expected {
		return fmt.Errorf("found %.40q; expected %s", fmt.Sprint(token), description)
	}
	return err
}

func (r *request) addFeature(f *feature) error {
	isFlooded, floodedErr := f.Properties.Flooded.parseFlag("flooded", false)
	isPassable, passableErr := f.Properties.Passable.parseFlag("passable", true)
	if err := errors.Join(floodedErr, passableErr); err != nil {
		return err
	}
	isBlocked := isFlooded || !isPassable
	switch geometryType := strings.ToLower(f.Geometry.Type); geometryType {
	case "point", "multipoint":
		if isBlocked {
			return errors.New("a flooded Point blocks nothing; mark the road, or draw a Polygon")
		}
		return r.addEndpoint(f)
	case "linestring", "multilinestring":
		return r.addRoads(f, isBlocked)
	case "polygon", "multipolygon":
		if f.Properties.Flooded == "" && f.Properties.Passable == "" {
			return errors.New(`a Polygon needs the property "flooded", true or false`)
		}
		if !isBlocked {
			return nil
		}
		return r.addFloodAreas(f)
	default:
		return fmt.Errorf("the geometry type is %.40q; expected Point, LineString, Polygon or a Multi form", f.Geometry.Type)
	}
}

// decodeParts returns the parts of a Multi geometry, or a simple geometry as one part.
func decodeParts[Part any](f *feature) (parts []Part, err error) {
	if f.Geometry.Coordinates == nil {
		return nil, errors.New(`the geometry has no "coordinates"`)
	}
	if strings.HasPrefix(strings.ToLower(f.Geometry.Type), "multi") {
		err = json.Unmarshal(f.Geometry.Coordinates, &parts)
		return parts, err
	}
	parts = make([]Part, 1)
	return parts, json.Unmarshal(f.Geometry.Coordinates, &parts[0])
}

func (r *request) addEndpoint(f *feature) error {
	role := string(f.Properties.Role)
	if role != "start" && role != "end" {
		return nil
	}
	points, err := decodeParts[position](f)
	if err != nil {
		return err
	}
	if _, isRepeated := r.endpoints[role]; isRepeated || len(points) != 1 {
		return fmt.Errorf("exactly one position must have the role %q", role)
	}
	r.endpoints[role] = points[0]
	return nil
}

func (r *request) addRoads(f *feature, isBlocked bool) error {
	flags := segmentBackward // "-1" is OpenStreetMap's value for this
	if f.Properties.Oneway != "-1" {
		isOneway, err := f.Properties.Oneway.parseFlag("oneway", false)
		if err != nil {
			return err
		}
		if flags |= segmentForward; isOneway {
			flags = segmentForward
		}
	}
	if isBlocked {
		flags = segmentFlooded
	}
	lines, err := decodeParts[[]position](f)
	if err != nil {
		return err
	}
	for _, line := range lines {
		if len(line) < 2 {
			return fmt.Errorf("a line has %d positions; expected at least 2", len(line))
		}
		if len(r.roads.positions)+len(line) > maxRoadPositions {
			return fmt.Errorf("the roads have more than %d positions; clip or simplify the network", maxRoadPositions)
		}
		r.roads.addLine(line, flags)
	}
	return nil
}

func (r *request) addFloodAreas(f *feature) error {
	polygons, err := decodeParts[[][]position](f)
	if err != nil {
		return err
	}
	for _, rings := range polygons {
		for _, ring := range rings {
			if len(ring) < 4 || ring[0] != ring[len(ring)-1] {
				return errors.New("a ring needs at least 4 positions, the last equal to the first")
			}
			if r.floodPositionCount += len(ring); r.floodPositionCount > maxFloodPositions {
				return fmt.Errorf("the flooded areas have more than %d positions; simplify them", maxFloodPositions)
			}
		}
		if len(rings) == 0 {
			return errors.New("a flooded Polygon has no ring")
		}
		r.floodAreas = append(r.floodAreas, newFloodArea(rings))
	}
	return nil
}
