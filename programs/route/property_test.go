package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

// encodeAnnotatedMap returns the direct road with properties, the detour, and roadCount distant roads with otherProperties.
func encodeAnnotatedMap(properties string, roadCount int, otherProperties string) []byte {
	roads := []string{encodeFeature("LineString", encodePoints(west, east), `"highway":"primary",`+properties), detourRoad}
	for index := range roadCount {
		roads = append(roads, encodeFeature("LineString", fmt.Sprintf("[[1.%03d,1],[1.%03[1]d,2]]", index), `"highway":"primary",`+otherProperties))
	}
	return encodeRequest(west, east, roads...)
}

func TestUnknownRoadPropertiesAreRefused(t *testing.T) {
	for key, value := range map[string]string{
		"remarks": "daraja limevunjika", "hali": "mbaya", "crew_note": "only motorbikes", "bridge_ok": "no", "traffic_sign": "DE:253", "direction": "backward", "weight": "3",
		"hgv_access": "no", "bridge:state": "cracked", "name": "No trucks",
	} {
		for _, roadCount := range []int{0, exportRoadCount} {
			properties := fmt.Sprintf(`"@id":"way/1",%q:%q`, key, value)
			input, option := encodeAnnotatedMap(properties, roadCount, `"lanes":2`), fmt.Sprintf(`{"ignore_properties":[%q]}`, key)
			expectQuestion(t, input, key)
			expectSteps(t, key+" ignored", append(input, option...), directSteps)
			expectSteps(t, key+" not blocked", encodeAnnotatedMap(properties+`,"blocked":false`, roadCount, `"lanes":2`), directSteps)
			expectSteps(t, key+" on other roads", encodeAnnotatedMap(`"lanes":2`, roadCount+1, properties), directSteps)
		}
	}
	copiedRoad := encodeFeature("LineString", "[[0.001,0.00005],[0.003,0.00005]]", `"highway":"residential","note":"mbaya"`)
	guesttest.ExpectFailure(t, encodeRequest(west, east, directRoad, copiedRoad), 1, `features[1] at 0.00005,0.001: the property "note"`)
}

func TestColumnsOfAnExport(t *testing.T) {
	expectSteps(t, "identifiers", encodeAnnotatedMap(`"map_sheet":"b4","Shape_Leng":7`, exportRoadCount, `"map_sheet":"b5"`), directSteps)
	for key, values := range map[string][2]any{
		"rd_cls": {2, 3}, "water_cm": {120, 0}, "water_dept": {1.2, 0}, "is_passabl": {false, true}, "road_close": {`"yes"`, `"no"`}, "layer": {`"flooded_roads"`, `"roads"`},
	} {
		expectQuestion(t, encodeAnnotatedMap(fmt.Sprintf("%q:%v", key, values[0]), exportRoadCount, fmt.Sprintf("%q:%v", key, values[1])), key)
	}
	guesttest.ExpectFailure(t, encodeAnnotatedMap(`"direction":"TF"`, exportRoadCount, `"direction":"FT"`), 1, `the property "direction"`)
}

func TestRoadNotes(t *testing.T) {
	const note = `"note":"\"mbaya\"\u0007sana"`
	for _, roadCount := range []int{0, exportRoadCount} {
		guesttest.ExpectFailure(t, encodeAnnotatedMap(note, roadCount, `"note":"surveyed"`), 1, `the property "note"`)
	}
	const fixme = `"fixme":"resurvey"`
	for _, mappingNote := range []string{fixme, `"fixme":"*"`, `"note":"?"`, `"note":"2014_03_14"`, `"note:name":"as signed"`} {
		guesttest.RequireOutput(t, encodeAnnotatedMap(mappingNote, exportRoadCount, note))
	}
	output := guesttest.RequireOutput(t, append(encodeAnnotatedMap(note, exportRoadCount, `"lanes":2`), `{"ignore_properties":["note"]}`...))
	decodeRoute(t, output)
	if expected := `"road_notes":"\"mbaya\" sana"`; !bytes.Contains(output, []byte(expected)) {
		t.Errorf("output %q lacks %s", output, expected)
	}
}

