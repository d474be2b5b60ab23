package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/mapfile"
	"cepheid.example/ceres/programs/internal/guesttest"
)

func compileLayer[T string | []byte](t *testing.T, content T, options roadmap.Options) []byte {
	t.Helper()
	layer, err := mapfile.Compile([]byte(content), options)
	if err != nil {
		t.Fatalf("compile %.200q: %v", content, err)
	}
	return layer.Content
}

var closuresRole = roadmap.Options{Role: roadmap.RoleClosures}

func TestEveryGeometryOfAClosureLayerBlocks(t *testing.T) {
	roads := compileLayer(t, encodeCollection(directRoad, detourRoad), roadmap.Options{})
	for _, properties := range []string{"", `"flooded":false`, `"blocked":false`, `"highway":"primary"`, `"role":"start"`,
		`"flooded":"partly","x":[{"y":1}]`} {
		for geometryType, coordinates := range map[string]string{
			"Point": "[0.002,0]", "LineString": "[[0.002,-0.001],[0.002,0.001]]",
			"Polygon": "[" + encodeBox(0.001, -0.001, 0.003, 0.001) + "]",
		} {
			closures := compileLayer(t, encodeCollection(encodeFeature(geometryType, coordinates, properties)), closuresRole)
			expectSteps(t, geometryType+properties, slices.Concat(roads, closures, encodeRequest(west, east)), detourSteps)
		}
	}
	bareNode := compileLayer(t, `<osm><node id="-1" lon="0.002" lat="0"/></osm>`, closuresRole)
	expectSteps(t, "node without tags", slices.Concat(encodeRequest(west, east), bareNode, roads), detourSteps)
}

func TestUnmarkedMapFeatureInALayerWithoutRoadsIsAskedAbout(t *testing.T) {
	for _, properties := range []string{`"natural":"water"`, `"emergency":"assembly_point"`, `"osm_id":7`} {
		area := encodeFeature("Polygon", "["+encodeBox(0.001, -0.001, 0.003, 0.001)+"]", properties)
		for _, layer := range []string{area, area + encodeFlood("Point", "[1,1]")} {
			expectQuestionAtPublication(t, []byte(layer), "geometry=unmarked")
			compileLayer(t, layer, roadmap.Options{Ignore: []string{"geometry=unmarked"}})
		}
	}
}

func TestPublishedFloodWithTheKeysOfAMapIsNotCrossed(t *testing.T) {
	box := "[" + encodeBox(0.001, -0.001, 0.003, 0.001) + "]"
	layer := compileLayer(t, encodeFeature("Polygon", box, `"emergency":"flood"`), roadmap.Options{})
	expectSteps(t, "emergency=flood", append(encodeRequest(west, east, directRoad, detourRoad), layer...), detourSteps)
	expectQuestionAtPublication(t, []byte(encodeFeature("Polygon", box, `"created_by":"Ana"`)), "geometry=polygon")
}

func TestBareGeometryIsAClosure(t *testing.T) {
	polygon := `{"coordinates":[` + encodeBox(0.001, -0.001, 0.003, 0.001) + `],"type":"Polygon"}`
	for _, geometry := range []string{polygon, `{"type":"GeometryCollection","geometries":[` + polygon + "]}",
		`{"type":"Point","coordinates":[0.002,0]}`} {
		if !mapfile.IsMap([]byte(geometry)) {
			t.Errorf("%s is not taken for a map", geometry)
		}
		expectSteps(t, geometry, append(encodeRequest(west, east, directRoad, detourRoad),
			compileLayer(t, geometry, closuresRole)...), detourSteps)
		expectQuestion(t, append(encodeRequest(west, east, directRoad), geometry...), "geometry")
	}
}

func TestRadiusClosesNoLessThanItsPoint(t *testing.T) {
	for _, radius := range []int{0, 5, 30, 45, 100} {
		point := encodeFeature("Point", "[0.002,-0.0004]", fmt.Sprintf(`"blocked":true,"radius_m":%d`, radius))
		expectSteps(t, point, encodeRequest(west, east, directRoad, detourRoad, point), detourSteps)
	}
}

