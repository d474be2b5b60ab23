package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

// encodeTags converts "key=value,key=value" to JSON members.
func encodeTags(tags string) string {
	var members []string
	for pair := range strings.SplitSeq(tags, ",") {
		key, value, _ := strings.Cut(pair, "=")
		members = append(members, fmt.Sprintf("%q:%q", key, value))
	}
	return strings.Join(members, ",")
}

// expectProfiles checks that exactly the profiles in openProfiles take the direct way from west to east.
func expectProfiles(t *testing.T, name, openProfiles string, features ...string) {
	t.Helper()
	for _, profileName := range []string{"truck", "car", "foot"} {
		input, expectedSteps := encodeRequest(west, east, append(features, detourRoad)...), float64(detourSteps)
		if profileName != "truck" { // the default
			input = fmt.Appendf(input, `{"profile":%q}`, profileName)
		}
		if strings.Contains(openProfiles, profileName) {
			expectedSteps = directSteps
		}
		expectSteps(t, name+" by "+profileName, input, expectedSteps)
	}
}

func TestRoadTags(t *testing.T) {
	for openProfiles, tagLists := range map[string][]string{
		"truck car foot": {
			"highway=track", "highway=primary,railway=tram,flood_prone=yes,ford=no,name=Flood Street", "highway=service,access=destination",
			"highway=service,access=no,motor_vehicle=yes,foot=yes", "highway=primary,maxheight=default,maxweight=12 t,maxwidth=8'6\"",
			"highway=primary,junction=roundabout", "highway=primary,motor_vehicle:backward=no", "highway=primary,oneway=-1,oneway:motor_vehicle=no",
			"highway=motorway,foot=yes", "fclass=primary,oneway=F,bridge=F", "highway=primary;secondary",
		},
		"truck car": {"highway=motorway", "highway=trunk,motorroad=yes", "highway=primary,foot=no", "highway=primary,oneway:foot=-1"},
		"car foot": {
			"highway=primary,hgv=no", "highway=primary,maxweight=3500 kg", "highway=primary,maxheight=9'6\"", "highway=primary,maxwidth=2.0",
			"highway=primary,hgv:conditional=no @ (22:00-06:00)",
		},
		"foot": {
			"highway=steps", "highway=footway", "Highway=Path", "highway=pedestrian,area=yes", "highway=road", "highway=residential;steps",
			"highway=primary,motor_vehicle=no", "highway=primary,access=yes,motorcar=private", "highway=track,vehicle=agricultural",
			"highway=track,tracktype=grade5", "highway=track,4wd_only=yes", "highway=service,width=150 cm", "highway=primary,motor_vehicle:forward=no",
			"highway=primary,oneway=reversible", "highway=primary,oneway=yes; no", "highway=primary,oneway:conditional=-1 @ (07:00-09:00)",
			"fclass=primary,oneway=T", "fclass=track_grade4",
		},
		"none": {
			"highway=proposed", "highway=construction", "highway=primary,construction=yes", "highway=residential,access=no",
			"highway=service,access=private", "highway=track,smoothness=impassable", "highway=primary,ford=yes", "highway=primary,bridge=collapsed",
			"highway=primary,access:conditional=no @ wet", "waterway=river", "railway=rail", "route=ferry", "abandoned:highway=primary",
			"name=Parish church", "@id=way/1", "type=route,route=road,highway=primary", "waterway=river,flooded=no",
		},
	} {
		for _, tags := range tagLists {
			expectProfiles(t, tags, openProfiles, encodeFeature("LineString", encodePoints(west, east), encodeTags(tags)))
		}
	}
}