func TestWarningsInNames(t *testing.T) {
	for _, name := range []string{
		"Main Road (daraja limevunjika)", "Rua Nova - ponte partida", "Broken bridge", "Ring Road [deep mud]",
		"N6: max 3t", "Danger! River Road", "River Road, motorbikes only", "Landslide at km 4", "No trucks",
		"Main Road daraja limevunjika", "Hakuna njia", "ponte partida perto de Buzi", "Rua 5, ta mal", "Мост смыло",
	} {
		for _, roadCount := range []int{0, exportRoadCount} {
			guesttest.ExpectFailure(t, encodeAnnotatedMap(fmt.Sprintf(`"name":%q`, name), roadCount, `"name":"A (bb)"`), 1, `the property "name"`)
		}
	}
	for _, name := range []string{
		"Broken Hill Road", "Rue Saint Maxime", "Ring Road North (N6)", "Beira - Dondo Road", "Old Road to Buzi", "Hoher Markt; Ringstraße", "Avenida 25 de Setembro", "Road 7",
		"Тверская улица", "Quai Albert 1er", "north detour", "Carrer dels Veedors", "Route d'Arlon",
	} {
		expectSteps(t, name, encodeAnnotatedMap(fmt.Sprintf(`"name":%q`, name), 0, ""), directSteps)
	}
}

func TestWarningUnderAHarmlessKeyIsAskedAbout(t *testing.T) {
	for _, key := range []string{"operator", "addr:street", "destination", "ref", "lit", "name:sw", "sidewalk:left"} {
		expectAvoided(t, encodeAnnotatedMap(fmt.Sprintf(`%q:"Road Closed"`, key), 0, ""))
		for _, value := range []string{"flooded", "daraja limevunjika"} {
			expectQuestion(t, encodeAnnotatedMap(fmt.Sprintf("%q:%q", key, value), 0, ""), key)
		}
		expectSteps(t, key, encodeAnnotatedMap(fmt.Sprintf(`%q:"Administração Nacional de Estradas"`, key), 0, ""), directSteps)
	}
	expectSteps(t, "source", encodeAnnotatedMap(`"source":"aerial imagery"`, 0, ""), directSteps)
	// An editor has changed the way, and it precedes its nodes.
	expectQuestion(t, append([]byte(`<osm><way id="1" action="modify"><nd ref="1"/><nd ref="2"/><tag k="highway" v="primary"/>
		<tag k="name" v="Hakuna njia"/></way><node id="1" lon="0" lat="0"/><node id="2" lon="0.004" lat="0"/></osm>`), encodeRequest(west, east)...), "name")
}

