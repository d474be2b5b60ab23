package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/mapfile"
	"cepheid.example/ceres/programs/internal/guesttest"
)

func TestMain(m *testing.M) { guesttest.RunTests(m, "route") }

// exportRoadCount makes a collection as large as the export of a town.
const exportRoadCount = 220

// metresPerStep is the length of 0.001 degrees on the equator.
const metresPerStep = 111.19508

type point = [2]float64

// Most tests have a direct road of 4 steps from west to east, and a detour of 8.
var west, east = point{0, 0}, point{0.004, 0}

const (
	directSteps = 4
	detourSteps = 8
	noRoute     = -1
)

var (
	directRoad = encodeFeature("LineString", encodePoints(west, point{0.002, 0}, east), `"highway":"residential"`)
	detourRoad = encodeFeature("LineString", "[[0,0],[0,0.002],[0.004,0.002],[0.004,0]]", `"highway":"primary"`)
)

// expectSteps checks the length of the route, or that there is none. If input can be published,
// its compiled form must give the same output.
func expectSteps(t *testing.T, name string, input []byte, expectedSteps float64) {
	t.Helper()
	result := guesttest.RunJob(t, input)
	if layer, err := mapfile.Compile(input, roadmap.Options{}); err == nil {
		var output bytes.Buffer
		if err = planRoute(bytes.NewReader(layer.Content), &output, ""); !bytes.Equal(output.Bytes(), result.Output) {
			t.Errorf("%s: the compiled map gives %.300q and %v; expected %.300q", name, &output, err, result.Output)
		}
	}
	steps := float64(noRoute)
	if result.ExitCode == 0 {
		properties, _ := decodeRoute(t, result.Output)
		steps = properties.Distance / metresPerStep
	} else if result.ExitCode != 3 || !bytes.Contains(result.Stderr, []byte("no passable route")) {
		steps = math.Inf(1)
	}
	if math.Abs(steps-expectedSteps) > 0.1/metresPerStep {
		t.Errorf("%s: the route has %.3f steps; expected %v; stderr %.300q", name, steps, expectedSteps, result.Stderr)
	}
}

// expectQuestion checks that a job and a publication both refuse input with a question about key.
func expectQuestion(t *testing.T, input []byte, key string) {
	t.Helper()
	guesttest.ExpectFailure(t, input, 1, "--ignore "+key)
	expectQuestionAtPublication(t, input, key)
}

// expectAvoided checks that the route takes the detour, or that the job is refused with a question.
func expectAvoided(t *testing.T, input []byte) {
	t.Helper()
	if guesttest.RunJob(t, input).ExitCode == 1 {
		expectQuestion(t, input, "")
	} else {
		expectSteps(t, fmt.Sprintf("%.600s", input), input, detourSteps)
	}
}

func expectQuestionAtPublication(t *testing.T, input []byte, key string) {
	t.Helper()
	_, err := mapfile.Compile(input, roadmap.Options{})
	if _, isQuestion := errors.AsType[*roadmap.QuestionError](err); !isQuestion || !strings.Contains(err.Error(), "--ignore "+key) {
		t.Errorf("the publication of %.300q gave %v; expected a question about %s", input, err, key)
	}
}

func encodeFeature(geometryType, coordinates, properties string) string {
	return fmt.Sprintf(`{"type":"Feature","properties":{%s},"geometry":{"type":%q,"coordinates":%s}}`, properties, geometryType, coordinates)
}

func encodePoints(points ...point) string {
	encoded, _ := json.Marshal(points)
	return string(encoded)
}

func encodeBox(left, bottom, right, top float64) string {
	return encodePoints(point{left, bottom}, point{right, bottom}, point{right, top}, point{left, top}, point{left, bottom})
}

func encodeCollection(features ...string) string {
	return `{"type":"FeatureCollection","features":[` + strings.Join(features, ",") + "]}"
}

func encodeRequest(start, end point, features ...string) []byte {
	features = append(slices.Clone(features),
		encodeFeature("Point", fmt.Sprintf("[%v,%v]", start[0], start[1]), `"role":"start"`),
		encodeFeature("Point", fmt.Sprintf("[%v,%v]", end[0], end[1]), `"role":"end"`))
	return []byte(encodeCollection(features...))
}

type outputProperties struct {
	Distance            float64 `json:"distance_m"`
	EndOffset           float64 `json:"end_offset_m"`
	FloodedSegmentCount int     `json:"flooded_segment_count"`
	Profile             string
}

