// Package round plans a round from a depot through named stops, by jobs of the program route.
//
// Several jobs measure the distances between all stops, because one could exceed its time limit on a district's map.
// The order is chosen here, and a last job finds the route through the stops in that order.
package round

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

const (
	// MaxStopCount excludes the depot, which is the start and the end of each job.
	MaxStopCount = graph.MaxStopCount - 2
	// rowsPerJob is the number of searches of the whole map that one job makes, beside as many to explain failures.
	rowsPerJob = 6
)

// ErrDepot marks the failure of a depot that no route can start at.
var ErrDepot = errors.New("the depot is unusable")

// Stop is a named position.
type Stop struct {
	Name      string  `json:"name"`
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
}

func makeStop(name string, p geo.Position) Stop {
	longitude, latitude := p.GetDegrees()
	return Stop{name, latitude, longitude}
}

// FormatPosition returns LATITUDE,LONGITUDE.
func (s Stop) FormatPosition() string {
	return formatDegrees(s.Latitude) + "," + formatDegrees(s.Longitude)
}

func formatDegrees(degrees float64) string { return strconv.FormatFloat(degrees, 'f', -1, 64) }

// Visit is a stop of a round, and the distance in metres from the one before it.
type Visit struct {
	Stop
	Distance float64 `json:"distance_m"`
}

// OmittedStop is a stop that the round cannot include.
type OmittedStop struct {
	Stop
	Reason string `json:"reason"`
}

// Round is the result of Plan.
type Round struct {
	// Visits start and end at the depot.
	Visits      []Visit       `json:"visits"`
	Unreachable []OmittedStop `json:"unreachable"`
	// Distance is in metres.
	Distance        float64 `json:"distance_m"`
	Profile         string  `json:"profile"`
	RoadNotes       string  `json:"road_notes,omitempty"`
	ClosuresVersion string  `json:"closures_version,omitempty"`
	// lines has pairs of longitude and latitude.
	lines [][][2]float64
}

// RunJob returns the output of route for arguments. All calls of one Plan must use the same layers.
type RunJob func(ctx context.Context, arguments []string) ([]byte, error)

// tableRow is one line of the output of --distances.
type tableRow struct {
	Distances []*float64 `json:"distances_m"`
	Error     string     `json:"error"`
}

func (r tableRow) getDistance(index int) float64 {
	if index >= len(r.Distances) || r.Distances[index] == nil {
		return math.Inf(1)
	}
	return *r.Distances[index]
}

// formatArguments returns those of a route from stops[0] through the others and back.
func formatArguments(stops []Stop) []string {
	arguments := []string{"--from=" + stops[0].FormatPosition(), "--to=" + stops[0].FormatPosition()}
	for _, stop := range stops[1:] {
		arguments = append(arguments, "--via="+stop.FormatPosition())
	}
	return arguments
}

// Plan returns a short round from depot through each of stops that has a route from it and back.
func Plan(ctx context.Context, depot Stop, stops []Stop, runJob RunJob) (*Round, error) {
	if len(stops) == 0 || len(stops) > MaxStopCount {
		return nil, fmt.Errorf("the round has %d stops beside the depot; expected 1 to %d", len(stops), MaxStopCount)
	}
	stops = append([]Stop{depot}, stops...)
	rows, err := measureTable(ctx, stops, runJob)
	if err != nil {
		return nil, err
	}
	if rows[0].Error != "" {
		return nil, fmt.Errorf("%w: %s", ErrDepot, renameStops(rows[0].Error, 0))
	}
	result, reachable := &Round{Unreachable: []OmittedStop{}}, []int{0}
	for index := 1; index < len(stops); index++ {
		switch {
		case rows[index].Error != "":
			result.Unreachable = append(result.Unreachable, OmittedStop{stops[index], renameStops(rows[index].Error, index)})
		case math.IsInf(rows[0].getDistance(index), 1):
			result.Unreachable = append(result.Unreachable,
				OmittedStop{stops[index], "a route leads from the stop to the depot, but none from the depot to the stop"})
		default:
			reachable = append(reachable, index)
		}
	}
	distances := make([][]float64, len(reachable))
	for from, row := range reachable {
		for _, column := range reachable {
			distance := rows[row].getDistance(column)
			if math.IsInf(distance, 1) { // turn restrictions can leave only a route that turns round at the depot
				distance = rows[row].getDistance(0) + rows[0].getDistance(column)
			}
			distances[from] = append(distances[from], distance)
		}
	}
	ordered, previous := []Stop{depot}, 0
	for _, next := range orderStops(distances)[1:] {
		if math.IsInf(rows[previous].getDistance(reachable[next]), 1) {
			ordered = append(ordered, depot)
		}
		ordered, previous = append(ordered, stops[reachable[next]]), reachable[next]
	}
	return result, result.addRoute(ctx, ordered, runJob)
}

