// Route finds the shortest passable route on a road network.
//
// The input is a concatenation of GeoJSON, Overpass JSON and OSM XML documents
// with the roads, the obstacles, and two Points whose property "role" is "start"
// and "end". The output is a FeatureCollection with the route. The exit code is
// 1 for input that is invalid or ambiguous and 3 if no passable route exists.
package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
)

var errNoRoute = errors.New("no passable route")

func main() {
	// The network's arrays take half of a job's memory, so garbage may not double the heap.
	debug.SetGCPercent(20)
	err := planRoute(os.Stdin, os.Stdout, os.Args[1:]...)
	if err != nil {
		fmt.Fprintln(os.Stderr, "route:", err)
		if errors.Is(err, errNoRoute) {
			os.Exit(3)
		}
		os.Exit(1)
	}
}

type routeProperties struct {
	profileName string
	// distance is along roads. The offsets are from each Point to its nearest road.
	distance, startOffset, endOffset float64
	floodedSegmentCount              int
	roadNotes                        []string
}

func planRoute(input io.Reader, output io.Writer, arguments ...string) error {
	r, err := readRequest(input, arguments)
	if err != nil {
		return err
	}
	r.selectRoads()
	r.mergeExactCopies()
	r.markRoundedCopies()
	turns, err := r.resolveRelations()
	if err != nil {
		return err
	}
	err = r.network.checkAntimeridianCuts()
	if err != nil {
		return err
	}
	r.snapEndpoints()
	// Each collection lets the next phase reuse the arrays of the previous one.
	runtime.GC()
	junctionLinks := r.network.linkJunctions()
	runtime.GC()
	err = r.blockSegments(junctionLinks)
	if err != nil {
		return err
	}
	start, end := r.endpoints[0], r.endpoints[1]
	err = cmp.Or(r.checkEndpoint(start), r.checkEndpoint(end))
	if err != nil {
		return err
	}
	r.retainBuffers()
	r.barriers, r.dividers = nil, nil
	runtime.GC()
	path, distance, isFound := r.findShortestPath(junctionLinks, turns)
	properties := routeProperties{profiles[r.profileIndex].name, distance, start.offset, end.offset, r.network.countSegments(segmentFlooded | segmentFloodLine), nil}
	if !isFound {
		return fmt.Errorf("%w from start to end for the profile %q, with %d segments flooded; limits and turn restrictions apply, and roads connect only where they share a position", errNoRoute, properties.profileName, properties.floodedSegmentCount)
	}
	runtime.GC()
	properties.roadNotes, err = r.checkMarkers(path)
	if err != nil {
		return err
	}
	runtime.GC()
	return writeRoute(output, r.network.getPathPositions(start.vertex, path), properties)
}

func formatDistance(metres float64) string {
	return strconv.FormatFloat(math.Round(metres*10)/10, 'f', -1, 64)
}

// formatRoadNotes returns a JSON member with its leading comma, or nothing if there is no note.
func formatRoadNotes(notes []string) []byte {
	if len(notes) == 0 {
		return nil
	}
	// Go and JSON quote printable text alike.
	words := strings.FieldsFunc(strings.ToValidUTF8(strings.Join(notes, " | "), ""), func(character rune) bool { return !strconv.IsPrint(character) })
	return strconv.AppendQuote([]byte(`,"road_notes":`), strings.Join(words, " "))
}

// writeRoute writes the positions in blocks, because a long route does not fit in memory as text.
func writeRoute(output io.Writer, path []position, properties routeProperties) error {
	writer := bufio.NewWriter(output) // Flush reports the first error of any write.
	fmt.Fprintf(writer, `{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"distance_m":%s,"start_offset_m":%s,"end_offset_m":%s,"flooded_segment_count":%d,"profile":%q%s},"geometry":`,
		formatDistance(properties.distance), formatDistance(properties.startOffset), formatDistance(properties.endOffset), properties.floodedSegmentCount, properties.profileName, formatRoadNotes(properties.roadNotes))
	lines := cutAtAntimeridian(path)
	opening, closing := `{"type":"LineString","coordinates":[`, "]}"
	if len(lines) > 1 {
		opening, closing = `{"type":"MultiLineString","coordinates":[[`, "]]}"
	}
	var text []byte
	for _, line := range lines {
		separator := opening
		for _, point := range line {
			text = point.appendJSON(append(text[:0], separator...))
			_, _ = writer.Write(text)
			separator = ","
		}
		opening = "],["
	}
	_, _ = writer.WriteString(closing + "}]}\n")
	return writer.Flush()
}
