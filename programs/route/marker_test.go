package main

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

func TestUnknownMarkersAreRefused(t *testing.T) {
	for _, properties := range []string{
		`"name":"Bridge washed out"`, `"name":"Road closed"`, `"hazard":"landslide"`, `"name":"Daraja limevunjika"`, `"marker-color":"#f00"`,
		`"natural":"landslide"`, `"barrier":"debris"`, `"maxweight":3`, `"flooded":false,"name":"Landslide"`, `"route":"EN6","place":"Buzi"`,
		`"@id":"node/-1","name":"?"`, `"@id":"node/1","man_made":"bridge","note":"collapsed"`, `"amenity":"school","note":"road closed here"`,
		`"building":"collapsed"`, `"building":"yes","damage":"destroyed"`, `"military":"checkpoint"`, `"natural":"fallen_tree"`,
		`"power":"mstari chini"`, `"man_made":"trench"`,
	} {
		for geometryType, coordinates := range map[string]string{"Point": "[0.002,0.0001]", "LineString": "[[0.001,-0.001],[0.001,0.001]]"} {
			t.Run(geometryType+properties, func(t *testing.T) {
				encodeInput := func(suffix string) []byte {
					return encodeRequest(west, east, directRoad, detourRoad, encodeFeature(geometryType, coordinates, properties+suffix))
				}
				expectAvoided(t, encodeInput(""))
				expectSteps(t, "blocked", encodeInput(`,"blocked":true`), detourSteps)
				expectSteps(t, "not blocked", encodeInput(`,"blocked":false`), directSteps)
			})
		}
	}
	for _, marker := range []string{
		encodeFeature("Point", "[0.002,0]", ""),
		encodeFeature("Point", "[0.002,0]", `"highway":"roadworks"`),
		encodeFeature("Point", "[0.002,0]", `"amenity":"checkpoint"`),
		encodeFeature("Polygon", "["+encodeBox(0.001, -0.001, 0.003, 0.001)+"]", `"landuse":"matope"`),
		encodeFeature("Point", "[0.002,0]", `"barrier":"checkpoint","name":"Armed group"`),
		encodeFeature("Point", "[0.002,0]", `"man_made":"bridge","state":"cracked"`),
		encodeFeature("Point", "[0.002,0]", `"highway":"crossing","note":"mbaya"`),
		encodeFeature("Point", "[0.002,-0.001]", `"radius":120`),
		encodeFeature("Polygon", "["+encodeBox(-1, -1, 1, 1)+"]", `"@id":"way/1","hazard":"contamination"`),
		encodeFeature("LineString", "[[0.001,0.00005],[0.003,0.00005]]", `"highway":"residential","status":"cortada"`),
		encodeFeature("LineString", "[[0,0],[0.002,0]]", `"osm_id":1,"type":"restriction","restriction":"no_straight_on"`),
	} {
		expectQuestion(t, encodeRequest(west, east, directRoad, detourRoad, marker), "")
	}
}

func TestFeaturesThatAreNoMarkers(t *testing.T) {
	for _, properties := range []string{`"amenity":"school"`, `"place":"village","name":"Buzi"`, `"@id":"node/1","name":"Summit"`, `"created_by":"JOSM"`, `"shop":"bakery","note":"closed"`} {
		expectSteps(t, properties, encodeRequest(west, east, directRoad, encodeFeature("Point", "[0.002,0]", properties)), directSteps)
	}
	expectSteps(t, "marker on another road", encodeRequest(west, east, directRoad, detourRoad, encodeFeature("Point", "[0.002,0.002]", "")), directSteps)
}

func TestMarkersInExportWithoutIDs(t *testing.T) {
	roads := []string{directRoad}
	for index := range exportRoadCount {
		roads = append(roads, encodeFeature("LineString", fmt.Sprintf("[[1.%03d,1],[1.%03[1]d,2]]", index), `"highway":"primary"`))
	}
	node, label := []string{encodeFeature("Point", "[0.002,0]", `"fixme":"continue"`)}, []string{encodeFeature("Point", "[0.002,0]", `"name":"?"`)}
	expectSteps(t, "node of the export", encodeRequest(west, east, slices.Concat(node, roads)...), directSteps)
	expectQuestion(t, encodeRequest(west, east, slices.Concat(label, roads)...), "")
	for _, properties := range []string{`"name":"?","source":"crew 3"`, `"hali":"mbaya"`, `"military":"checkpoint"`} {
		expectQuestion(t, encodeRequest(west, east, append([]string{encodeFeature("Point", "[0.002,0]", properties)}, roads...)...), "")
	}
	expectQuestion(t, encodeRequest(west, east, slices.Concat(roads[:1], label, roads[1:])...), "")
	expectQuestion(t, encodeRequest(west, east, slices.Concat(roads, label)...), "")
	expectQuestion(t, append([]byte(encodeCollection(node...)), encodeRequest(west, east, roads...)...), "")
}

