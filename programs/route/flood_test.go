package main

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

func encodeFlood(geometryType, coordinates string) string {
	return encodeFeature(geometryType, coordinates, `"flooded":true`)
}

func TestFloodShapes(t *testing.T) {
	// 0.00001 degrees are 1.1 m.
	for _, test := range []struct {
		name, flood   string
		expectedSteps float64
	}{
		{"exact copy", encodeFlood("LineString", "[[0,0],[0.002,0],[0.004,0]]"), detourSteps},
		{"reversed copy with other vertices", encodeFlood("LineString", "[[0.004,0],[0.0013,0],[0,0]]"), detourSteps},
		{"partial copy", encodeFlood("LineString", "[[0.001,0],[0.00105,0]]"), detourSteps},
		{"copy 3 m aside", encodeFlood("LineString", "[[0,0.00003],[0.004,0.00003]]"), detourSteps},
		{"copy 17 m aside", encodeFlood("LineString", "[[0,-0.00015],[0.004,-0.00015]]"), detourSteps},
		{"copy that overshoots the junctions", encodeFlood("LineString", "[[-0.00004,0.00002],[0.002,-0.00005],[0.00403,0.00004]]"), detourSteps},
		{"copy that leaves the road", encodeFlood("LineString", "[[0.001,0.00005],[0.002,0.00005],[0.002,0.001]]"), detourSteps},
		{"stroke across", encodeFlood("LineString", "[[0.001,-0.001],[0.001,0.00002]]"), detourSteps},
		{"stroke through a vertex", encodeFlood("MultiLineString", "[[[0.002,-0.001],[0.002,0],[0.002,0.001]]]"), detourSteps},
		{"stroke across both roads", encodeFlood("LineString", "[[0.001,-0.001],[0.001,0.003]]"), noRoute},
		{"flooded river", encodeFeature("LineString", "[[0.001,-0.001],[0.001,0.001]]", `"waterway":"river","flooded":true`), detourSteps},
		{"flooded side road", encodeFlood("LineString", "[[0.002,0],[0.002,0.001]]"), directSteps},
		{"flooded fork", encodeFlood("LineString", "[[0,0],[0.0003,0.00015],[0.002,0.001]]"), directSteps},
		{"line 110 m aside", encodeFlood("LineString", "[[0,-0.001],[0.004,-0.001]]"), directSteps},
		{"point", encodeFlood("Point", "[0.001,0.0001]"), detourSteps},
		{"circle", encodeFeature("Point", "[0.002,-0.001]", `"flooded":true,"radius":120`), detourSteps},
		{"circle beside the road", encodeFeature("Point", "[0.002,-0.001]", `"flooded":true,"radius":100`), directSteps},
		{"outline around the roads", encodeFlood("LineString", encodeBox(-1, -1, 1, 1)), noRoute},
		{"second polygon", encodeFlood("MultiPolygon", "[["+encodeBox(1, 1, 2, 2)+"],["+encodeBox(0.001, -0.001, 0.002, 0.001)+"]]"), detourSteps},
		{"overlapping polygons", encodeFlood("MultiPolygon", "[["+encodeBox(-1, -1, 1, 1)+"],["+encodeBox(-2, -2, 2, 2)+"]]"), noRoute},
	} {
		expectSteps(t, test.name, encodeRequest(west, east, directRoad, detourRoad, test.flood), test.expectedSteps)
	}
}

