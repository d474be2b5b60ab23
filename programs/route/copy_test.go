package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/verify/knownbug"
	"cepheid.example/ceres/programs/internal/guesttest"
)

// encodeCopy returns a line from west to east that is offset degrees north of the direct road.
func encodeCopy(offset float64, properties string) string {
	return encodeFeature("LineString", encodePoints(point{0, offset}, point{0.004, offset}), properties)
}

// encodeLayers returns a map with the direct road and the detour, and a second collection with overlay.
func encodeLayers(profileName, directProperties string, overlay ...string) []byte {
	detour := encodeFeature("LineString", "[[0,0],[0,0.002],[0.004,0.002],[0.004,0]]", `"@id":"way/2","highway":"primary"`)
	base := encodeRequest(west, east, encodeCopy(0, `"@id":"way/1",`+directProperties), detour)
	return fmt.Appendf(base, `%s{"profile":%q}`, encodeCollection(overlay...), profileName)
}

func TestExactCopiesCombineToTheMostRestrictive(t *testing.T) {
	const surveyed = `"name":"Section 4","flooded":false`
	for _, test := range []struct {
		profileName, original, copied string
		expectedSteps                 float64
	}{
		{"foot", `"highway":"footway"`, `"highway":"footway","status":"collapsed"`, detourSteps},
		{"foot", `"highway":"path"`, `"highway":"path","name":"Bridge washed out"`, detourSteps},
		{"foot", `"highway":"steps"`, `"@id":"way/1","highway":"steps","access":"no"`, detourSteps},
		{"truck", `"highway":"primary","oneway":"-1"`, surveyed, detourSteps},
		{"truck", `"highway":"footway"`, surveyed, detourSteps},
		{"truck", `"highway":"construction"`, surveyed, detourSteps},
		{"foot", `"highway":"path","ford":"yes"`, surveyed, detourSteps},
		{"truck", `"route":"ferry"`, surveyed, detourSteps},
		{"truck", `"highway":"primary"`, `"highway":"primary","oneway":"-1"`, detourSteps},
		{"truck", `"highway":"primary"`, `"highway":"construction"`, detourSteps},
		{"truck", `"highway":"primary","oneway":"yes"`, surveyed, directSteps},
		{"truck", `"highway":"primary"`, surveyed, directSteps},
		{"foot", `"highway":"footway"`, surveyed, directSteps},
		{"truck", `"highway":"primary"`, `"@id":"way/3","highway":"footway"`, directSteps},
		{"truck", `"highway":"primary"`, `"@id":"way/3","highway":"primary","oneway":"-1"`, directSteps},
	} {
		expectSteps(t, fmt.Sprint(test), encodeLayers(test.profileName, test.original, encodeCopy(0, test.copied)), test.expectedSteps)
	}
	reversed := encodeFeature("LineString", encodePoints(east, west), `"highway":"primary","oneway":"yes"`)
	expectSteps(t, "reversed copy", encodeLayers("truck", `"highway":"primary"`, reversed), detourSteps)
}

func TestOverlappingRoadsOfOneMapStayOpen(t *testing.T) {
	forward, backward := encodeCopy(0, `"highway":"primary","oneway":"yes"`), encodeCopy(0, `"highway":"primary","oneway":"-1"`)
	ring := encodePoints(west, east, point{0.002, -0.001}, west)
	for name, features := range map[string][]string{
		"directed graph":      {forward, backward},
		"footway on a street": {encodeCopy(0, `"highway":"primary"`), encodeCopy(0, `"highway":"footway"`)},
		"parallel closed road": {
			directRoad, encodeFeature("LineString", "[[0,0],[0,0.00005],[0.004,0.00005]]", `"highway":"service","access":"private"`),
		},
		"roundabout and its area": {
			encodeFeature("LineString", ring, `"@id":7,"highway":"primary"`), encodeFeature("MultiPolygon", "[["+ring+"]]", `"@id":7,"highway":"primary"`),
		},
	} {
		input := encodeRequest(west, east, append(features, detourRoad)...)
		expectSteps(t, name, input, directSteps)
		export := encodeCollection(append(slices.Repeat([]string{detourRoad}, exportRoadCount), features...)...)
		expectSteps(t, name+" in two exports", append(encodeRequest(west, east), export+export...), directSteps)
	}
}

