package mapfile

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/roadmap"
)

var closuresRole = roadmap.Options{Role: roadmap.RoleClosures}

// readFixture returns a file of testdata, whose README says how it was made.
func readFixture(tb testing.TB, name string) []byte {
	tb.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		tb.Fatal(err)
	}
	return content
}

func requireLayer(t *testing.T, content []byte, options roadmap.Options) *roadmap.Layer {
	t.Helper()
	layer, err := Compile(content, options)
	if err != nil || !IsMap(content) {
		t.Fatalf("%.100q gave %v, and IsMap %v", content, err, IsMap(content))
	}
	return layer
}

func expectRefusal(t *testing.T, content []byte, options roadmap.Options, message string) {
	t.Helper()
	if _, err := Compile(content, options); err == nil || !strings.Contains(err.Error(), message) {
		t.Errorf("%.100q gave %v; expected %q", content, err, message)
	}
}

func makeArchive(files map[string][]byte) []byte {
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		member, _ := archive.Create(name)
		_, _ = member.Write(files[name])
	}
	archive.Close()
	return buffer.Bytes()
}

func compress(content []byte) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write(content)
	writer.Close()
	return buffer.Bytes()
}

func TestEveryFormOfAnExtractCompilesAlike(t *testing.T) {
	text := readFixture(t, "village.osm")
	expected := requireLayer(t, text, roadmap.Options{})
	if s := expected.Summary; expected.Role != roadmap.RoleRoads || !expected.IsSourceEquivalent ||
		s.TurnRestrictionCount != 1 || s.ClosureCount != 1 || s.RoadKilometres != 5.4 {
		t.Fatalf("the XML gave %+v", expected)
	}
	for name, content := range map[string][]byte{
		"PBF": readFixture(t, "village.osm.pbf"), "PBF without compression and dense nodes": readFixture(t,
			"village-plain.osm.pbf"),
		"gzip": compress(text), "zip": makeArchive(map[string][]byte{"maps/village.osm": text,
			"__MACOSX/maps/._village.osm": {0}}),
	} {
		if layer := requireLayer(t, content, roadmap.Options{}); !bytes.Equal(layer.Content, expected.Content) ||
			layer.IsSourceEquivalent {
			t.Errorf("%s gave %+v; expected the content of the XML", name, layer)
		}
	}
	if layer := requireLayer(t, expected.Content, roadmap.Options{Role: roadmap.RoleRoads}); !bytes.Equal(layer.Content,
		expected.Content) {
		t.Error("a compiled layer has changed")
	}
}

func TestBoundsClipAnExtract(t *testing.T) {
	extract := readFixture(t, "village.osm.pbf")
	if s := requireLayer(t, extract, roadmap.Options{Bounds: "34.69, -19.601, 34.705, -19.599"}).Summary; s.RoadKilometres != 1 || s.TurnRestrictionCount != 0 {
		t.Errorf("the box gave %+v; expected the one segment that reaches into it", s)
	}
	expectRefusal(t, extract, roadmap.Options{Bounds: "-19.7,34.6,-19.5,34.8"},
		"no road inside --bbox -19.7,34.6,-19.5,34.8, which is WEST,SOUTH,EAST,NORTH")
	for _, bounds := range []string{"1,2,3", "35,-19,34,-18", "34,-19,35,NaN", "34,-19,35,91"} {
		expectRefusal(t, extract, roadmap.Options{Bounds: bounds}, "expected WEST,SOUTH,EAST,NORTH")
	}
}

func TestBoundsKeepTheClosuresOfEveryKeptSegment(t *testing.T) {
	const format = `{"type":"Feature","properties":{%s},"geometry":{"type":%q,"coordinates":%s}}`
	for east, expected := range map[float64][2]float64{0.04: {5.6, 1}, 0.3: {1.1, 0}} {
		content := fmt.Appendf(nil, format, `"highway":"primary"`, "LineString", fmt.Sprintf("[[-0.01,0],[0,0],[%v,0]]", east))
		content = fmt.Appendf(content, format, `"flooded":true`, "Point", fmt.Sprintf("[%v,0]", east))
		layer := requireLayer(t, content, roadmap.Options{Bounds: "-0.02,-0.01,0.001,0.01"})
		if s := layer.Summary; [2]float64{s.RoadKilometres, float64(s.ClosureCount)} != expected ||
			len(layer.Notices)+s.ClosureCount != 1 {
			t.Errorf("a road to %v gave %v and %q; expected %v km and closures, and a notice for one that is left out", east, s,
				layer.Notices, expected)
		}
	}
}

