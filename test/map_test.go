//go:build linux

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/roadmap/round"
	"cepheid.example/ceres/internal/verify/harness"
)

const mapFixtureDirectory = "../internal/roadmap/mapfile/testdata"

// getMapFixture returns the absolute path of a file that osmium or GDAL has written.
func getMapFixture(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join(mapFixtureDirectory, name))
	requireNoError(t, err)
	return path
}

func TestImportedMapsServeRoutesOnAnotherDevice(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	coordinator, driver := users[0], users[1]
	extract := getMapFixture(t, "village.osm.pbf")
	requireContains(t, coordinator.runCeres(2, "map", "import", extract, "--bbox", "-19.7,34.6,-19.5,34.8").stderr,
		"WEST,SOUTH,EAST,NORTH")
	requireContains(t, coordinator.runCeres(0, "map", "import", extract, "--bbox", "34.6,-19.7,34.8,-19.5").stderr,
		"roads: 5.4 km; forbidden turns: 1", "hazard=minefield")

	// The left turn is forbidden, and the way around it is too low for a truck.
	trip := []string{"run", "route", "--shared", "roads", "--", "--from=-19.6,34.7", "--to=-19.59,34.71"}
	requireContains(t, driver.runCeres(0, append(trip, "--profile=car")...).stdout, `"distance_m":4254.6`,
		`"closures_version":"none"`)
	requireContains(t, driver.runCeres(0, append(trip, "--profile=foot")...).stdout, `"distance_m":2159.5`,
		`"road_notes":"*"`)
	requireContains(t, driver.runCeres(3, trip...).stderr, "no passable route")

	extent := getMapFixture(t, "flood-utm.shp")
	requireContains(t, coordinator.runCeres(2, "map", "import", extent).stderr, `features[0] ("Búzi")`, "--role closures")
	requireContains(t, coordinator.runCeres(0, "map", "import", extent, "--role", "closures").stderr,
		"closures: 3, on Rua da Ponte")
	requireContains(t, driver.runCeres(3, append(trip, "--profile=car")...).stderr, `closed on "Rua da Ponte"`,
		`(floods "Búzi")`)

	// A second extent under the default name would reopen the roads of the first.
	secondExtent := []string{"map", "import", getMapFixture(t, "flood.kml"), "--role", "closures"}
	requireContains(t, coordinator.runCeres(7, secondExtent...).stderr, "from flood-utm.shp", "--name floods")
	coordinator.runCeres(0, append(secondExtent, "--name", "floods")...)
	coordinator.runCeres(0, secondExtent...)
}

func TestMapIsAskedAboutOnceAtItsPublication(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	survey := writeFile(t, t.TempDir(), "survey.geojson", `{"type":"FeatureCollection","features":[
{"type":"Feature","properties":{"highway":"primary","name":"Direct Road","water_cm":120},"geometry":{"type":"LineString","coordinates":`+directPath+`}},
{"type":"Feature","properties":{"highway":"primary","water_cm":5,"inspector":"Ana"},"geometry":{"type":"LineString","coordinates":`+detourPath+`}}]}`)
	for _, command := range [][]string{{"publish", "roads", survey}, {"map", "import", survey}} {
		requireContains(t, users[0].runCeres(2, command...).stderr, `("Direct Road")`, "--closes water_cm=120",
			"--ignore inspector")
		users[0].runCeres(0, append(command, "--closes", "water_cm>30", "--ignore", "inspector")...)
		requireContains(t, users[0].runCeres(0, "run", "route", "--shared", "roads", "--", routeStart, routeEnd).stdout,
			detourPath)
	}
}

func TestMapIsCompiledWithoutANode(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	planner, compiled := user{t: t, dataDirectory: directory}, filepath.Join(directory, "village.map")
	requireContains(t, planner.runCeres(0, "map", "import", getMapFixture(t, "village.osm.pbf"), "--output", compiled,
		"--json").stdout, `"road_km"`)
	requireContains(t, planner.runCeres(0, "check", "route", compiled, "--", "--from=-19.6,34.7", "--to=-19.6,34.71").stdout,
		`"distance_m":1047.5`)
}

func TestWebPageDrawsCompiledLayers(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	page := openPage(t, users[0])
	users[0].runCeres(0, "map", "import", writeFile(t, t.TempDir(), "grid.osm", makeGridMap(3)))
	users[0].runCeres(0, "closures", "add", "1,2.001", "--radius", "30")
	page.enterTrip()
	page.pressButton("Submit")
	page.waitForText(newestCard+" h3", "445\u00a0m from A to B")
	page.waitForText(newestCard+" table", "Route 3222")
	page.waitForCondition(`[".road", ".blocked.area"].every(selector => document.querySelector(".map " + selector).getBBox().width > 30)`)
}

