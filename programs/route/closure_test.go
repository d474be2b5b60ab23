package main

import (
	"fmt"
	"math"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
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
		`"@id":"way/5","closed":true,"leisure":"park","barrier":"fence"`, `"state":"closed","boundary":"administrative"`, `"barrier":"debris"`,
	} {
		encodeInput := func(bottom float64, suffix string) []byte {
			return encodeRequest(west, east, directRoad, detourRoad, encodeFeature("Polygon", "["+encodeBox(0.001, bottom, 0.003, 0.001)+"]", properties+suffix))
		}
		expectQuestion(t, encodeInput(-0.001, ""), "")
		expectSteps(t, properties+" blocked", encodeInput(-0.001, `,"blocked":true`), detourSteps)
		expectSteps(t, properties+" not blocked", encodeInput(-0.001, `,"blocked":false`), directSteps)
		expectSteps(t, properties+" beside the road", encodeInput(0.0001, ""), directSteps)
	}
}

func TestUnreadRadiusIsRefused(t *testing.T) {
	for _, key := range []string{"radius_mi", "radius (m)", "buffer", "diameter_m"} {
		flood := encodeFeature("Point", "[0.002,0.002]", fmt.Sprintf(`"flooded":true,%q:350`, key))
		guesttest.ExpectFailure(t, encodeRequest(west, east, directRoad, detourRoad, flood), 1, key)
	}
	for _, key := range []string{"radius", "buffer_m"} {
		properties := fmt.Sprintf(`"flooded":true,%q:350`, key)
		line := encodeFeature("LineString", "[[0.001,0.001],[0.003,0.001]]", properties)
		expectQuestion(t, encodeRequest(west, east, directRoad, line), "")
		narrowArea := encodeFeature("Polygon", "["+encodeBox(0, 0.001, 0.009, 0.002)+"]", properties)
		guesttest.ExpectFailure(t, encodeRequest(west, east, directRoad, narrowArea), 1, key)
		wideArea := encodeFeature("Polygon", "["+encodeBox(0, 0.001, 0.009, 0.0073)+"]", properties)
		guesttest.ExpectFailure(t, encodeRequest(west, east, directRoad, wideArea), 1, key)
		distantStrip := encodeFeature("Polygon", "["+encodeBox(0, 0.0032, 0.009, 0.0033)+"]", properties)
		expectSteps(t, key+" of a strip ends before the road", encodeRequest(west, east, directRoad, distantStrip), directSteps)
		distantArea := encodeFeature("Polygon", "["+encodeBox(0, 0.0032, 0.009, 0.0095)+"]", properties)
		expectSteps(t, key+" ends before the road", encodeRequest(west, east, directRoad, distantArea), directSteps)
	}
}

func TestRadiusUnitInAnotherPropertyIsRead(t *testing.T) {
	encodeArea := func(properties string) []byte {
		return encodeRequest(west, east, directRoad, encodeFeature("Polygon", "["+encodeBox(0, 0.0018, 0.008, 0.013)+"]", `"flooded":true,`+properties))
	}
	for _, properties := range []string{`"radius":0.35,"units":"kilometers"`, `"buffer":0.35,"buffer_unit":"KM"`, `"radius":0.3,"radiusUnits":"miles"`} {
		expectQuestion(t, encodeArea(properties), "")
	}
	for _, properties := range []string{`"radius":0.1,"units":"km"`, `"radius":35,"units":"meters"`, `"radius_m":35,"units":"km"`, `"radius":35,"area_unit":"km"`} {
		expectSteps(t, properties, encodeArea(properties), directSteps)
	}
	point := encodeFeature("Point", "[0.002,0.002]", `"flooded":true,"radius":0.35,"units":"km"`)
	expectQuestion(t, encodeRequest(west, east, directRoad, point), "")
}

func TestUnitOfAnotherPropertyIsNotThatOfTheRadius(t *testing.T) {
	area := "[" + encodeBox(0, 0.0018, 0.008, 0.013) + "]"
	for _, flood := range []string{
		encodeFeature("Polygon", area, `"flooded":true,"buffer":50,"buffer_unit":"m","length":2,"length_unit":"km"`),
		encodeFeature("Point", "[0.002,0.002]", `"flooded":true,"radius":50,"radius_unit":"m","distance":3,"distance_unit":"km"`),
		encodeFeature("Point", "[0.002,0.002]", `"flooded":true,"units":"km","radius":50,"radius_unit":"m"`),
	} {
		expectSteps(t, flood, encodeRequest(west, east, directRoad, flood), directSteps)
	}
	narrowArea := encodeFeature("Polygon", "["+encodeBox(0, 0.0018, 0.008, 0.00181)+"]", `"flooded":true,"buffer":5,"length":2,"units":"km"`)
	expectQuestion(t, encodeRequest(west, east, directRoad, narrowArea), "")
}

