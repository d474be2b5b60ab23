//go:build linux

package test

import (
	"path/filepath"
	"testing"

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
	requireContains(t, coordinator.runCeres(2, "map", "import", extract, "--bbox=-19.7,34.6,-19.5,34.8").stderr, "WEST,SOUTH,EAST,NORTH")
	requireContains(t, coordinator.runCeres(0, "map", "import", extract, "--bbox", "34.6,-19.7,34.8,-19.5").stderr,
		"roads: 5.4 km; forbidden turns: 1", "hazard=minefield")

	// The left turn is forbidden, and the way around it is too low for a truck.
	trip := []string{"run", "route", "--shared", "roads", "--", "--from=-19.6,34.7", "--to=-19.59,34.71"}
	requireContains(t, driver.runCeres(0, append(trip, "--profile=car")...).stdout, `"distance_m":4254.6`, `"closures_version":"none"`)
	requireContains(t, driver.runCeres(0, append(trip, "--profile=foot")...).stdout, `"distance_m":2159.5`, `"road_notes":"*"`)
	requireContains(t, driver.runCeres(3, trip...).stderr, "no passable route")

	extent := getMapFixture(t, "flood-utm.shp")
	requireContains(t, coordinator.runCeres(2, "map", "import", extent).stderr, `features[0] ("Búzi")`, "--role closures")
	requireContains(t, coordinator.runCeres(0, "map", "import", extent, "--role", "closures").stderr, "closures: 3, on Rua da Ponte")
	requireContains(t, driver.runCeres(3, append(trip, "--profile=car")...).stderr, `closed on "Rua da Ponte"`, `(floods "Búzi")`)
}

func TestMapIsAskedAboutOnceAtItsPublication(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	survey := writeFile(t, t.TempDir(), "survey.geojson", `{"type":"FeatureCollection","features":[
{"type":"Feature","properties":{"highway":"primary","name":"Direct Road","water_cm":120},"geometry":{"type":"LineString","coordinates":`+directPath+`}},
{"type":"Feature","properties":{"highway":"primary","water_cm":5,"inspector":"Ana"},"geometry":{"type":"LineString","coordinates":`+detourPath+`}}]}`)
	for _, command := range [][]string{{"publish", "roads", survey}, {"map", "import", survey}} {
		requireContains(t, users[0].runCeres(2, command...).stderr, `("Direct Road")`, "--closes water_cm=120", "--ignore inspector")
		users[0].runCeres(0, append(command, "--closes", "water_cm>30", "--ignore", "inspector")...)
		requireContains(t, users[0].runCeres(0, "run", "route", "--shared", "roads", "--", routeStart, routeEnd).stdout, detourPath)
	}
}

func TestMapIsCompiledWithoutANode(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	planner, compiled := user{t: t, dataDirectory: directory}, filepath.Join(directory, "village.map")
	requireContains(t, planner.runCeres(0, "map", "import", getMapFixture(t, "village.osm.pbf"), "--output", compiled, "--json").stdout, `"road_km"`)
	requireContains(t, planner.runCeres(0, "check", "route", compiled, "--", "--from=-19.6,34.7", "--to=-19.6,34.71").stdout, `"distance_m":1047.5`)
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