func TestInexactRestrictedCopyIsRefused(t *testing.T) {
	const rounded, traced = 0.0000004, 0.00005
	for _, closure := range []string{`"osm_id":"1","status":"collapsed"`, `"@id":"way/1","note":"Bridge washed out"`, `"access":"no"`, `"maxweight":"3"`, `"ford":"yes"`} {
		for _, offset := range []float64{rounded, traced} {
			expectQuestion(t, encodeLayers("truck", `"highway":"primary"`, encodeCopy(offset, `"highway":"primary",`+closure)), "")
		}
	}
	expectQuestion(t, encodeLayers("foot", `"highway":"path"`, encodeCopy(rounded, `"highway":"path","status":"collapsed"`)), "status")
	expectQuestion(t, encodeLayers("truck", `"highway":"primary"`, encodeCopy(rounded, `"highway":"primary","oneway":"-1"`)), "overlap")
	expectQuestion(t, encodeRequest(west, east, directRoad, encodeCopy(rounded, `"highway":"primary","access":"no"`)), "overlap")
	surveyed := encodeFeature("LineString", encodePoints(west, point{0.002, rounded}, east), `"flooded":false`)
	expectQuestion(t, encodeLayers("truck", `"highway":"footway"`, surveyed), "overlap")
	for _, properties := range []string{`"highway":"primary","oneway":"yes"`, `"highway":"primary","oneway":"-1"`, `"highway":"service","access":"no"`} {
		expectQuestion(t, encodeLayers("truck", `"highway":"primary"`, encodeCopy(traced, properties)), "overlap")
	}
	for _, overlay := range []string{
		encodeCopy(rounded, `"highway":"primary","maxweight":"30"`),
		encodeCopy(traced, `"highway":"footway"`),
		encodeCopy(traced, `"highway":"service","access":"no","blocked":false`),
		encodeCopy(traced, `"@id":"way/3","highway":"service","access":"no"`),
		encodeFeature("LineString", "[[0.002,-0.001],[0.002,0.001]]", `"highway":"service","access":"no"`),
	} {
		expectSteps(t, overlay, encodeLayers("truck", `"highway":"primary"`, overlay), directSteps)
	}
}

func TestRoundedCopyOfAParallelRoadIsNotRefused(t *testing.T) {
	input := encodeRequest(west, east, directRoad, encodeCopy(0.0001, `"highway":"service"`))
	expectSteps(t, "parallel road", append(input, encodeCollection(encodeCopy(0.0001004, `"highway":"service","access":"no"`))...), directSteps)
}

func TestRepeatedInexactCopyIsRefused(t *testing.T) {
	closure, survey := encodeCopy(0.00005, `"highway":"primary","access":"no"`), encodeCopy(0.00005, `"flooded":false`)
	for _, input := range [][]byte{
		encodeLayers("truck", `"highway":"primary"`, closure, closure),
		append(encodeLayers("truck", `"highway":"primary"`, closure), encodeCollection(closure)...),
		append(encodeLayers("truck", `"highway":"primary"`, survey), encodeCollection(closure)...),
	} {
		expectQuestion(t, input, "overlap")
	}
}

func TestRestrictedCopyWithAnIDAndNoClassApplies(t *testing.T) {
	for _, restriction := range []string{`"access":"no"`, `"maxweight":"3"`, `"hgv":"no","flooded":false`, `"oneway":"-1"`} {
		expectSteps(t, restriction, encodeLayers("truck", `"highway":"primary"`, encodeCopy(0, `"osm_id":"1",`+restriction)), detourSteps)
	}
	for _, properties := range []string{`"osm_id":"1","flooded":false`, `"osm_id":"1","oneway":"yes"`, `"osm_id":"1","maxweight":"30"`, `"osm_id":"3","access":"no"`} {
		expectSteps(t, properties, encodeLayers("truck", `"highway":"primary"`, encodeCopy(0, properties)), directSteps)
	}
}