func TestPathBesideAPointDoesNotKeepItsRoadOpen(t *testing.T) {
	path := encodeFeature("LineString", "[[0,-0.0003],[0.004,-0.0003]]", `"highway":"path"`)
	for position, expectedSteps := range map[string]float64{
		"[0.002,-0.00025]": detourSteps, "[0.002,-0.0004]": detourSteps, "[0.002,-0.0003]": directSteps, "[0.002,-0.0005]": directSteps,
	} {
		expectSteps(t, position, encodeRequest(west, east, directRoad, detourRoad, path, encodeFlood("Point", position)), expectedSteps)
	}
}

func TestLayerOfClosuresHasNoStopsOrProfile(t *testing.T) {
	layer := compileLayer(t, string(encodeRequest(east, west, encodeFlood("Point", "[0.002,0]")))+`{"profile":"foot"}`,
		roadmap.Options{})
	expectSteps(t, "another trip", slices.Concat(layer, encodeRequest(west, east, directRoad, detourRoad),
		[]byte(`{"profile":"car"}`)), detourSteps)
}

func TestMirrorImageOfAFloodInTheSameCountryIsNotSwapped(t *testing.T) {
	road := encodeFeature("LineString", "[[6,9],[6.004,9]]", `"highway":"primary"`)
	near, mirrored := encodeFlood("Polygon", "["+encodeBox(6, 9.01, 6.01, 9.02)+"]"),
		encodeFlood("Polygon", "["+encodeBox(8.99, 6, 9.01, 6.01)+"]")
	for floods, expectedCode := range map[string]uint32{near + mirrored: 0, mirrored: 3} {
		input := append(encodeRequest(point{6, 9}, point{6.004, 9}, road), compileLayer(t, floods, closuresRole)...)
		if result := guesttest.RunJob(t, input); result.ExitCode != expectedCode {
			t.Errorf("%s gave the exit code %d and %s; expected %d", floods, result.ExitCode, result.Stderr, expectedCode)
		}
	}
}

func TestLayersCombineInEveryFormAndOrder(t *testing.T) {
	restricted := `<osm><node id="1" lon="0" lat="0"/><node id="2" lon="0.001" lat="0"/><node id="3" lon="0.003" lat="0"/><node id="4" lon="0.004" lat="0"/>` +
		encodeWay(1, 1, 2) + encodeWay(2, 2, 3) + encodeWay(3, 3, 4) + encodeRestriction("from:way:1 via:way:2 to:way:3",
		"restriction=no_straight_on") + "</osm>"
	bridge := encodeFeature("LineString", "[[0.002,-0.001],[0.002,0],[0.002,0.002]]", `"highway":"primary","bridge":"yes"`)
	for name, test := range map[string]struct {
		first, second string
		expectedSteps float64
	}{
		"two tiles": {encodeCopy(0, `"highway":"primary"`), detourRoad, directSteps},
		"closed copy": {directRoad + detourRoad,
			encodeFeature("LineString", "[[0.002,0],[0,0]]", `"highway":"residential","access":"no"`), detourSteps},
		"turn restriction": {restricted, detourRoad, detourSteps},
		"barrier in a tile": {encodeCollection(encodeFeature("Point", "[0.002,0]", `"barrier":"bollard"`), directRoad),
			detourRoad, detourSteps},
		"layer of barriers": {directRoad + detourRoad,
			encodeFeature("Point", "[0.002,0]", `"@id":"node/7","barrier":"bollard"`), detourSteps},
		"marked flood": {directRoad + detourRoad, encodeFlood("Point", "[0.002,0]"), detourSteps},
		"bridge over a road": {
			encodeFeature("LineString", "[[0,0],[0.002,0],[0.003,0]]", `"highway":"primary"`) + bridge,
			encodeFeature("LineString", "[[0.002,-0.001],[0.004,-0.001],[0.004,0]]", `"highway":"primary"`), noRoute,
		},
	} {
		for _, first := range [][]byte{[]byte(test.first), compileLayer(t, test.first, roadmap.Options{})} {
			for _, second := range [][]byte{[]byte(test.second), compileLayer(t, test.second, roadmap.Options{})} {
				expectSteps(t, name, slices.Concat(first, second, encodeRequest(west, east)), test.expectedSteps)
				expectSteps(t, name+" reversed", slices.Concat(encodeRequest(west, east), second, first), test.expectedSteps)
			}
		}
	}
}

