package main

import (
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/mapfile"
	"cepheid.example/ceres/programs/internal/guesttest"
)

// encodeOSM returns the direct road as way 10 through node 2, and the detour. The arguments are XML.
func encodeOSM(directTags, middleTags, elements string) []byte {
	return fmt.Appendf(nil, `<osm version="0.6"><node id="1" lon="0" lat="0"/><node id="2" lon="0.002" lat="0">%s</node>
		<node id="3" lon="0.004" lat="0"/><node id="4" lon="0" lat="0.002"/><node id="5" lon="0.004" lat="0.002"/>
		<way id="10"><nd ref="1"/><nd ref="2"/><nd ref="3"/><tag k="highway" v="primary"/>%s</way>
		<way id="11"><nd ref="1"/><nd ref="4"/><nd ref="5"/><nd ref="3"/><tag k="highway" v="primary"/></way>%s</osm>`, middleTags, directTags, elements)
}

// encodeOSMTags converts "key=value,key=value" to XML.
func encodeOSMTags(tags string) (text string) {
	for pair := range strings.SplitSeq(tags, ",") {
		key, value, _ := strings.Cut(pair, "=")
		text += fmt.Sprintf(`<tag k=%q v=%q/>`, key, value)
	}
	return text
}

// expectExtractSteps also checks that the extract is published without a question.
func expectExtractSteps(t *testing.T, name string, extract []byte, expectedSteps float64) {
	t.Helper()
	expectSteps(t, name, append(encodeRequest(west, east), extract...), expectedSteps)
	if _, err := mapfile.Compile(extract, roadmap.Options{}); err != nil {
		t.Errorf("%s: the publication failed: %v", name, err)
	}
}

func TestTagsOfAnExtractNeedNoAnswer(t *testing.T) {
	for tags, expectedSteps := range map[string]float64{
		"fixme=*": directSteps, "note=surveyed by the school": directSteps, "omkum:code=31420": directSteps,
		"doggiedoo=yes":       directSteps,
		"traffic_sign=DE:240": directSteps, "flood_prone=yes": directSteps, "parking:condition:both=free": directSteps,
		"water_cm=0":   directSteps,
		"water_cm=120": detourSteps, "is_passabl=no": detourSteps, "road_close=yes": detourSteps, "flooded=partly": detourSteps,
		"status=cut":                   detourSteps,
		"note=bridge closed until May": detourSteps, "note=often flooded": detourSteps, "obstacle=fallen_tree": detourSteps,
		"opening_hours=Mo-Fr 08:00-16:00": detourSteps, "ford:seasonal=wet_season": detourSteps,
	} {
		expectExtractSteps(t, "way with "+tags, encodeOSM(encodeOSMTags(tags), "", ""), expectedSteps)
		expectExtractSteps(t, "gate with "+tags, encodeOSM("", encodeOSMTags("barrier=gate,"+tags), ""), expectedSteps)
	}
	for _, tags := range []string{"amenity=cafe,opening_hours=Mo-Fr 08:00-16:00", "shop=bakery,note=closed",
		"emergency=fire_hydrant,water_source=main"} {
		expectExtractSteps(t, tags, encodeOSM("", encodeOSMTags(tags), ""), directSteps)
	}
}

func TestRouteRepeatsWhatAnExtractSaysOfItsRoads(t *testing.T) {
	input := append(encodeOSM(encodeOSMTags("fixme=Narrow &amp; steep,hali=mbaya,name=Low Road"), "", ""),
		encodeRequest(west, east)...)
	if output, expected := guesttest.RequireOutput(t, input),
		`"road_notes":"narrow & steep | hali=mbaya"`; !strings.Contains(string(output), expected) {
		t.Errorf("the output %s lacks %s", output, expected)
	}
}

func TestEditedWayIsAskedAbout(t *testing.T) {
	extract := strings.Replace(string(encodeOSM(encodeOSMTags("hali=mbaya"), "", "")), `<way id="10"`,
		`<way id="10" action="modify"`, 1)
	expectQuestion(t, append(encodeRequest(west, east), extract...), "hali")
}

func TestHazardRelation(t *testing.T) {
	const ring = `<node id="20" lon="0.001" lat="-0.001"/><node id="21" lon="0.003" lat="-0.001"/><node id="22" lon="0.003" lat="0.001"/>
		<node id="23" lon="0.001" lat="0.001"/><way id="30"><nd ref="20"/><nd ref="21"/><nd ref="22"/></way>
		<way id="31"><nd ref="20"/><nd ref="23"/><nd ref="22"/></way>`
	encodeExtract := func(tags string, secondWay int) []byte {
		return encodeOSM("", "", fmt.Sprintf(`%s<relation id="40"><member type="way" ref="30" role="outer"/><member type="way" ref="%d" role="outer"/>%s</relation>`,
			ring, secondWay, encodeOSMTags("type=multipolygon,"+tags)))
	}
	for tags, expectedSteps := range map[string]float64{
		"hazard=minefield": detourSteps, "natural=landslide": detourSteps, "flooded=yes": detourSteps,
		"landuse=farmland": directSteps,
	} {
		expectExtractSteps(t, tags, encodeExtract(tags, 31), expectedSteps)
	}
	expectQuestion(t, append(encodeRequest(west, east), encodeExtract("hazard=contamination", 31)...), "hazard")
	expectQuestion(t, append(encodeRequest(west, east), encodeExtract("hazard=minefield", 99)...), "hazard=minefield")
	expectQuestion(t, append(encodeRequest(west, east), encodeExtract("flooded=yes", 99)...), "geometry=incomplete")
}

func TestRecordWithoutGeometryRestrictsItsRoad(t *testing.T) {
	for name, record := range map[string]string{
		"null geometry":         encodeCollection(`{"type":"Feature","properties":{"osm_id":10,"highway":"primary","damage":"destroyed"},"geometry":null}`),
		"OSM XML without nodes": `<osm><way id="10"><nd ref="1"/><nd ref="3"/>` + encodeOSMTags("highway=primary,access=no") + "</way></osm>",
		"Overpass centre":       `{"elements":[{"type":"way","id":10,"center":{"lat":0,"lon":0.002},"nodes":[1,2,3],"tags":{"highway":"primary","hgv":"no"}}]}`,
	} {
		expectExtractSteps(t, name, append(encodeOSM("", "", ""), record...), detourSteps)
		t.Run(name+" beside roads without IDs", func(t *testing.T) {
			expectQuestion(t, append(encodeRequest(west, east, directRoad), record...), "geometry=none")
		})
	}
	const clippedWay = `<way id="12"><nd ref="98"/><nd ref="99"/><tag k="highway" v="service"/><tag k="access" v="no"/></way>`
	expectExtractSteps(t, "way outside a clipped extract", encodeOSM("", "", clippedWay), directSteps)
}