func TestFloodsBetweenEndpointAndRoad(t *testing.T) {
	camp := point{0.002, -0.002}
	for _, test := range []struct {
		name, flood   string
		expectedSteps float64
	}{
		{"inside an area", encodeFlood("Polygon", "["+encodeBox(0.001, -0.003, 0.003, -0.001)+"]"), noRoute},
		{"beyond an area", encodeFlood("Polygon", "["+encodeBox(0.001, -0.0015, 0.003, -0.001)+"]"), noRoute},
		{"on an island", encodeFlood("Polygon", "["+encodeBox(0, -0.004, 0.004, -0.0005)+","+encodeBox(0.001, -0.003, 0.003, -0.001)+"]"), noRoute},
		{"beyond a line", encodeFlood("LineString", "[[0,-0.001],[0.004,-0.001]]"), noRoute},
		{"nearest to a flooded road", encodeFlood("LineString", "[[0,0],[0,-0.003],[0.004,-0.003]]"), noRoute},
		{"at a point", encodeFlood("Point", "[0.002,-0.002]"), noRoute},
		{"beside an area", encodeFlood("Polygon", "["+encodeBox(0.0025, -0.003, 0.003, -0.001)+"]"), 2},
	} {
		expectSteps(t, "end "+test.name, encodeRequest(west, camp, directRoad, test.flood), test.expectedSteps)
		expectSteps(t, "start "+test.name, encodeRequest(camp, west, directRoad, test.flood), test.expectedSteps)
	}
	flood := encodeFlood("Polygon", "["+encodeBox(0.0015, -0.001, 0.0018, 0.001)+"]")
	expectSteps(t, "dry part of a flooded segment", encodeRequest(west, point{0.001, 0}, flood, directRoad), 1)
	expectSteps(t, "beyond the flooded part", encodeRequest(point{0.001, 0}, point{0.0019, 0}, flood, directRoad), noRoute)
}

func TestMarkings(t *testing.T) {
	encodeInput := func(properties string) []byte {
		return encodeRequest(west, east, directRoad, detourRoad, encodeFeature("LineString", encodePoints(west, east), properties))
	}
	for _, properties := range []string{
		`"FLOODED ":" Yes"`, `"is_flooded":1`, `"isFlooded":true`, `"Flooded?":"Y"`, `"flood":"x"`, `"inundated":"TRUE"`, `"inundado":"sim"`,
		`"status":"Flooded"`, `"road_status":"closed"`, `"condition":"washed out"`, `"hazard":"flood"`, `"closed":true`, `"impassable":"yes"`,
		`"passable":"no"`, `"flood_depth_m":0.4`, `"water_depth":"40 cm"`, `"tags":{"flooded":"yes"}`, `"other_tags":"\"flooded\"=>\"yes\""`,
		`"flooded":true,"passable":true`, `"flooded":true,"flooded":false`, `"flooded":true,"flood_date":"2027-01-08"`,
	} {
		expectSteps(t, properties, encodeInput(properties), detourSteps)
	}
	for _, properties := range []string{
		`"flooded":"no"`, `"flooded":null`, `"flooded":""`, `"status":"not flooded"`, `"status":"open"`, `"flood_depth":0`,
		`"hazard_type":"flood"`, `"source":"flood survey"`, `"flood_prone":"yes"`, `"name":"Flood Street"`, `"blocked":false,"note":"flooded last week"`,
	} {
		expectSteps(t, properties, encodeInput(`"highway":"primary",`+properties), directSteps)
	}
	for _, properties := range []string{
		`"flooded":"partly"`, `"flooded":2`, `"flooded":{"depth":1}`, `"floded":true`, `"flood_level":"high"`, `"status":"partly flooded"`,
		`"ref":"flooded section"`, `"note":"flooded near the school"`, `"water_depth":"knee"`, `"passable":"4x4 only"`,
	} {
		guesttest.ExpectFailure(t, encodeInput(`"name":"low road",`+properties), 1, `features[2] ("low road") at 0,0: `)
	}
}

func TestTextThatIsNoMarking(t *testing.T) {
	roads := `{"name":"beira_flood_roads","features":[` + directRoad + "]}"
	trip := encodeCollection(encodeFeature("Point", "[0,0]", `"role":"start","status":"closed"`),
		encodeFeature("Point", "[0.004,0]", `"role":"end","description":"camp of flooded villages"`))
	expectSteps(t, "names of a layer and of sites", []byte(roads+trip), directSteps)
}

