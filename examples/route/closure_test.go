package main

import (
	"fmt"
	"testing"

	"cepheid.example/ceres/examples/internal/guesttest"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestLineBlocksEveryRoadThatItCrosses(t *testing.T) {
	secondCarriageway := encodeFeature("LineString", "[[0.0005,-0.0001],[0.0035,-0.0001]]", `"highway":"primary"`)
	sideStreet := encodeFeature("LineString", "[[0.0011,-0.0001],[0.0011,-0.001]]", `"highway":"service"`)
	for _, overshoot := range []float64{0.00001, 0.00003, 0.00005} {
		stroke := encodeFlood("LineString", encodePoints(point{0.001, overshoot}, point{0.001, -0.00025}))
		name := fmt.Sprint("overshoot ", overshoot)
		expectSteps(t, name, encodeRequest(west, east, directRoad, detourRoad, secondCarriageway, stroke), detourSteps)
		expectSteps(t, name+" beside a street", encodeRequest(west, east, directRoad, detourRoad, secondCarriageway, sideStreet, stroke), detourSteps)
	}
}

func TestAreaThatARingEnclosesTwiceIsFlooded(t *testing.T) {
	const pentagram = "[[0,1],[0.6,-0.8],[-1,0.3],[1,0.3],[-0.6,-0.8],[0,1]]"
	expectSteps(t, "centre", encodeRequest(west, east, directRoad, encodeFlood("Polygon", "["+pentagram+"]")), noRoute)
	expectSteps(t, "hole", encodeRequest(west, east, directRoad, encodeFlood("Polygon", "["+pentagram+","+encodeBox(-0.1, -0.1, 0.1, 0.1)+"]")), directSteps)
}

func TestRouteThroughAClosedSiteIsRefused(t *testing.T) {
	for _, properties := range []string{
		`"closed":true,"boundary":"administrative"`, `"impassable":true,"boundary":"hazard"`, `"status":"closed","office":"ngo"`,
		`"underwater":true,"leisure":"park"`, `"isClosed":1,"landuse":"farmland"`, `"status":"hakuna njia","amenity":"marketplace"`,
		`"@id":"way/5","closed":true,"leisure":"park","barrier":"fence"`, `"state":"closed","boundary":"administrative"`,
	} {
		encodeInput := func(bottom float64, suffix string) []byte {
			return encodeRequest(west, east, directRoad, detourRoad, encodeFeature("Polygon", "["+encodeBox(0.001, bottom, 0.003, 0.001)+"]", properties+suffix))
		}
		guesttest.ExpectFailure(t, encodeInput(-0.001, ""), 1, `add "blocked": true or false`)
		expectSteps(t, properties+" blocked", encodeInput(-0.001, `,"blocked":true`), detourSteps)
		expectSteps(t, properties+" not blocked", encodeInput(-0.001, `,"blocked":false`), directSteps)
		expectSteps(t, properties+" beside the road", encodeInput(0.0001, ""), directSteps)
	}
}

func TestUnreadRadiusIsRefused(t *testing.T) {
	for _, key := range []string{"radius_km", "radius (m)", "buffer", "diameter_m"} {
		flood := encodeFeature("Point", "[0.002,0.002]", fmt.Sprintf(`"flooded":true,%q:350`, key))
		guesttest.ExpectFailure(t, encodeRequest(west, east, directRoad, detourRoad, flood), 1, key)
	}
	for _, key := range []string{"radius", "buffer_m"} {
		properties := fmt.Sprintf(`"flooded":true,%q:350`, key)
		line := encodeFeature("LineString", "[[0.001,0.001],[0.003,0.001]]", properties)
		guesttest.ExpectFailure(t, encodeRequest(west, east, directRoad, line), 1, "draw a Polygon")
		narrowArea := encodeFeature("Polygon", "["+encodeBox(0, 0.001, 0.009, 0.002)+"]", properties)
		guesttest.ExpectFailure(t, encodeRequest(west, east, directRoad, narrowArea), 1, key)
		bufferedArea := encodeFeature("Polygon", "["+encodeBox(0, 0.001, 0.009, 0.0073)+"]", properties)
		expectSteps(t, key+" inside the area", encodeRequest(west, east, directRoad, bufferedArea), directSteps)
	}
}

func TestQualifiedTagsOfARoadApply(t *testing.T) {
	for properties, expectedSteps := range map[string]float64{
		`"route":"ferry"`: detourSteps, `"barrier":"jersey_barrier"`: detourSteps, `"barrier":"bollard"`: detourSteps, `"4wd_only:conditional":"yes @ wet"`: detourSteps,
		`"smoothness:conditional":"bad @ dry; very_horrible @ wet"`: detourSteps, `"surface:forward":"mud"`: detourSteps,
		`"barrier":"gate"`: directSteps, `"barrier":"bollard","hgv":"yes"`: directSteps, `"smoothness:conditional":"bad @ wet"`: directSteps,
		`"smoothness:date":"2020"`: directSteps, `"smoothness:lanes":"good|bad"`: directSteps, `"cycleway:note":"narrow"`: directSteps,
		`"barrier":"guard_rail"`: directSteps, `"surface:sidewalk":"mud"`: directSteps,
	} {
		expectSteps(t, properties, encodeAnnotatedMap(properties, 0, ""), expectedSteps)
	}
	for _, key := range []string{"hgv:note", "surface:description", "seasonal:conditional", "ford:wet_season", "fixme"} {
		properties := fmt.Sprintf(`%q:"maji mengi"`, key)
		guesttest.ExpectFailure(t, encodeAnnotatedMap(properties, minColumnRoadCount, properties), 1, fmt.Sprintf(`{"ignore_properties":[%q]}`, key))
	}
}

// encodeExportWithPoint returns a map in osmium's form, without IDs, that has a Point on the route.
func encodeExportWithPoint(properties string) []byte {
	features := []string{`{"type":"Feature","geometry":{"type":"Point","coordinates":[0.002,0]},"properties":{` + properties + "}}"}
	for range minExportRoadCount {
		features = append(features, directRoad)
	}
	return encodeRequest(west, east, features...)
}

func TestLabelInTheFormOfAnExportIsAMarker(t *testing.T) {
	guesttest.ExpectFailure(t, encodeExportWithPoint(`"name":"daraja limevunjika"`), 1, "the route passes")
}

func TestKnownBugMarkerWithAnotherKeyInsideAnExport(t *testing.T) {
	var violation error
	if result := guesttest.RunJob(t, encodeExportWithPoint(`"name":"daraja limevunjika","kikosi":3`)); result.ExitCode == 0 {
		violation = fmt.Errorf("the output is %q; expected a refusal", result.Output)
	}
	knownbug.Expect(t, violation)
}

func TestKnownBugRadiusOfADiagonalPolygonIsIgnored(t *testing.T) {
	strip := encodePoints(point{0.002, -0.001}, point{0.0021, -0.001}, point{0.0081, -0.007}, point{0.008, -0.007}, point{0.002, -0.001})
	flood := encodeFeature("Polygon", "["+strip+"]", `"flooded":true,"radius":350`)
	var violation error
	if result := guesttest.RunJob(t, encodeRequest(west, east, directRoad, flood)); result.ExitCode == 0 {
		violation = fmt.Errorf("the output is %q; expected no route", result.Output)
	}
	knownbug.Expect(t, violation)
}