func TestDistantEndNeedsMaxOffset(t *testing.T) {
	input := encodeRequest(west, point{0.003, -0.008}, directRoad)
	guesttest.ExpectFailure(t, input, 3, `pass --max-offset=890`)
	setLimit := func(value string) []byte {
		return bytes.Replace(input, []byte(`"end"`), []byte(`"end","max_offset_m":`+value), 1)
	}
	expectSteps(t, "accepted offset", setLimit("890"), 3)
	guesttest.ExpectFailure(t, setLimit("1001"), 1, "expected 0 to 1000 metres")
}

func TestUnreachableEndpoints(t *testing.T) {
	const accessRoad, crossing = "[[0.003,0],[0.003,-0.002]]", "[[-1,-0.001],[1,-0.001]]"
	camp := point{0.003, -0.002}
	for _, test := range []struct {
		coordinates, tags string
		expectedSteps     float64
	}{
		{accessRoad, "highway=primary,ford=yes", noRoute},
		{accessRoad, "highway=primary,maxweight=3", noRoute},
		{accessRoad, "highway=path", noRoute},
		{accessRoad, "route=ferry", noRoute},
		{accessRoad, "abandoned:highway=primary", noRoute},
		{"[[0.003,0],[0.003,-0.001]]", "highway=primary,bridge=yes,maxweight=3", noRoute},
		{crossing, "waterway=river", noRoute},
		{crossing, "natural=cliff", noRoute},
		{crossing, "barrier=wall", noRoute},
		{encodeBox(0, -0.0015, 0.004, -0.001), "natural=water", noRoute},
		{crossing, "waterway=stream,tunnel=culvert", 3},
		{crossing, "power=line", 3},
		{"[[-1,-0.003],[1,-0.003]]", "waterway=river", 3},
		{encodeBox(0, -0.003, 0.004, -0.001), "barrier=fence", 3},
	} {
		feature := encodeFeature("LineString", test.coordinates, encodeTags("@id=way/1,"+test.tags))
		expectSteps(t, "end: "+test.tags, encodeRequest(west, camp, directRoad, feature), test.expectedSteps)
		expectSteps(t, "start: "+test.tags, encodeRequest(camp, west, directRoad, feature), test.expectedSteps)
	}
	const lake = `<osm><way id="1"><nd lon="-1" lat="-0.001"/><nd lon="1" lat="-0.001"/></way>
		<relation id="1"><member type="way" ref="1" role="outer"/><tag k="type" v="multipolygon"/><tag k="natural" v="water"/></relation></osm>`
	expectSteps(t, "shore of a relation", append(encodeRequest(west, camp, directRoad), lake...), noRoute)
}

func TestDryMarkerIsRefused(t *testing.T) {
	encodePoint := func(properties string) []byte {
		return encodeRequest(west, east, directRoad, encodeFeature("Point", "[0.001,0]", `"flooded":false,`+properties))
	}
	encodeArea := func(properties string) []byte {
		return encodeRequest(west, east, directRoad, encodeFeature("Polygon", "["+encodeBox(0.001, -0.001, 0.003, 0.001)+"]", `"flooded":false,`+properties))
	}
	for _, properties := range []string{`"note":"half of the road is gone"`, `"name":"Ponte partida"`, `"type":"power line down"`} {
		expectQuestion(t, encodePoint(properties), "")
		expectSteps(t, properties, encodePoint(properties+`,"blocked":false`), directSteps)
	}
	for _, properties := range []string{`"name":"No-go zone"`, `"name":"Hakuna njia"`, `"access":"no"`, `"remarks":"hakuna njia"`, `"observation":"hakuna njia"`, `"reports":[{"passable":false}]`} {
		expectQuestion(t, encodeArea(properties), "")
		expectSteps(t, properties, encodeArea(properties+`,"blocked":false`), directSteps)
	}
	for _, properties := range []string{`"id":7,"date":"2027-01-09"`, `"name":"Clinic","passable":true`, `"note":"dry"`} {
		expectSteps(t, properties, encodePoint(properties), directSteps)
	}
	for _, properties := range []string{`"name":"Ward 4, Buzi","population":1200`, `"class":"not flooded land"`,
		`"state_name":"Borno"`, `"STATE_CODE":"BO"`, `"observer":"Ana"`, `"observed_at":"2027-01-09T10:00:00Z"`, `"observation_time":"2027-01-09T10:00:00Z"`} {
		expectSteps(t, properties, encodeArea(properties), directSteps)
	}
}