func TestCopyAmongOtherRoads(t *testing.T) {
	parallel := encodeFeature("LineString", "[[0,0],[0,0.0001],[0.004,0.0001],[0.004,0]]", `"highway":"service"`)
	for name, test := range map[string]struct {
		flood         string
		expectedSteps float64
	}{
		"exact copy beside a dry road":    {"[[0,0],[0.004,0]]", 4.2},
		"rounded copy beside a dry road":  {"[[0.000004,0.000004],[0.004,-0.000004]]", 4.2},
		"copy nearer to the other road":   {"[[0.0005,0.00008],[0.0035,0.00008]]", detourSteps},
		"closed copy inside the two ways": {encodeBox(0.0005, 0.00002, 0.0035, 0.00008), detourSteps},
	} {
		expectSteps(t, name, encodeRequest(west, east, directRoad, parallel, detourRoad, encodeFlood("LineString", test.flood)), test.expectedSteps)
	}
	// The first segment of the flooded road is 5.6 m long and leads to a side road.
	road := encodeFeature("MultiLineString", "[[[0,0],[0.00005,0],[0.004,0]],[[0.00005,0],[0.00005,-0.001]]]", "")
	flood := encodeFlood("LineString", "[[0,0],[0.002,0.00008],[0.004,0]]")
	expectSteps(t, "short first segment", encodeRequest(point{0, 0.001}, point{0.00005, -0.001}, road, detourRoad, flood), noRoute)
}

func TestDisplacedCopies(t *testing.T) {
	// The copy of a 9 m bridge is exactly on a parallel road, 9 m to the north.
	bridge := encodeFeature("MultiLineString", "[[[0,0],[0.002,0]],[[0.002,0],[0.00208,0]],[[0.00208,0],[0.004,0]],[[0.0015,0.00008],[0.0025,0.00008]]]", `"highway":"primary"`)
	expectSteps(t, "copy on another road", encodeRequest(west, east, bridge, detourRoad, encodeFlood("LineString", "[[0.00204,0.00008],[0.00212,0.00008]]")), detourSteps)
	// The first 7 m of the flooded road join two other roads, and its copy begins 10 m along it.
	roads := encodeFeature("MultiLineString", "[[[0,0.001],[0,0]],[[0,0],[0.00006,0],[0.004,0]],[[0.00006,0],[0.00006,-0.001]]]", "")
	expectSteps(t, "copy displaced along the road", encodeRequest(point{0, 0.001}, point{0.00006, -0.001}, roads, encodeFlood("LineString", "[[0.00009,0],[0.00409,0]]")), noRoute)
}

func TestClosureThatMissesItsRoadBlocksIt(t *testing.T) {
	for name, flood := range map[string]string{
		"point 33 m aside":           encodeFlood("Point", "[0.001,0.0003]"),
		"point 220 m aside":          encodeFlood("Point", "[0.001,-0.002]"),
		"line 33 m aside":            encodeFlood("LineString", "[[0,-0.0003],[0.004,-0.0003]]"),
		"stroke that ends 3 m short": encodeFlood("LineString", "[[0.001,-0.001],[0.001,-0.00003]]"),
	} {
		expectSteps(t, name, encodeRequest(west, east, directRoad, detourRoad, flood), detourSteps)
	}
	road, swapped := encodeFeature("LineString", "[[34,-19],[34.1,-19]]", ""), encodeFlood("Polygon", "["+encodeBox(-19.1, 34.04, -18.9, 34.06)+"]")
	expectSteps(t, "swapped axes", encodeRequest(point{34, -19}, point{34.1, -19}, road, swapped), noRoute)
}

// makeFloodedRows returns 200 rows of 500 segments, a dry detour around them, and floods of one kind on all rows.
// Comparing each flood edge with each segment would take at least 3*10^8 steps, beyond a job's time limit.
func makeFloodedRows(kind string) []byte {
	const rowCount, columnCount = 200, 500
	makePoint := func(x, y float64) point { return point{math.Round(100*x) / 1e5, math.Round(100*y) / 1e5} }
	features := []string{encodeFeature("LineString", encodePoints(west, makePoint(0, -1), makePoint(columnCount, -1), makePoint(columnCount, 0)), "")}
	var comb []point
	for row := range rowCount {
		var line, shifted []point
		y := float64(row)
		for column := range columnCount + 1 {
			x := float64(column)
			line, shifted = append(line, makePoint(x, y)), append(shifted, makePoint(x, y+0.03))
			switch isInterior := column > 0 && column < columnCount; {
			case isInterior && kind == "points" && column%5 == 0:
				features = append(features, encodeFlood("Point", fmt.Sprintf("[%v,%v]", line[column][0], line[column][1])))
			case isInterior && kind == "polygons" && column%8 == 0:
				features = append(features, encodeFlood("Polygon", "["+encodePoints(line[column], makePoint(x, y+0.5), makePoint(x+0.5, y), line[column])+"]"))
			case row == 0 && kind == "comb" && column > 0 && column < columnCount-1:
				for tooth := range 6 {
					comb = append(comb, makePoint(x+float64(tooth)/6, float64(tooth%2*rowCount)-0.5))
				}
			}
		}
		features = append(features, encodeFeature("LineString", encodePoints(line...), ""))
		if kind == "lines" && row%2 == 0 {
			features = append(features, encodeFlood("LineString", encodePoints(shifted...)))
		}
	}
	if kind == "comb" {
		features = append(features, encodeFlood("Polygon", "["+encodePoints(slices.Concat(comb, comb[:1])...)+"]"))
	}
	return encodeRequest(west, makePoint(columnCount, 0), features...)
}