func decodeRoute(t *testing.T, output []byte) (outputProperties, []point) {
	t.Helper()
	var collection struct {
		Features []struct {
			Properties outputProperties
			Geometry   struct{ Coordinates []point }
		}
	}
	if err := json.Unmarshal(output, &collection); err != nil || len(collection.Features) != 1 {
		t.Fatalf("output %.300q is not one feature: %v", output, err)
	}
	return collection.Features[0].Properties, collection.Features[0].Geometry.Coordinates
}

// measureArc computes the distance from the chord, independently of the haversine formula.
func measureArc(a, b point) float64 {
	toVector := func(p point) (x, y, z float64) {
		longitude, latitude := p[0]*math.Pi/180, p[1]*math.Pi/180
		return math.Cos(latitude) * math.Cos(longitude), math.Cos(latitude) * math.Sin(longitude), math.Sin(latitude)
	}
	ax, ay, az := toVector(a)
	bx, by, bz := toVector(b)
	return 2 * 6371008.8 * math.Asin(math.Hypot(math.Hypot(ax-bx, ay-by), az-bz)/2)
}

func measurePath(path []point) (distance float64) {
	for index := range path[1:] {
		distance += measureArc(path[index], path[index+1])
	}
	return distance
}

func TestSample(t *testing.T) {
	properties, path := decodeRoute(t, guesttest.RequireOutput(t, append([]byte("\ufeff"), guesttest.LoadSample(t, "route")...)))
	// The bridge and the marsh are flooded and the dike is one-way, which leaves Ridge Road.
	expected := []point{{34.7, -19.6102}, {34.7, -19.61}, {34.701, -19.6}, {34.702, -19.59}, {34.72, -19.586}, {34.738, -19.59}, {34.74, -19.6}, {34.74, -19.6061}}
	if !slices.Equal(path, expected) || math.Abs(properties.Distance-measurePath(expected)) > 0.1 || properties.FloodedSegmentCount != 2 {
		t.Errorf("route is %v with %+v; expected %v", path, properties, expected)
	}
}

func TestRoadProperties(t *testing.T) {
	detour := encodeFeature("MultiLineString", "[[[0,0],[0,0.002]],[[0,0.002],[0.004,0.002,17],[0.004,0]]]", "")
	surrounding, hole := encodeBox(-1, -1, 1, 1), encodeBox(-0.5, -0.5, 0.5, 0.5)
	for _, test := range []struct {
		name, properties, floodRings string
		start, end                   point
		expectedSteps                float64 // negative for no route
	}{
		{"dry", `"flooded":null`, "", west, east, 4},
		{"flooded", `"Flooded":"Yes"`, "", west, east, 8},
		{"impassable", `"passable":0`, "", west, east, 8},
		{"with a one-way road", `"oneway":true`, "", west, east, 4},
		{"against a one-way road", `"oneway":"yes"`, "", east, west, 8},
		{"reversed one-way road", `"oneway":-1`, "", west, east, 8},
		{"within a segment", "", "", point{0.003, 0.0001}, point{0.001, -0.0001}, 2},
		{"against a one-way segment", `"oneway":1`, "", point{0.003, 0}, point{0.001, 0}, 10},
		{"unknown direction", `"oneway":"north"`, "", west, east, 8},
		{"start equals end", "", "", west, west, 0},
		{"start on a flooded road", `"flooded":true`, "", point{0.002, 0}, east, -1},
		{"area across a segment", "", encodeBox(0.001, -0.001, 0.002, 0.001), west, east, 8},
		{"area across both roads", "", encodeBox(0.001, -0.001, 0.002, 0.003), west, east, -1},
		{"area between the roads", "", encodeBox(0.001, 0.0005, 0.002, 0.001), west, east, 4},
		{"area around the roads", "", surrounding, west, east, -1},
		{"island", "", surrounding + "," + hole, west, east, 4},
	} {
		features := []string{detour, encodeFeature("LineString", encodePoints(west, east), test.properties)}
		if test.floodRings != "" {
			features = append(features, encodeFeature("Polygon", "["+test.floodRings+"]", `"flooded":true`))
		}
		expectSteps(t, test.name, encodeRequest(test.start, test.end, features...), test.expectedSteps)
	}
}