func TestNarrowAreaWithAnUnknownRadiusUnitIsRefused(t *testing.T) {
	for _, unit := range []string{"км", "millas", "k.m."} {
		flood := encodeFeature("Polygon", "["+encodeBox(0.004, 0.0018, 0.00405, 0.00185)+"]", fmt.Sprintf(`"flooded":true,"radius":5,"radius_unit":%q`, unit))
		expectQuestion(t, encodeRequest(west, east, directRoad, flood), "")
	}
}

func TestRadiusWithASharedOrUnknownUnitIsRefused(t *testing.T) {
	encodeInputs := func(properties string) [][]byte {
		return [][]byte{
			encodeRequest(west, east, directRoad, encodeFeature("Polygon", "["+encodeBox(0, 0.0018, 0.008, 0.013)+"]", `"flooded":true,`+properties)),
			encodeRequest(west, east, directRoad, encodeFeature("Point", "[0.002,0.002]", `"flooded":true,`+properties)),
		}
	}
	for _, properties := range []string{
		`"radius":0.35,"length":2,"units":"km"`, `"buffer":0.35,"distance_unit":"km"`, `"radius":5,"radius_unit":"millas"`, `"buffer":50,"length":2,"units":"km"`,
		`"radius":5,"uom":"leguas"`, `"radius":5,"id":7,"unit_of_measure":"nautical miles"`, `"radius":5,"radius_unit":"км"`,
		`"radius":0.35,"units":"kms/"`, `"radius":5,"radius_unit":"m (thousands)"`,
		`"radius":0.35,"units":"km/m"`, `"radius":0.35,"units":"Km / Meters"`, `"radius":0.35,"units":"miles/feet"`,
		`"radius":5,"depth":30,"units":"cm"`, `"radius":5,"area":2,"units":"ha"`, `"radius":5,"unit":"Civil protection"`,
	} {
		for _, input := range encodeInputs(properties) {
			expectQuestionAtPublication(t, input, "")
			if result := guesttest.RunJob(t, input); result.ExitCode == 0 {
				t.Errorf("%s gave the route %s; expected a question or none", properties, result.Output)
			}
		}
	}
	for _, properties := range []string{
		`"radius_unit":"Metros"`, `"length":2,"length_unit":"km"`, `"units":12`, `"community":"Buzi"`, `"radius_unit":"metres (m)"`, `"radius_unit":"esriMeters"`,
	} {
		for _, input := range encodeInputs(`"radius":5,` + properties) {
			expectSteps(t, properties, input, directSteps)
		}
	}
}

func TestQualifiedTagsOfARoadApply(t *testing.T) {
	for properties, expectedSteps := range map[string]float64{
		`"route":"ferry"`: detourSteps, `"barrier":"jersey_barrier"`: detourSteps, `"barrier":"bollard"`: detourSteps, `"4wd_only:conditional":"yes @ wet"`: detourSteps,
		`"smoothness:conditional":"bad @ dry; very_horrible @ wet"`: detourSteps, `"surface:forward":"mud"`: detourSteps,
		`"seasonal:conditional":"maji mengi"`: detourSteps, `"ford:wet_season":"maji mengi"`: detourSteps, `"temporary:access":"no"`: detourSteps,
		`"opening_hours":"Mo-Fr 08:00-16:00"`: detourSteps, `"opening_hours":"24/7"`: directSteps,
		`"barrier":"gate"`: directSteps, `"barrier":"bollard","hgv":"yes"`: directSteps, `"smoothness:conditional":"bad @ wet"`: directSteps,
		`"smoothness:date":"2020"`: directSteps, `"smoothness:lanes":"good|bad"`: directSteps, `"cycleway:note":"narrow"`: directSteps,
		`"barrier":"guard_rail"`: directSteps, `"surface:sidewalk":"mud"`: directSteps,
	} {
		expectSteps(t, properties, encodeAnnotatedMap(properties, 0, ""), expectedSteps)
	}
	for _, key := range []string{"hgv:note", "surface:description", "fixme"} {
		properties := fmt.Sprintf(`%q:"maji mengi"`, key)
		expectQuestion(t, encodeAnnotatedMap(properties, exportRoadCount, properties), key)
	}
}

