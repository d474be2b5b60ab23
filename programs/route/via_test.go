package main

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

func TestRouteLeadsThroughItsStopsInOrder(t *testing.T) {
	input := encodeRequest(west, east, encodeCopy(0, `"highway":"primary","oneway":"yes"`), detourRoad)
	output := guesttest.RunJob(t, input, "--via=0.0001,0.003", "--via=0,0.001").Output
	if properties, path := decodeRoute(t, output); !bytes.Contains(output, []byte(`"leg_distances_m":[333.6,1112,333.6]`)) ||
		properties.Distance != 1779.1 || len(path) != 10 {
		t.Errorf("the output is %s; expected legs of 3, 10 and 3 steps", output)
	}
}

func TestStopAtABarrierDoesNotOpenIt(t *testing.T) {
	bend := encodeFeature("LineString", "[[0,0],[0.002,-0.001],[0.004,0]]", `"highway":"primary"`)
	input := encodeRequest(west, east, bend, encodeFeature("Point", "[0.002,-0.001]", `"barrier":"bollard"`))
	if result := guesttest.RunJob(t, input, "--via=-0.0011,0.002"); result.ExitCode != 3 {
		t.Errorf("the job gave %s and %s; expected no route", result.Output, result.Stderr)
	}
}

func TestDistancesBetweenStops(t *testing.T) {
	deadEnd := encodeFeature("LineString", "[[0.004,0],[0.004,-0.003]]", `"highway":"service","oneway":"yes"`)
	input := encodeRequest(west, west, directRoad, deadEnd, encodeFlood("Point", "[0.004,-0.003]"))
	arguments := []string{"--via=0,0.003", "--via=-0.001,0.004", "--via=-0.003,0.004", "--distances=0", "--distances=1",
		"--distances=2", "--distances=3"}
	lines := strings.Split(string(guesttest.RunJob(t, input, arguments...).Output), "\n")
	for index, expected := range []string{
		`{"index":0,"distances_m":[0,333.6,556,null,0]}`, `{"index":1,"distances_m":[333.6,0,222.4,null,333.6]}`,
		`{"index":2,"distances_m":[null,null,0,null,null],"error":"no passable route from stop 2 to the end`,
		`{"index":3,"distances_m":[],"error":"no passable route: stop 3 at -0.003,0.004 is flooded`,
	} {
		if len(lines) != 5 || !strings.HasPrefix(lines[index], expected) {
			t.Fatalf("the output is %q; expected %s in line %d", lines, expected, index+1)
		}
	}
	for message, arguments := range map[string][]string{
		"from 0 for the start to 1": {"--distances=2"}, "needs the index": {"--distances=x"},
		"the limit is 50": slices.Repeat([]string{"--via=0,0"}, 51),
	} {
		if result := guesttest.RunJob(t, input, arguments...); result.ExitCode != 1 ||
			!strings.Contains(string(result.Stderr), message) {
			t.Errorf("%.60q gave %s; expected %q", arguments, result.Stderr, message)
		}
	}
}