func TestTruncatedFileIsRefused(t *testing.T) {
	for name, content := range map[string][]byte{
		"PBF": readFixture(t, "village.osm.pbf"), "XML": bytes.TrimSpace(readFixture(t, "village.osm")),
		"gzip": compress(readFixture(t, "village.osm")),
		"KML":  bytes.TrimSpace(readFixture(t, "flood.kml")), "GeoJSON": bytes.TrimSpace(readFixture(t, "flood.geojson")),
	} {
		acceptedCount := 0
		for size := range len(content) {
			if _, err := Compile(content[:size], closuresRole); err == nil {
				acceptedCount++
			}
		}
		// PBF has no trailer, so a cut exactly after its header, its nodes or its ways looks like a smaller file.
		if expected := map[string]int{"PBF": 3}[name]; acceptedCount != expected {
			t.Errorf("%d prefixes of the %s file were accepted; expected %d", acceptedCount, name, expected)
		}
	}
}

func readShapefile(t *testing.T, stem string) map[string][]byte {
	return map[string][]byte{"x/flood.SHP": readFixture(t, stem+".shp"), "x/Flood.dbf": readFixture(t, stem+".dbf"),
		"x/flood.prj": readFixture(t, stem+".prj")}
}

// parseNumbers returns the coordinates of compiled closures in order of size, because the formats orient rings differently.
func parseNumbers(t *testing.T, layer *roadmap.Layer) (numbers []float64, structure string) {
	t.Helper()
	text, err := roadmap.FormatGeoJSON(layer.Content)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range numberPattern.FindAll(text, -1) {
		number, _ := strconv.ParseFloat(string(match), 64)
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	return numbers, numberPattern.ReplaceAllString(string(text), "0")
}

var numberPattern = regexp.MustCompile(`-?[0-9.]+`)

func TestEveryFormOfAFloodExtentCompilesAlike(t *testing.T) {
	expectedNumbers, expectedStructure := parseNumbers(t, requireLayer(t, readFixture(t, "flood.geojson"), closuresRole))
	layers := map[string]*roadmap.Layer{
		"KML": requireLayer(t, readFixture(t, "flood.kml"), closuresRole),
		"KMZ": requireLayer(t, makeArchive(map[string][]byte{
			"doc.kml":          []byte("<kml><NetworkLink><Link><href>layers/flood.kml</href></Link></NetworkLink></kml>"),
			"layers/flood.kml": readFixture(t, "flood.kml"),
		}), closuresRole),
	}
	for _, stem := range []string{"flood-degrees", "flood-utm", "flood-mercator"} {
		layers[stem+".zip"] = requireLayer(t, makeArchive(readShapefile(t, stem)), closuresRole)
		var err error
		if layers[stem], err = CompileFile(filepath.Join("testdata", stem+".shp"), closuresRole); err != nil {
			t.Fatal(err)
		}
	}
	for name, layer := range layers {
		numbers, structure := parseNumbers(t, layer)
		if structure != expectedStructure || !slices.EqualFunc(numbers, expectedNumbers, func(a, b float64) bool {
			return math.Abs(a-b) < 1.5e-7
		}) {
			t.Errorf("%s gave %s with %v; expected %s with %v", name, structure, numbers, expectedStructure, expectedNumbers)
		}
	}
}

func TestUnmarkedExtentNeedsItsRole(t *testing.T) {
	for _, content := range [][]byte{readFixture(t, "flood.kml"), readFixture(t, "flood.geojson"),
		makeArchive(readShapefile(t, "flood-utm"))} {
		_, err := Compile(content, roadmap.Options{})
		if _, isQuestion := errors.AsType[*roadmap.QuestionError](err); !isQuestion ||
			!strings.Contains(err.Error(), "--role closures") {
			t.Errorf("%.40q gave %v; expected a question about its role", content, err)
		}
		expectRefusal(t, content, roadmap.Options{Role: roadmap.RoleRoads, Ignore: []string{"geometry"}},
			"the layer has no road")
	}
}

func TestWhatCannotBeReadIsRefused(t *testing.T) {
	changeShapefile := func(name string, content []byte) []byte {
		files := readShapefile(t, "flood-degrees")
		if files[name] = content; content == nil {
			delete(files, name)
		}
		return makeArchive(files)
	}
	shapes, table := readFixture(t, "flood-degrees.shp"), readFixture(t, "flood-degrees.dbf")
	const tete = `GEOGCS["GCS_Tete",DATUM["D_Tete",SPHEROID["Clarke_1866",6378206.4,294.9786982]],PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]]`
	for message, content := range map[string][]byte{
		`names the system "GCS_Tete"`:        changeShapefile("x/flood.prj", []byte(tete)),
		"answer with --ignore crs":           changeShapefile("x/flood.prj", nil),
		"is truncated or no shapefile":       changeShapefile("x/flood.SHP", shapes[:len(shapes)-1]),
		"the .dbf file is truncated":         changeShapefile("x/Flood.dbf", table[:len(table)-10]),
		"the archive has 2 layers":           changeShapefile("x/area_of_interest.shp", shapes),
		"is a GeoPackage":                    []byte("SQLite format 3\x00"),
		"send a .zip of them":                shapes,
		"the archive has no .kml":            makeArchive(map[string][]byte{"photo.jpg": {1}}),
		"a GroundOverlay is an image":        []byte("<kml><GroundOverlay><Icon><href>flood.png</href></Icon></GroundOverlay></kml>"),
		`a NetworkLink refers to "live.kml"`: []byte("<kml><NetworkLink><Link><href>live.kml</href></Link></NetworkLink></kml>"),
		"has no geometry":                    []byte("<kml><Placemark><name>Bridge</name><address>Buzi</address></Placemark></kml>"),
		"unpacks to more than 128 MiB":       compress(bytes.Repeat([]byte(" "), maxUploadExpansion+1)),
	} {
		expectRefusal(t, content, closuresRole, message)
	}
	requireLayer(t, changeShapefile("x/flood.prj", nil), roadmap.Options{Role: roadmap.RoleClosures, Ignore: []string{"crs"}})
	const heights = `,VERTCS["EGM96_Geoid",VDATUM["EGM96_Geoid"],PARAMETER["Vertical_Shift",0.0],PARAMETER["Direction",1.0],UNIT["Meter",1.0]]`
	requireLayer(t, changeShapefile("x/flood.prj", append(readFixture(t, "flood-degrees.prj"), heights...)), closuresRole)
	const line = "<kml><Placemark><name>Ponte</name><LineString><coordinates>1,1 1,1.01</coordinates></LineString></Placemark></kml>"
	expectRefusal(t, []byte(line), roadmap.Options{}, "could be roads or closures")
	expectRefusal(t, changeShapefile("x/Flood.dbf", nil), roadmap.Options{}, "has no .dbf file")
}

func TestClosuresAreComparedWithTheRoads(t *testing.T) {
	options := roadmap.Options{Roads: [][]byte{requireLayer(t, readFixture(t, "village.osm.pbf"), roadmap.Options{}).Content}}
	if layer, err := roadmap.CompilePoint(-19.6003, 34.705, 0, options); err != nil ||
		!slices.Equal(layer.Summary.BlockedRoads, []string{"Rua da Ponte"}) {
		t.Errorf("a point 33 m from a road gave %+v and %v", layer, err)
	}
	if layer, err := roadmap.CompilePoint(-19.61, 34.705, 100, options); err != nil || len(layer.Notices) != 1 {
		t.Errorf("a circle beside the roads gave %+v and %v; expected a notice", layer, err)
	}
	for message, position := range map[string][2]float64{"more than 50 m from every road": {-19.601, 34.705},
		"swapped": {34.705, -19.6}, "not in WGS 84": {91, 0}} {
		if _, err := roadmap.CompilePoint(position[0], position[1], 0, options); err == nil ||
			!strings.Contains(err.Error(), message) {
			t.Errorf("%v gave %v; expected %q", position, err, message)
		}
	}
}

func TestClosureFarFromTheMapIsRefused(t *testing.T) {
	options := roadmap.Options{Roads: [][]byte{readFixture(t, "village.osm")}}
	if _, err := roadmap.CompilePoint(19.6, 34.705, 200, options); err == nil ||
		!strings.Contains(err.Error(), "check the signs") {
		t.Errorf("a circle in the other hemisphere gave %v", err)
	}
	options.Ignore = []string{"bbox"}
	if _, err := roadmap.CompilePoint(19.6, 34.705, 200, options); err != nil {
		t.Errorf("with the answer, it gave %v", err)
	}
}

func TestOtherFilesAreNoMaps(t *testing.T) {
	for _, content := range [][]byte{
		nil, []byte("site,item\n"), []byte(`{"features":["fast"],"name":"x"}`), []byte("<html><osmosis/></html>"),
		[]byte("\xff\xd8\xff\xe0"),
		compress([]byte("site,item\n")), makeArchive(map[string][]byte{"xl/workbook.xml": {1}}),
	} {
		if IsMap(content) {
			t.Errorf("%q is taken for a map", content)
		}
	}
}

func FuzzCompile(f *testing.F) {
	for _, name := range []string{"village.osm", "village-plain.osm.pbf", "flood.kml", "flood.geojson"} {
		f.Add(readFixture(f, name), true)
		f.Add(readFixture(f, name), false)
	}
	f.Fuzz(func(t *testing.T, content []byte, isClosures bool) {
		layer, err := Compile(content, map[bool]roadmap.Options{true: closuresRole}[isClosures])
		if err != nil {
			return
		}
		if _, err = roadmap.FormatGeoJSON(layer.Content); err != nil {
			t.Errorf("the compiled layer is invalid: %v", err)
		}
	})
}

func FuzzShapefile(f *testing.F) {
	f.Add(readFixture(f, "flood-utm.shp"), readFixture(f, "flood-utm.dbf"), readFixture(f, "flood-utm.prj"))
	f.Fuzz(func(_ *testing.T, shapes, table, definition []byte) {
		_, _ = Compile(makeArchive(map[string][]byte{"a.shp": shapes, "a.dbf": table, "a.prj": definition}), closuresRole)
	})
}