func TestWarningUnderAReferenceKeyIsRefused(t *testing.T) {
	for _, test := range []struct{ key, value string }{
		{"user_comment", `"bridge washed out"`}, {"admin_note", `"daraja limevunjika"`}, {"BridgeState", `"cracked"`}, {"traffic_control", `"no trucks"`},
		{"risk", `"collapsed"`}, {"complaint", `"mbaya"`}, {"operator_info2", `"road closed"`}, {"survey:risk", `"bridge collapsed"`},
		{"reports", `[{"flooded":true}]`}, {"reports", `[{"text":"daraja limevunjika"}]`}, {"survey", `[{"visits":[{"passable":false}]}]`},
		{"reports", `[{"reason":"bridge collapsed"}]`}, {"closures", `[{"day":1}]`},
		{"name:en", `"bridge collapsed"`}, {"alt_name", `"closed"`}, {"risk", `"flooded"`}, {"route", `"closed"`},
	} {
		properties := fmt.Sprintf(`"@id":"way/1",%q:%s`, test.key, test.value)
		input, option := encodeAnnotatedMap(properties, 0, ""), fmt.Sprintf(`{"ignore_properties":[%q]}`, strings.ToLower(test.key))
		expectAvoided(t, input)
		expectQuestionAtPublication(t, input, strings.ToLower(test.key))
		if !strings.Contains(test.value, "ed") || test.value[0] == '[' { // a word of damage closes the road although its key is ignored
			expectSteps(t, properties+" ignored", append(input, option...), directSteps)
		}
	}
	expectAvoided(t, encodeAnnotatedMap(`"risk":"bridge collapsed"`, exportRoadCount, `"risk":"low","rd_cls":1`))
	guesttest.ExpectFailure(t, encodeAnnotatedMap(`"@id":"way/1","reports":[{"flooded":true}]`, exportRoadCount, `"reports":[{"day":1}]`), 1, `the property "reports.flooded"`)
	for _, properties := range []string{
		`"osm_user":"Ana Costa"`, `"admin1Name":"Sofala"`, `"adm2_pcode":"MZ0701"`, `"flood_risk":"very high"`, `"risk":"low"`, `"BridgeState":"good"`,
		`"flood_history":"flooded in 2019"`, `"tiger:county":"Closed Creek, NV"`, `"links":[{"rel":"self"}]`, `"reports":[]`,
	} {
		expectSteps(t, properties, encodeAnnotatedMap(properties, 0, ""), directSteps)
	}
}

func TestArrayOfObjectsClosesNoRoad(t *testing.T) {
	for key, value := range map[string]string{
		"condition": `[{"value":"good"}]`, "status": `[{"value":"open"}]`, "work_orders": `[{"id":1,"status":"closed"}]`,
		"photos": `[{"url":"https://example.org/flood2027/a.jpg"}]`, "maxweight": `[{"value":40}]`,
	} {
		input := encodeAnnotatedMap(fmt.Sprintf(`%q:%s`, key, value), 0, "")
		expectSteps(t, key, fmt.Appendf(input, `{"ignore_properties":[%q]}`, key), directSteps)
	}
	road := encodeFeature("LineString", "[[1,1],[1,2]]", `"highway":"service","inspections":[{"status":"done"}]`)
	input := encodeRequest(west, east, directRoad, strings.Repeat(road+",", 10_000)+road)
	expectSteps(t, "a column of arrays", input, directSteps)
}

func TestArrayOfObjectsUnderARestrictionKeyIsRefused(t *testing.T) {
	for _, key := range []string{"maxweight", "maxheight", "access", "hgv", "ford", "oneway", "restrictions", "surface"} {
		properties, option := fmt.Sprintf(`%q:[{"value":3}]`, key), fmt.Sprintf(`{"ignore_properties":[%q]}`, key)
		for _, roadCount := range []int{0, exportRoadCount} {
			input := encodeAnnotatedMap(properties, roadCount, properties)
			expectQuestion(t, input, key)
			expectSteps(t, key+" ignored", append(input, option...), directSteps)
		}
		expectSteps(t, key+" on another road", encodeAnnotatedMap(`"lanes":2`, 1, properties), directSteps)
	}
}

func TestMemberOfAnObjectKeepsItsOuterKey(t *testing.T) {
	for properties, key := range map[string]string{`"closed":{"date":"2027-01-09"}`: "closed.date", `"damage":{"level":3}`: "damage.level"} {
		expectQuestion(t, encodeAnnotatedMap(properties, 0, ""), key)
	}
	expectSteps(t, "an earlier state", encodeAnnotatedMap(`"damage":"bridge destroyed","previous":{"passable":true}`, 0, ""), detourSteps)
	expectSteps(t, "metadata", encodeAnnotatedMap(`"meta":{"version":3,"timestamp":"2026-05-01T00:00:00Z"}`, 0, ""), directSteps)
}

func TestNestedArraysAreReadInTime(t *testing.T) {
	samples := `"samples":[` + strings.Repeat("[1,2],", 2400) + "[1,2]]"
	expectSteps(t, "720,000 pairs", encodeAnnotatedMap(`"lanes":2`, 300, samples), directSteps)
}
