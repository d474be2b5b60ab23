package round

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// makeDistances returns those between random points, each lengthened by a detour of up to 30% in one direction only.
func makeDistances(seed uint64, count int) [][]float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	points, distances := make([][2]float64, count), make([][]float64, count)
	for index := range points {
		points[index] = [2]float64{random.Float64() * 50_000, random.Float64() * 50_000}
	}
	for from, a := range points {
		for _, b := range points {
			distances[from] = append(distances[from], math.Hypot(a[0]-b[0], a[1]-b[1])*(1+0.3*random.Float64()))
		}
	}
	return distances
}

// measureShortestTour is the algorithm of Held and Karp.
func measureShortestTour(distances [][]float64) float64 {
	count := len(distances)
	lengths := slices.Repeat([]float64{math.Inf(1)}, count<<count) // by the set of visited stops and the last one
	lengths[count] = 0
	shortest := math.Inf(1)
	for state, length := range lengths {
		visited, last := state/count, state%count
		for next := range count {
			if target := (visited|1<<next)*count + next; visited>>next&1 == 0 {
				lengths[target] = min(lengths[target], length+distances[last][next])
			}
		}
		if visited == 1<<count-1 {
			shortest = min(shortest, length+distances[last][0])
		}
	}
	return shortest
}

func TestOrderIsTheShortestForFewStops(t *testing.T) {
	for seed := range uint64(56) {
		distances := makeDistances(seed, 1+int(seed%14))
		order := orderStops(distances)
		if sorted := slices.Sorted(slices.Values(order)); order[0] != 0 || len(slices.Compact(sorted)) != len(distances) {
			t.Fatalf("seed %d: the order is %v", seed, order)
		}
		if length, expected := measureTour(append(order, 0), distances), measureShortestTour(distances); length > expected+1 {
			t.Errorf("seed %d: the round has %.0f m; expected %.0f m", seed, length, expected)
		}
	}
}

// The stops lie on a one-way ring in random order, so any other order than the ring's takes a second lap.
func TestOrderFollowsARingOfTheMostStops(t *testing.T) {
	ranks := rand.Perm(MaxStopCount + 1)
	distances := make([][]float64, len(ranks))
	for from := range ranks {
		for to := range ranks {
			distances[from] = append(distances[from], float64((ranks[to]-ranks[from]+len(ranks))%len(ranks)))
		}
	}
	if length := measureTour(append(orderStops(distances), 0), distances); length != float64(len(ranks)) {
		t.Errorf("the round of the ranks %v has the length %v; expected %d", ranks, length, len(ranks))
	}
}

// runStarJob imitates route on a map where every route between two stops must turn round at the depot.
func runStarJob(_ context.Context, arguments []string) (output []byte, err error) {
	var legs []int
	stopCount := 1
	for _, argument := range arguments {
		if strings.HasPrefix(argument, "--via=") {
			stopCount, legs = stopCount+1, append(legs, 5)
		}
	}
	for _, argument := range arguments[1+stopCount:] {
		row, _ := strconv.Atoi(strings.TrimPrefix(argument, "--distances="))
		distances := make([]any, stopCount+1)
		for column := range distances {
			if row == 0 || column%stopCount == 0 || row == column {
				distances[column] = 5
			}
		}
		line, _ := json.Marshal(map[string]any{"distances_m": distances})
		output = append(output, line...)
	}
	if stopCount > MaxStopCount+1 {
		return nil, fmt.Errorf("a job has %d stops", stopCount)
	}
	if output == nil {
		encodedLegs, _ := json.Marshal(append(legs, 5))
		output = fmt.Appendf(nil, `{"features":[{"properties":{"distance_m":%d,"leg_distances_m":%s},"geometry":{"type":"LineString","coordinates":[[0,0],[1,1]]}}]}`,
			5*stopCount, encodedLegs)
	}
	return output, nil
}

func TestRoundReturnsToTheDepotWhereNothingElseJoinsTwoStops(t *testing.T) {
	stops := make([]Stop, MaxStopCount)
	for index := range stops {
		stops[index] = Stop{Name: "Camp", Latitude: float64(index + 1)}
	}
	result, err := Plan(t.Context(), Stop{Name: "Depot"}, stops, runStarJob)
	if err != nil || len(result.Visits) != 2*MaxStopCount+1 || result.Distance != 10*MaxStopCount {
		t.Fatalf("the round is %+v with %v", result, err)
	}
	for index, visit := range result.Visits {
		if expected := [...]string{"Depot", "Camp"}[index%2]; visit.Name != expected {
			t.Errorf("visit %d is %+v; expected %s", index, visit, expected)
		}
	}
}

func TestStopsAreReadAsPeopleSaveThem(t *testing.T) {
	expected := []Stop{{"Búzi, north", -19.61, 34.74}, {"Camp 7", -19.5, 34}}
	for _, content := range []string{
		"name,latitude,longitude\n\"Búzi, north\",-19.61,34.74\nCamp 7,-19.5,34\n",
		"\ufeffCamps\r\n\r\nNo;Long (°);Lat (°);Site\r\n1;34,74;-19,61;Búzi, north\r\n;;;\r\n2;34;−19,5; Camp  7 \r\n",
		"Name\tY\tX\rB\xfazi, north\t19.61 S\t34.74\xb0 E\rCamp 7\t19.5S\t3.4E+01",
		`<kml><Placemark><name>Búzi, north</name><Point><coordinates>34.74,-19.61,0</coordinates></Point></Placemark>
			<Placemark><name>Camp 7</name><Point><coordinates>34,-19.5</coordinates></Point></Placemark></kml>`,
	} {
		if stops, err := ParseStops([]byte(content)); err != nil || !slices.Equal(stops, expected) {
			t.Errorf("%q gave %v and %v; expected %v", content, stops, err, expected)
		}
	}
	for message, rows := range map[string]string{
		"line 2 has 5 fields": "A,-19,61,34,74", "line 3: the stop has no name": "A,1,2\n,1,2",
		`line 2: the latitude is ""`: "A,,2",
		`the latitude is "-19 S"`:    "A,-19 S,2", `the latitude is "34 E"`: "A,34 E,19 S", `the latitude is "91"`: "A,91,2",
		`two stops have the name "a"`: "A,1,2\na,1,3",
	} {
		if _, err := ParseStops([]byte("name,lat,lon\n" + rows)); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("%q gave %v; expected %q", rows, err, message)
		}
	}
}