func TestLimitsAndConditions(t *testing.T) {
	for openProfiles, tagLists := range map[string][]string{
		"truck car foot": {
			"maxweight=7.5", "maxweight:backward=2", "maxweight:bus=2", "maxweight:signed=no", "maxweight=3.5,maxweight:hgv=none", "maxlength=40 ft",
			"maxaxleload=6", "maxspeed=2", "maxheight:lanes=2|4", "hgv:lanes=no|yes", "hgv:conditional=no @ (weight>12)", "width:shoulder=1",
			"hgv:conditional=yes @ (Mo; Tu); destination @ We", "hazard=curve", "status=open", "damage=none", "abandoned:railway=rail",
			"name=Broken Hill Road", "note=bridge collapsed in 2019,blocked=no", "hgv:national_network=terminal_access", "landslide_risk=high",
		},
		"car foot": {
			"maxweight:hgv=3.5", "maxweightrating:hgv=3.5", "maxweight:forward=3.5", "maxheight:forward=2.2", "maxweight:conditional=3.5 @ (Nov-Apr)",
			"maxaxleload=2", "maxbogieweight=4", "maxlength=6", "maxgcweight=5", "maxweight=8 st", "maxweight=12;3.5", "maxwidth:physical=2 m",
			"maxweight:hgv:forward:conditional=12 @ dry; 3 @ wet", "maxweight=3.5,maxweight:conditional=none @ destination", "maxheight:lanes=2.5|2.8",
			"oneway:hgv:conditional=-1 @ (06:00-20:00)", "hgv:conditional=yes @ (06:00-10:00); no @ (10:00-06:00)", "access:hgv=no", "trucks=no",
			"vehicle:conditional=no @ (weight>=7.5 AND wet)", "motor_vehicle=no,motorcar=yes,goods=yes", "weight_limit=3 t", "max_height=2.5", "clearance=2.5",
			"bridge:maxweight=3", "max_height_ft=9", "hgv_conditional=no @ wet",
		},
		"foot": {
			"maxweight=light vehicles", "maxweight=3500", "maxweight=12 stone", "maxweight=0", "maxheight=below_default", "maxdraught=9", "maxaxles=1",
			"motor_vehi=no", "one_way=-1", "smoothness=awful", "barrier=block", "note=4x4 only",
			"restriction=no trucks", "vehicle:conditional=yes @ (Mo; no @ (Tu)", "oneway:conditional=yes @ Mo; -1 @ Tu",
		},
		"none": {
			"destroyed:bridge=yes", "demolished:bridge=yes", "bridge=damaged", "hazard=landslide", "hazard=other", "obstacle=fallen_tree", "damage=severe", "bridge=missing",
			"status=under repair", "estado=mau", "open=no", "note=Bridge washed out", "name=Road closed", "seasonal=dry_season", "flooded=no,landslide=yes",
		},
	} {
		for _, tags := range tagLists {
			expectProfiles(t, tags, openProfiles, encodeFeature("LineString", encodePoints(west, east), encodeTags("highway=primary,"+tags)))
		}
	}
	expectProfiles(t, "thousands separator", "truck car foot", encodeFeature("LineString", encodePoints(west, east), `"highway":"primary","maxweight":"20,000 lbs"`))
	expectProfiles(t, "restricted copy", "car foot", directRoad, encodeFeature("LineString", "[[0.002,0],[0,0]]", `"highway":"primary","maxweight":"3,5"`))
}

func TestImpliedOneway(t *testing.T) {
	for tags, openProfiles := range map[string]string{
		"highway=primary,junction=roundabout":           "foot",
		"highway=primary,junction=circular":             "foot",
		"highway=primary,junction=roundabout,oneway=no": "truck car foot",
		"highway=motorway":                              "none",
		"highway=motorway_link":                         "none",
	} {
		expectProfiles(t, tags, openProfiles, encodeFeature("LineString", encodePoints(east, west), encodeTags(tags)))
	}
}

func TestBarriers(t *testing.T) {
	for tags, openProfiles := range map[string]string{
		"barrier=gate":                            "truck car foot",
		"highway=traffic_signals":                 "truck car foot",
		"shop=bakery,closed=yes":                  "truck car foot",
		"barrier=bollard,motor_vehicle=yes":       "truck car foot",
		"barrier=height_restrictor,maxheight=2.2": "car foot",
		"barrier=bollard":                         "foot",
		"barrier=gate,access=private,foot=yes":    "foot",
		"barrier=gate,locked=yes":                 "none",
		"barrier=debris":                          "none",
		"ford=yes":                                "none",
	} {
		expectProfiles(t, tags, openProfiles, directRoad, encodeFeature("Point", "[0.002,0]", encodeTags(tags)))
	}
	const bollard = `"barrier":"bollard"`
	expectProfiles(t, "between vertices", "foot", directRoad, encodeFeature("Point", "[0.001,0]", bollard))
	expectProfiles(t, "beside the road", "truck car foot", directRoad, encodeFeature("Point", "[0.001,0.00003]", bollard+`,"@id":"node/1"`))
	for name, end := range map[string]point{"up to a barrier": {0.002, 0}, "before a barrier": {0.001, 0}} {
		expectSteps(t, name, encodeRequest(west, end, directRoad, encodeFeature("Point", "[0.002,0]", bollard)), end[0]*1000)
	}
}