func TestClosuresFollowAMapInUTF16(t *testing.T) {
	text := "\ufeff" + string(encodeRequest(west, east,
		strings.Replace(directRoad, `"highway"`, `"name":"Rua 🌊","highway"`, 1), detourRoad)) + "\r\n"
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		var input []byte
		for _, unit := range utf16.Encode([]rune(text)) {
			input = order.AppendUint16(input, unit)
		}
		expectSteps(t, order.String(), input, directSteps)
		expectSteps(t, order.String()+" with closures",
			append(input, compileLayer(t, encodeFlood("Point", "[0.002,0]"), closuresRole)...), detourSteps)
	}
}

func TestAnswersSettleAColumn(t *testing.T) {
	const depths = `"water_cm":120`
	for _, test := range []struct {
		direct, others string
		options        roadmap.Options
		expectedSteps  float64
	}{
		{depths, `"water_cm":0`, roadmap.Options{Closes: []string{"water_cm=120"}}, detourSteps},
		{depths, `"water_cm":10`, roadmap.Options{Closes: []string{"Water_CM>30"}}, detourSteps},
		{depths, `"water_cm":200`, roadmap.Options{Closes: []string{"water_cm>120"}}, directSteps},
		{depths, `"water_cm":10`, roadmap.Options{Closes: []string{"water_cm=120.0"}, Ignore: []string{"water_cm"}},
			detourSteps},
		{depths, `"water_cm":10`, roadmap.Options{Ignore: []string{"water_cm"}}, directSteps},
		{`"is_passabl":"no"`, `"is_passabl":true`, roadmap.Options{Closes: []string{"is_passabl=false"}}, detourSteps},
		{`"cut":"2027-01-09"`, `"lanes":2`, roadmap.Options{Closes: []string{"cut=*"}}, detourSteps},
		{`"note":"bridge washed out"`, `"note":"gravel"`, roadmap.Options{Ignore: []string{"note"}}, detourSteps},
		{`"note":"closed ditch"`, `"lanes":2`, roadmap.Options{Ignore: []string{"note=closed ditch"}}, directSteps},
	} {
		input := encodeAnnotatedMap(test.direct, 3, test.others)
		expectSteps(t, fmt.Sprint(test), compileLayer(t, input, test.options), test.expectedSteps)
		var arguments []string
		for _, answer := range test.options.Closes {
			arguments = append(arguments, "--closes="+answer)
		}
		for _, answer := range test.options.Ignore {
			arguments = append(arguments, "--ignore="+answer)
		}
		var output bytes.Buffer
		if err := planRoute(bytes.NewReader(input), &output, "", arguments...); err != nil {
			t.Errorf("%v as arguments: %v", test, err)
		} else if properties, _ := decodeRoute(t, output.Bytes()); math.Round(properties.Distance/metresPerStep) != test.expectedSteps {
			t.Errorf("%v as arguments gave %v m", test, properties.Distance)
		}
	}
	// Naming one depth says nothing about another.
	_, err := mapfile.Compile(encodeAnnotatedMap(depths, 3, `"water_cm":80`),
		roadmap.Options{Closes: []string{"water_cm=120"}})
	if questions, _ := errors.AsType[*roadmap.QuestionError](err); questions == nil ||
		fmt.Sprint(questions.Questions[0].Values, questions.Questions[0].FeatureCount) != "[80] 3" {
		t.Errorf("a column with another depth gave %v; expected a question about the 3 roads with 80", err)
	}
}

func TestErrorsNameTheRoadAndTheClosure(t *testing.T) {
	roads := compileLayer(t, encodeFeature("LineString", "[[34.7,-19.6],[34.71,-19.6]]",
		`"highway":"primary","name":"Low Road"`)+
		encodeFeature("LineString", "[[34.71,-19.6],[34.71,-19.602]]",
			`"highway":"service","access":"private","name":"Mill Lane"`), roadmap.Options{})
	closures := compileLayer(t, encodeFeature("Point", "[34.705,-19.6]", `"name":"Culvert"`),
		roadmap.Options{Role: roadmap.RoleClosures, Label: "floods"})
	for end, expected := range map[string]string{
		"-19.6,34.71":   `is closed on "Low Road" near -19.6,34.705 (floods "Culvert"), and no detour is open`,
		"-19.6,34.705":  `the end at -19.6,34.705 is flooded or blocked, or a closure lies between it and the nearest road (floods "Culvert")`,
		"-19.602,34.71": `is on or near "Mill Lane", which is closed to the profile; the nearest position for the profile "truck" is -19.6,34.71 on "Low Road"`,
		"34.71,-19.6":   "as latitude and longitude, the map reaches from -19.602,34.7 to -19.6,34.71",
	} {
		err := planRoute(bytes.NewReader(slices.Concat(roads, closures)), &bytes.Buffer{}, "", "--from=-19.6,34.7", "--to="+end)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the route to %s gave %v; expected %s", end, err, expected)
		}
	}
}