func TestSidewalkIsNoCopyOfItsStreet(t *testing.T) {
	street := encodeCopy(0.0001, `"highway":"primary","foot":"use_sidepath"`)
	expectSteps(t, "sidewalk", encodeLayers("foot", `"highway":"footway"`, strings.Replace(street, `"highway"`, `"@id":"way/3","highway"`, 1)), directSteps)
}

func TestCopyDoesNotHideANote(t *testing.T) {
	export := encodeAnnotatedMap(`"note":"daraja limevunjika"`, exportRoadCount, `"lanes":2`)
	input := append([]byte(encodeCollection(encodeCopy(0, `"flooded":false`))), export...)
	guesttest.ExpectFailure(t, input, 1, `the property "note"`)
}

func TestRestrictionThatResemblesMapDataIsNotIgnored(t *testing.T) {
	for _, input := range [][]byte{
		encodeLayers("truck", `"highway":"primary","user_text":"hakuna njia"`),
		encodeAnnotatedMap(`"@id":"way/1","reports":[{"text":"hakuna njia"}]`, exportRoadCount, `"reports":[{"day":1}]`),
		encodeLayers("truck", `"highway":"primary","reports":[[{"flooded":true}]]`),
		append(encodeLayers("truck", `"highway":"primary"`, encodeCopy(0.00005, `"highway":"primary"`)), encodeCollection(encodeCopy(0.00005, `"highway":"primary","access":"no"`))...),
		append(encodeRequest(west, east, encodeCopy(0, `"highway":"primary"`), encodeCopy(0.002, `"highway":"primary"`)), encodeCollection(encodeCopy(0, `"osm_id":"1","access":"no"`))...),
		encodeLayers("truck", `"highway":"primary"`, encodeFeature("Polygon", "["+encodeBox(0.001, -0.001, 0.003, 0.001)+"]", `"@id":"way/3","flooded":[{"value":true}]`)),
	} {
		expectQuestion(t, input, "")
	}
}

func TestValidMapIsNotRefused(t *testing.T) {
	privateStreet := encodeFeature("LineString", "[[0,0],[0,0.0001],[0.004,0.0001]]", `"highway":"residential","access":"private"`)
	tile := []string{encodeCopy(0, `"highway":"residential"`), privateStreet}
	expectSteps(t, "two tiles with a private street", append(encodeRequest(west, east, tile...), encodeCollection(tile...)...), directSteps)
	distantRoad := encodeFeature("LineString", "[[1,1],[1,2]]", `"highway":"service","reports":[{"flooded":true}]`)
	roads := append(slices.Repeat([]string{distantRoad}, 10_001), directRoad)
	expectSteps(t, "ignored warnings in arrays", append(encodeRequest(west, east, roads...), `{"ignore_properties":["reports"]}`...), directSteps)
}

// The same bytes could be the name of a ward or of a road, a mapper's remark,
// or a tag of an OpenStreetMap export without IDs.
// journal/unlisted-warnings.md shows that no rule can tell these from ordinary maps.
func TestKnownBugWarningInTheFormOfANameOrInAnOpenStreetMapNoteIsNotUnderstood(t *testing.T) {
	for _, input := range [][]byte{
		encodeLayers("truck", `"highway":"primary","name":"Daraja Limevunjika"`),
		append(encodeOSM(`<tag k="note" v="daraja limevunjika"/>`, "", ""), encodeRequest(west, east)...),
	} {
		var violation error
		if result := guesttest.RunJob(t, input); result.ExitCode == 0 {
			if properties, _ := decodeRoute(t, result.Output); properties.Distance < (directSteps+1)*metresPerStep {
				violation = fmt.Errorf("the route of %s uses the direct road", input)
			}
		}
		knownbug.Expect(t, violation)
	}
}