func TestRouteCrossesTheAntimeridian(t *testing.T) {
	road := encodeFeature("MultiLineString", "[[[179.999,0],[180,0]],[[-180,0],[-179.999,0]]]", "")
	for _, test := range []struct {
		start            point
		expectedDistance string
		expectedGeometry string
	}{
		{point{179.999, 0}, formatDistance(2 * metresPerStep), `"MultiLineString","coordinates":[[[179.999,0],[180,0]],[[-180,0],[-179.999,0]]]}`},
		{point{180, 0}, formatDistance(metresPerStep), `"LineString","coordinates":[[-180,0],[-179.999,0]]}`},
	} {
		output := guesttest.RequireOutput(t, encodeRequest(test.start, point{-179.999, 0}, road))
		if !json.Valid(output) || !bytes.Contains(output, []byte(`"distance_m":`+test.expectedDistance+",")) || !bytes.Contains(output, []byte(test.expectedGeometry)) {
			t.Errorf("output is %s; expected %s m and %s", output, test.expectedDistance, test.expectedGeometry)
		}
	}
}

func TestInvalidRequests(t *testing.T) {
	road := encodeFeature("LineString", "[[0,0],[0,1]]", "")
	encodeWith := func(feature string) []byte { return encodeRequest(point{0, 0}, point{0, 1}, road, feature) }
	for message, input := range map[string][]byte{
		"in two at the antimeridian":                 encodeWith(encodeFeature("LineString", "[[179.9,0],[-179.9,0]]", "")),
		"spans more than 180 degrees":                encodeWith(encodeFeature("Polygon", "["+encodeBox(179.9, 0, -179.9, 1)+"]", `"flooded":true`)),
		"unexpected EOF":                             nil,
		"expected a FeatureCollection":               []byte("[]"),
		`the route has no start`:                     []byte(`{"features":[` + road + "]}"),
		`document 2: it has no "features"`:           append(encodeWith(road), "{}"...),
		"the input has no road":                      encodeRequest(point{0, 0}, point{0, 1}),
		"the end at 1,1 is 111178 m from":            encodeRequest(point{0, 0}, point{1, 1}, road),
		`features[1] at 0,0: the property "flooded"`: encodeWith(encodeFeature("LineString", "[[0,0],[0,1]]", `"flooded":"partly"`)),
		"WGS 84":                                      encodeWith(encodeFeature("LineString", "[[500000,4649776],[1,1]]", "")),
		"a line has 1 positions":                      encodeWith(encodeFeature("LineString", "[[0,0]]", "")),
		"neither part of a map nor marked":            encodeWith(encodeFeature("Polygon", "["+encodeBox(0, 0, 1, 1)+"]", "")),
		"the last equal to the first":                 encodeWith(encodeFeature("Polygon", "[[[0,0],[1,0],[1,1],[0,1]]]", `"flooded":true`)),
		`one position must have the role "end"`:       encodeWith(encodeFeature("Point", "[0,0]", `"role":"end"`)),
		"nested more than 32 deep":                    encodeWith(encodeFeature("Point", strings.Repeat("[", 100_000), "")),
		"nested 2 deep; expected 3":                   encodeWith(encodeFeature("Polygon", encodeBox(0, 0, 1, 1), `"flooded":true`)),
		"has no geometry":                             encodeWith(`{"properties":{"flooded":true},"geometry":null}`),
		`expected "truck", "car" or "foot"`:           append(encodeWith(road), `{"profile":"boat"}`...),
		`is both "car" and "foot"`:                    append(encodeWith(road), `{"profile":"car"}{"profile":"foot"}`...),
		"is PBF; convert it with":                     []byte("\x00\x00\x00\x0d\x0a\x09OSMHeader"),
		`the root element is "kml"`:                   []byte("<kml></kml>"),
		"XML at line 1 of document 1: unexpected EOF": []byte("<osm><node id='1' lat='0' lon='0'/>"),
		"the export is incomplete":                    append([]byte(`{"elements":[],"remark":"runtime error: Query timed out"}`), encodeWith(road)...),
		`"crs" is "urn:ogc:def:crs:epsg::4127"`:       append(encodeWith(road), `{"crs":{"type":"name","properties":{"name":"urn:ogc:def:crs:EPSG::4127"}},"features":[]}`...),
		`"exceededtransferlimit" is true`:             append(encodeWith(road), `{"features":[],"properties":{"exceededTransferLimit":true}}`...),
		`it has 0 features, and "numbermatched" is 7`: append(encodeWith(road), `{"features":[],"numberMatched":7}`...),
		"the compiled map is damaged":                 append(encodeWith(road), compileLayer(t, road, roadmap.Options{})[:30]...),
		"is truncated":                                encodeWith(encodeFeature("LineString", "[[0,0],[1,1]]", `"other_tags":"\"lanes\"=>\"2\",\"onew"`)),
		"named as a flood":                            append(encodeWith(road), `{"name":"flooded_roads","features":[`+road+"]}"...),
		`"GeometryCollection"`:                        encodeWith(encodeFeature("GeometryCollection", "[]", "")),
	} {
		guesttest.ExpectFailure(t, input, 1, message)
	}
}