func TestRoundOrdersItsStopsAndNamesTheUnreachableOnes(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	directory := t.TempDir()
	// A one-way ring of 4 km, with a spur to the west.
	users[0].runCeres(0, "map", "import", writeFile(t, directory, "ring.geojson", `
{"type":"Feature","properties":{"highway":"primary","oneway":"yes"},"geometry":{"type":"LineString","coordinates":[[-70,-1],[-69.99,-1],[-69.99,-0.99],[-70,-0.99],[-70,-1]]}}
{"type":"Feature","properties":{"highway":"track","name":"Mill Lane"},"geometry":{"type":"LineString","coordinates":[[-70,-1],[-70.01,-1]]}}`),
		"--bbox", "-71,-2,-69,0")
	users[0].runCeres(0, "closures", "add", "-1,-70.005")
	table := "Site,Lat,Lon\nMill,-1,-70.01\nNorth <&>,-0.99,-69.995\nWest,-0.995,-70\nIsland,-1.2,-70\nEast,-0.995,-69.99\n"
	for index := range 9 { // the rows of the table take several jobs
		table += fmt.Sprintf("South %d,-1,-69.99%d\n", 9-index, index+1)
	}
	stops, track := writeFile(t, directory, "camps.csv", table), filepath.Join(directory, "round.gpx")
	output := users[1].runCeres(10, "map", "round", stops, "--depot", "-1,-70", "--output", track, "--json")
	result := decodeJSON[round.Round](t, output.stdout)
	var names []string
	for _, visit := range result.Visits {
		names = append(names, strings.TrimPrefix(visit.Name, "South "))
	}
	requireEqual(t, strings.Join(names, ","), "Depot,1,2,3,4,5,6,7,8,9,East,North <&>,West,Depot")
	requireEqual(t, int(result.Distance), 4447)
	requireContains(t, fmt.Sprint(result.Unreachable), `{Mill -1 -70.01} no passable route from the stop to the depot`,
		`closed on "Mill Lane"`, "{Island")
	requireContains(t, output.stderr, "2 of 14 stops are unreachable")
	content, err := os.ReadFile(track)
	requireNoError(t, err)
	requireContains(t, string(content), `<wpt lat="-0.99" lon="-69.995">`, "<name>11. North &lt;&amp;&gt;</name>",
		`<trkpt lat="-0.99" lon="-70">`)
	requireEqual(t, strings.Contains(string(content), "Mill"), false)

	requireContains(t, users[1].runCeres(10, "map", "round", stops, "--depot", "mill", "--output", track,
		"--no-closures").stdout, "0  ", "Mill", "unreachable: the stop at -1.2,-70")
	requireContains(t, users[1].runCeres(3, "map", "round", stops, "--depot", "Island", "--output", track).stderr,
		"the depot at -1.2,-70")
}

func TestPublishedTextReachesARouteCompiledAndOtherProgramsAsItIs(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	text := `{"type":"Feature","properties":{"highway":"primary","surface":"gravel"},"geometry":{"type":"LineString","coordinates":` + directPath + `}}
{"type":"Feature","properties":{"highway":"primary"},"geometry":{"type":"LineString","coordinates":` + detourPath + `}}`
	path := writeFile(t, t.TempDir(), "roads.geojson", text)
	file := decodeJSON[client.SharedFile](t, users[0].runCeres(0, "publish", "roads", path, "--json").stdout)
	requireEqual(t, users[1].runCeres(0, "shared", "roads").stdout, text)
	requireEqual(t, users[1].runCeres(0, "run", "checksum", "--shared", "roads").stdout, users[1].runCeres(0, "run", "checksum", path).stdout)

	trip := []string{"run", "route", "--id", "trip", "--shared", "roads", "--", routeStart, routeEnd}
	requireContains(t, users[1].runCeres(0, trip...).stdout, directPath)
	job := decodeJSON[client.Job](t, users[2].runCeres(0, "get", "trip", "--json").stdout)
	requireEqual(t, job.Spec.SharedInputs[0].Digest, file.CompiledDigest)
	requireContains(t, users[1].runCeres(0, "run", "route", "--shared", "roads", "--", routeStart, routeEnd, "--closes=surface=gravel").stdout, detourPath)
}