// renameStops replaces the titles that route gives to the depot and to the stop with index.
func renameStops(message string, index int) string {
	return strings.NewReplacer("no passable route: ", "", "the start at", "the depot at", "to the end for",
		"to the depot for",
		"stop "+strconv.Itoa(index)+" ", "the stop ").Replace(message)
}

func measureTable(ctx context.Context, stops []Stop, runJob RunJob) ([]tableRow, error) {
	rows := make([]tableRow, len(stops))
	group, ctx := errgroup.WithContext(ctx)
	for first := 0; first < len(stops); first += rowsPerJob {
		group.Go(func() error {
			arguments, end := formatArguments(stops), min(first+rowsPerJob, len(stops))
			for index := first; index < end; index++ {
				arguments = append(arguments, "--distances="+strconv.Itoa(index))
			}
			output, err := runJob(ctx, arguments)
			decoder := json.NewDecoder(bytes.NewReader(output))
			for index := first; index < end && err == nil; index++ {
				err = decoder.Decode(&rows[index])
			}
			return err
		})
	}
	return rows, group.Wait()
}

// addRoute completes r with the route through ordered, which starts with the depot.
func (r *Round) addRoute(ctx context.Context, ordered []Stop, runJob RunJob) error {
	r.Visits = []Visit{{Stop: ordered[0]}}
	for len(ordered) > 0 {
		// Extra visits of the depot can exceed the stops of one job. The route is then split at one of them.
		count := len(ordered)
		for count > MaxStopCount+1 || count < len(ordered) && ordered[count] != ordered[0] {
			count--
		}
		output, err := runJob(ctx, formatArguments(ordered[:count]))
		if err == nil {
			err = r.addOutput(output, append(slices.Clone(ordered[1:count]), ordered[0]))
		}
		if err != nil {
			return err
		}
		ordered = ordered[count:]
	}
	return nil
}

// addOutput appends a route that arrives at each of stops in turn.
func (r *Round) addOutput(output []byte, stops []Stop) error {
	var collection struct {
		Features [1]struct {
			Properties struct {
				Distance        float64   `json:"distance_m"`
				LegDistances    []float64 `json:"leg_distances_m"`
				Profile         string    `json:"profile"`
				RoadNotes       string    `json:"road_notes"`
				ClosuresVersion string    `json:"closures_version"`
			}
			Geometry struct {
				Type        string
				Coordinates json.RawMessage
			}
		}
	}
	err := json.Unmarshal(output, &collection)
	properties, geometry := collection.Features[0].Properties, collection.Features[0].Geometry
	if geometry.Type == "LineString" {
		geometry.Coordinates = slices.Concat([]byte("["), geometry.Coordinates, []byte("]"))
	}
	var lines [][][2]float64
	if err = errors.Join(err, json.Unmarshal(geometry.Coordinates, &lines)); err != nil {
		return fmt.Errorf("read the output of route: %w", err)
	}
	if len(stops) == 1 {
		properties.LegDistances = []float64{properties.Distance}
	}
	if len(properties.LegDistances) != len(stops) {
		return fmt.Errorf("the output of route has %d legs; expected %d", len(properties.LegDistances), len(stops))
	}
	for index, stop := range stops {
		r.Visits = append(r.Visits, Visit{stop, properties.LegDistances[index]})
	}
	r.Distance, r.lines = r.Distance+properties.Distance, append(r.lines, lines...)
	r.Profile, r.ClosuresVersion = properties.Profile, properties.ClosuresVersion
	r.RoadNotes = strings.Trim(r.RoadNotes+" | "+properties.RoadNotes, " |")
	return nil
}
