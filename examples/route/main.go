// Route finds the shortest passable route on a road network.
//
// The input is a GeoJSON FeatureCollection with the roads, the flooded roads or
// areas, and two Points whose property "role" is "start" and "end". The output
// is a FeatureCollection with the route. The exit code is 1 for input that
// cannot be read and 3 if no passable route exists.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"strconv"
)

var errNoRoute = errors.New("no passable route")

func main() {
	// The network's arrays take half of a job's memory, so garbage may not double the heap.
	debug.SetGCPercent(20)
	if err := planRoute(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "route:", err)
		if errors.Is(err, errNoRoute) {
			os.Exit(3)
		}
		os.Exit(1)
	}
}

type routeProperties struct {
	// Distance is along roads. The offsets are from each Point to its nearest road.
	Distance            float64 `json:"distance_m"`
	StartOffset         float64 `json:"start_offset_m"`
	EndOffset           float64 `json:"end_offset_m"`
	FloodedSegmentCount int     `json:"flooded_segment_count"`
}

func planRoute(input io.Reader, output io.Writer) error {
	request, err := readRequest(input)
	if err != nil {
		return err
	}
	roads := request.roads
	for _, area := range request.floodAreas {
		roads.blockArea(area)
	}
	start, err := roads.snapPosition(request.endpoints["start"], "start")
	if err != nil {
		return err
	}
	end, err := roads.snapPosition(request.endpoints["end"], "end")
	if err != nil {
		return err
	}
	path, distance := roads.findShortestPath(start, end)
	if path == nil {
		return fmt.Errorf("%w from start to end, with %d segments flooded; roads connect only where they share a position", errNoRoute, roads.countFloodedSegments())
	}
	return writeRoute(output, path, routeProperties{roundDistance(distance), roundDistance(start.offset), roundDistance(end.offset), roads.countFloodedSegments()})
}

func roundDistance(metres float64) float64 { return math.Round(metres*10) / 10 }

// writeRoute writes the positions one by one, because a long route does not fit in memory as text.
func writeRoute(output io.Writer, path []position, properties routeProperties) error {
	encodedProperties, err := json.Marshal(properties)
	if err != nil {
		return err
	}
	text := fmt.Appendf(nil, `{"type":"FeatureCollection","features":[{"type":"Feature","properties":%s,"geometry":{"type":"LineString","coordinates":[`, encodedProperties)
	for _, point := range path {
		if _, err := output.Write(text); err != nil {
			return err
		}
		text = strconv.AppendFloat(append(text[:0], '['), float64(point.longitude)/unitsPerDegree, 'f', -1, 64)
		text = strconv.AppendFloat(append(text, ','), float64(point.latitude)/unitsPerDegree, 'f', -1, 64)
		text = append(text, "],"...)
	}
	_, err = output.Write(append(text[:len(text)-1], "]}}]}\n"...))
	return err
}