func TestOutputNamesTheVersionOfTheClosures(t *testing.T) {
	var output bytes.Buffer
	err := planRoute(bytes.NewReader(encodeRequest(west, east, directRoad)), &output, "sha256:01")
	if expected := `"closures_version":"sha256:01"`; err != nil || !strings.Contains(output.String(), expected) {
		t.Errorf("the output is %s with %v; expected %s", &output, err, expected)
	}
}

func TestLargestInputFitsBesideTheModule(t *testing.T) {
	module, err := programs.Load("route")
	if err != nil || len(module)+roadmap.MaxInputSize > model.MaxPayloadSize {
		t.Errorf("the module has %d bytes, with %v; expected at most %d", len(module), err,
			model.MaxPayloadSize-roadmap.MaxInputSize)
	}
}

// makeDistrict returns a grid of side by side junctions, 80 m apart, with two bends in each street.
func makeDistrict(side int) (roads []byte, corner point) {
	random := rand.New(rand.NewPCG(1, 0))
	const spacing = 0.00072
	for index := range 2 * side {
		line := make([]point, 3*side-2)
		for step := range line {
			across := float64(index/2) * spacing
			if step%3 != 0 {
				across += (random.Float64() - 0.5) * spacing / 10
			}
			line[step][index%2], line[step][1-index%2] = float64(step)*spacing/3, across
		}
		roads = append(roads, encodeFeature("LineString", encodePoints(line...),
			fmt.Sprintf(`"highway":"residential","name":"Street %d"`, index))...)
	}
	return roads, point{float64(side-1) * spacing, float64(side-1) * spacing}
}

// The roads have nearly graph.MaxEdgeCount edges, and the closures fill their share of the input with the largest polygons.
func TestLargestLayersFitAJob(t *testing.T) {
	side := int(math.Sqrt(graph.MaxEdgeCount / 2))
	district, corner := makeDistrict(side)
	layer, err := mapfile.Compile(district, roadmap.Options{})
	if err != nil || layer.Summary.RoadKilometres < 10_000 {
		t.Fatalf("the district gave %v and %+v; expected over 10,000 km", err, layer)
	}
	ring := make([]point, 119_000)
	for index := range ring {
		sin, cos := math.Sincos(2 * math.Pi * float64(index%(len(ring)-1)) / float64(len(ring)-1))
		radius := corner[0]/4 + float64(index%2*min(1, len(ring)-1-index))/1e5
		ring[index] = point{corner[0]/2 + radius*cos, corner[0]/2 + radius*sin}
	}
	lake := compileLayer(t, encodeFeature("Polygon", "["+encodePoints(ring...)+"]", ""), closuresRole)
	properties, path := decodeRoute(t, guesttest.RequireOutput(t,
		slices.Concat(layer.Content, lake, lake, encodeRequest(west, corner))))
	straightLength := 2 * measureArc(west, point{corner[0], 0})
	if properties.Distance < straightLength || properties.Distance > 1.01*straightLength ||
		slices.ContainsFunc(path, func(p point) bool { return math.Hypot(p[0]-corner[0]/2, p[1]-corner[0]/2) < corner[0]/4 }) {
		t.Errorf("the route has %v m; expected a little over %.0f m around the lake", properties.Distance, straightLength)
	}
	district, _ = makeDistrict(side + 2)
	if _, err = mapfile.Compile(district, roadmap.Options{}); err == nil || !strings.Contains(err.Error(), "--bbox") {
		t.Errorf("a larger district gave %v; expected the limit", err)
	}
}