// makeGrid returns a request across a jittered grid with random flooded and
// one-way roads, and its length by the Bellman-Ford algorithm.
func makeGrid(seed uint64, side, positionsPerRoad int) (input []byte, distance float64) {
	random := rand.New(rand.NewPCG(seed, 0))
	isUsed := map[point]bool{} // a repeated position would be a junction
	makePoint := func(x, y float64) point {
		for {
			p := point{math.Round(3e4+200*x+random.Float64()*3) / 1e4, math.Round(7e4+200*y+random.Float64()*3) / 1e4}
			if !isUsed[p] {
				isUsed[p] = true
				return p
			}
		}
	}
	junctions := make([]point, side*side)
	for index := range junctions {
		junctions[index] = makePoint(float64(index%side), float64(index/side))
	}
	type edge struct {
		from, to int
		length   float64
	}
	var edges []edge
	var features []string
	for from := range junctions {
		for _, step := range [][2]int{{1, 0}, {0, 1}} {
			if from%side+step[0] == side || from/side+step[1] == side {
				continue
			}
			to, line := from+step[0]+side*step[1], []point{junctions[from]}
			for index := 1; index < positionsPerRoad-1; index++ {
				fraction := float64(index) / float64(positionsPerRoad-1)
				line = append(line, makePoint(float64(from%side)+fraction*float64(step[0]), float64(from/side)+fraction*float64(step[1])))
			}
			line = append(line, junctions[to])
			properties := []string{`"flooded":true`, `"oneway":true`, `"oneway":-1`, "", "", "", "", ""}[random.IntN(8)]
			if properties == "" || properties == `"oneway":true` {
				edges = append(edges, edge{from, to, measurePath(line)})
			}
			if properties == "" || properties == `"oneway":-1` {
				edges = append(edges, edge{to, from, measurePath(line)})
			}
			features = append(features, encodeFeature("LineString", encodePoints(line...), properties))
		}
	}
	distances := slices.Repeat([]float64{math.Inf(1)}, len(junctions))
	distances[0] = 0
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, e := range edges {
			if distances[e.from]+e.length < distances[e.to] {
				distances[e.to], hasChanged = distances[e.from]+e.length, true
			}
		}
	}
	return encodeRequest(junctions[0], junctions[len(junctions)-1], features...), distances[len(distances)-1]
}

func checkGrid(t *testing.T, seed uint64, side, positionsPerRoad int) (hasRoute bool) {
	t.Helper()
	input, expected := makeGrid(seed, side, positionsPerRoad)
	if math.IsInf(expected, 1) {
		guesttest.ExpectFailure(t, input, 3, "no passable route")
		return false
	}
	properties, path := decodeRoute(t, guesttest.RequireOutput(t, input))
	if math.Abs(properties.Distance-expected) > 0.1 || math.Abs(measurePath(path)-expected) > 0.1 {
		t.Errorf("seed %d: distance is %v m on a path of %v m; expected %v m", seed, properties.Distance, measurePath(path), expected)
	}
	return true
}

func TestRandomNetworks(t *testing.T) {
	for seed := range uint64(100) {
		checkGrid(t, seed, 2+int(seed%9), 2+int(seed%3))
	}
}

func TestLargestNetwork(t *testing.T) {
	// 2 * 56 * 55 roads of 40 positions are just below the limit of a job's text input.
	if !checkGrid(t, 1, 56, 40) {
		t.Error("the network has no route, so the search ended early")
	}
	line := encodeFeature("LineString", "["+strings.Repeat("[0,0],[0,1],", 62_500)+"[1,1]]", "")
	input := encodeRequest(west, east, line, line)
	guesttest.ExpectFailure(t, input, 1, "more than 250000 positions")
}

func FuzzPlanRoute(f *testing.F) {
	f.Add(guesttest.LoadSample(f, "route"))
	grid, _ := makeGrid(1, 2, 2)
	f.Add(grid)
	for _, export := range makeExports() {
		f.Add(append([]byte(export), encodeRequest(west, east)...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var output bytes.Buffer
		if planRoute(bytes.NewReader(input), &output, "") != nil {
			return
		}
		if properties, path := decodeRoute(t, output.Bytes()); len(path) < 2 || math.Abs(properties.Distance-measurePath(path)) > 1 {
			t.Fatalf("distance %v m does not match the path %v", properties.Distance, path)
		}
	})
}