// encodeExportWithPoint returns a map in osmium's form, without IDs, that has a Point on the route.
func encodeExportWithPoint(properties string) []byte {
	features := []string{`{"type":"Feature","geometry":{"type":"Point","coordinates":[0.002,0]},"properties":{` + properties + "}}"}
	for range exportRoadCount {
		features = append(features, directRoad)
	}
	return encodeRequest(west, east, features...)
}

func TestLabelInTheFormOfAnExportIsAMarker(t *testing.T) {
	expectQuestion(t, encodeExportWithPoint(`"name":"daraja limevunjika"`), "")
}

func TestMarkerWithAnotherKeyInsideAnExport(t *testing.T) {
	const label = `"name":"daraja limevunjika",`
	for _, properties := range []string{
		label + `"kikosi":3`, label + `"date":"2027-01-09"`, label + `"ele":12`, label + `"source":"survey"`, label + `"layer":"vikwazo"`, label + `"area":"kaskazini"`,
		`"hali":"daraja limevunjika"`, `"type":"daraja limevunjika"`, `"name:sw":"daraja limevunjika"`,
	} {
		expectQuestion(t, encodeExportWithPoint(properties), "")
	}
	for _, properties := range []string{`"name":"Soko","bus":"yes"`, `"name":"Soko","wikipedia":"sw:Soko"`, `"source":"survey"`, `"crossing_ref":"zebra"`} {
		expectSteps(t, properties, encodeExportWithPoint(properties), directSteps)
	}
}

func TestRadiusOfADiagonalPolygonIsRefused(t *testing.T) {
	strip := encodePoints(point{0.002, -0.001}, point{0.0021, -0.001}, point{0.0081, -0.007}, point{0.008, -0.007}, point{0.002, -0.001})
	for _, properties := range []string{`"radius":350`, `"buffer_km":0.35`, `"buffer":"0,35 km"`, `"radius_mi":0.2`} {
		flood := encodeFeature("Polygon", "["+strip+"]", `"flooded":true,`+properties)
		expectQuestion(t, encodeRequest(west, east, directRoad, flood), "")
	}
}

func TestRadiusAppliesToEveryEdgeOfAnArea(t *testing.T) {
	const properties = `"flooded":true,"radius":350`
	for _, flood := range []string{
		encodeFeature("Polygon", "["+encodeBox(-0.1, 0.003, 0.1, 0.1)+"]", properties),
		encodeFeature("Polygon", "["+encodeBox(-0.1, -0.1, 0.1, 0.1)+","+encodeBox(-0.05, -0.05, 0.05, 0.003)+"]", properties),
		encodeFeature("MultiPolygon", "[["+encodeBox(0.1, 0.1, 0.2, 0.2)+"],["+encodeBox(-0.1, 0.003, 0.1, 0.05)+"]]", properties),
		encodeFeature("LineString", encodeBox(-0.1, 0.003, 0.1, 0.1), properties),
	} {
		expectQuestion(t, encodeRequest(west, east, directRoad, flood), "")
	}
}

func TestCircleIncludesItsRadius(t *testing.T) {
	const radiusInDegrees = 350 / (1000 * metresPerStep)
	var ring []point
	for index := range 21 {
		sin, cos := math.Sincos(2 * math.Pi * float64(index%20) / 20)
		ring = append(ring, point{0.002 + radiusInDegrees*cos, 0.004 + radiusInDegrees*sin})
	}
	encodeInput := func(radius int) []byte {
		return encodeRequest(west, east, directRoad, encodeFeature("Polygon", "["+encodePoints(ring...)+"]", fmt.Sprintf(`"flooded":true,"radius":%d`, radius)))
	}
	expectSteps(t, "the circle's own radius", encodeInput(350), directSteps)
	expectQuestion(t, encodeInput(200), "")
}

func TestBlockedCollectionIsRefused(t *testing.T) {
	for _, member := range []string{`"blocked":true`, `"properties":{"closed":"yes"}`, `"passable":false`} {
		input := fmt.Appendf(encodeRequest(west, east, directRoad), `{%s,"features":[%s]}`, member, directRoad)
		guesttest.ExpectFailure(t, input, 1, "the collection is marked")
	}
}