func TestAreas(t *testing.T) {
	square := "[" + encodeBox(0, -0.001, 0.004, 0) + "]"
	expectProfiles(t, "square", "foot", encodeFeature("Polygon", square, encodeTags("highway=pedestrian,area=yes")))
	expectProfiles(t, "building", "none", encodeFeature("Polygon", square, encodeTags("building=yes")))
	expectProfiles(t, "clipped boundary", "none", encodeFeature("Polygon", "[[[0,0],[0.004,0]],[]]", encodeTags("boundary=administrative")))
	unknownArea := encodeFeature("MultiPolygon", "["+square+"]", `"source":"survey"`)
	export := append(slices.Repeat([]string{directRoad}, exportRoadCount), unknownArea)
	expectSteps(t, "area of an osmium export", encodeRequest(west, east, export...), directSteps)
	expectQuestion(t, encodeRequest(west, east, directRoad, encodeFeature("MultiPolygon", "["+square+"]", `"name":"Flood extent"`)), "geometry=polygon")
	expectQuestion(t, append(encodeRequest(west, east, directRoad), encodeCollection(unknownArea)...), "geometry=polygon")
}

func TestBridgesAndTunnels(t *testing.T) {
	for _, test := range []struct {
		tags, coordinates string
		end               point
		expectedSteps     float64
	}{
		{"bridge=no", "[[0.002,-0.001],[0.002,0],[0.002,0.001]]", point{0.002, 0.001}, 3},
		{"bridge=no", "[[0.002,-0.001],[0.002,0.001]]", point{0.002, 0.001}, noRoute},
		{"bridge=yes", "[[0.002,-0.001],[0.002,0],[0.002,0.001]]", point{0.002, 0.001}, noRoute},
		{"tunnel=yes,layer=-2", "[[0.002,-0.001],[0.002,0],[0.002,0.001]]", point{0.002, 0.001}, noRoute},
		{"bridge=yes", "[[0.002,0],[0.002,0.001]]", point{0.002, 0.001}, 3},
		// The end is 33 m from the tunnel, so it moves to the road on the ground.
		{"tunnel=yes", "[[0.002,0],[0.002,0.001]]", point{0.0023, 0.001}, 2.3},
	} {
		crossing := encodeFeature("LineString", test.coordinates, encodeTags("highway=primary,"+test.tags))
		expectSteps(t, test.tags+test.coordinates, encodeRequest(west, test.end, directRoad, crossing), test.expectedSteps)
	}
}

func TestProfileOnEndpoint(t *testing.T) {
	input := encodeCollection(encodeFeature("LineString", encodePoints(west, east), `"highway":"steps"`),
		encodeFeature("Point", "[0,0]", `"role":"start","profile":"Walking"`), encodeFeature("Point", "[0.004,0]", `"role":"end"`))
	if properties, _ := decodeRoute(t, guesttest.RequireOutput(t, []byte(input))); properties.Profile != "foot" {
		t.Errorf("the profile is %q; expected foot", properties.Profile)
	}
	guesttest.ExpectFailure(t, []byte(strings.Replace(input, "Walking", "car", 1)), 3, `no road is open to the profile "car"`)
}

func TestClassThatContradictsHighwayIsAskedAbout(t *testing.T) {
	encodeRoad := func(tags string) string {
		return encodeFeature("LineString", encodePoints(west, east), encodeTags(tags))
	}
	for _, tags := range []string{"highway=primary,fclass=footway", "highway=track,fclass=track_grade5", "highway=primary,fclass=motorway"} {
		guesttest.ExpectFailure(t, encodeRequest(west, east, encodeRoad(tags), detourRoad), 1, `the property "fclass"`)
	}
	for _, tags := range []string{"highway=primary,fclass=primary", "highway=track,fclass=track_grade1", "highway=primary,fclass=secondary"} {
		expectProfiles(t, tags, "truck car foot", encodeRoad(tags))
	}
	expectProfiles(t, "a path by highway", "foot", encodeRoad("highway=footway,fclass=primary"))
}