func TestManyFloodsOnManyRoads(t *testing.T) {
	for _, kind := range []string{"points", "lines", "polygons", "comb"} {
		expectSteps(t, kind, makeFloodedRows(kind), 502)
	}
}

func TestPointThatIsFarFromEveryRoadIsAskedAbout(t *testing.T) {
	encodeWithPoint := func(position string) []byte {
		return encodeRequest(west, east, directRoad, detourRoad, encodeFlood("Point", position))
	}
	input := encodeWithPoint("[0.001,-0.003]")
	guesttest.ExpectFailure(t, input, 1, "more than 250 m from every road")
	if result := guesttest.RunJob(t, input, "--ignore=geometry=offroad"); result.ExitCode != 0 {
		t.Errorf("with the answer, the exit code is %d: %s", result.ExitCode, result.Stderr)
	}
	guesttest.ExpectFailure(t, encodeWithPoint("[0.001,-0.1]"), 1, "more than 250 m from every road")
}

func TestClosureOutsideTheMapIsAskedAbout(t *testing.T) {
	start, end := point{34.7, -19.6}, point{34.704, -19.6}
	road := encodeFeature("LineString", encodePoints(start, end), `"highway":"primary"`)
	encodeArea := func(longitude, latitude float64) string {
		return encodeFlood("Polygon", "["+encodeBox(longitude-0.001, latitude-0.001, longitude+0.001, latitude+0.001)+"]")
	}
	near, distant := encodeArea(34.702, -19.61), encodeArea(35.5, -18)
	for _, closures := range [][]string{
		{distant}, {near, encodeArea(34.702, 19.6)}, {near, encodeArea(-34.702, -19.6)}, {near, encodeArea(19.6, 34.702)},
		{near, encodeFlood("LineString", "[[34.701,19.6],[34.703,19.6]]")},
		{near, encodeFeature("Point", "[34.702,-18.6]", `"flooded":true,"radius_m":100`)},
	} {
		input := encodeRequest(start, end, append(closures, road)...)
		expectQuestion(t, input, "bbox")
		if result := guesttest.RunJob(t, input, "--ignore=bbox"); result.ExitCode != 0 {
			t.Errorf("with the answer, the exit code is %d: %s", result.ExitCode, result.Stderr)
		}
	}
	guesttest.ExpectFailure(t, encodeRequest(start, end, road, encodeFlood("Point", "[34.702,19.6]")), 1, "the closure at 19.6,34.702")
	guesttest.RequireOutput(t, encodeRequest(start, end, road, near, distant))
}

func TestFloodWithTheKeysOfAMapIsNotCrossed(t *testing.T) {
	encodeInputs := func(tags string) [][]byte {
		area := encodeFeature("Polygon", "["+encodeBox(0.001, -0.001, 0.003, 0.001)+"]", encodeTags(tags))
		return [][]byte{
			encodeRequest(west, east, directRoad, detourRoad, area),
			append(encodeRequest(west, east, directRoad, detourRoad), encodeCollection(area)...),
		}
	}
	for _, tags := range []string{"natural=water,water=flood", "emergency=flood", "boundary=flood", "landuse=Flooded area"} {
		for _, input := range encodeInputs(tags) {
			expectSteps(t, tags, input, detourSteps)
		}
	}
	for _, input := range encodeInputs("created_by=Ana") {
		guesttest.ExpectFailure(t, input, 1, "neither part of a map nor marked")
	}
	for _, tags := range []string{"natural=water,water=river", "boundary=administrative,created_by=JOSM"} {
		for _, input := range encodeInputs(tags) {
			expectSteps(t, tags, input, directSteps)
		}
	}
}
