// Route finds the shortest passable route on a road network.
//
// The input is a concatenation of compiled layers and of GeoJSON, Overpass JSON and OSM XML
// documents. The output is a FeatureCollection with the route. The exit code is 1 for input
// that is invalid or ambiguous and 3 if no passable route exists.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"

	"cepheid.example/ceres/internal/roadmap"
)

var errNoRoute = errors.New("no passable route")

func main() {
	// The network's arrays take half of a job's memory, so garbage may not double the heap.
	debug.SetGCPercent(20)
	err := planRoute(os.Stdin, os.Stdout, os.Getenv("CERES_CLOSURES"), os.Args[1:]...)
	if err != nil {
		fmt.Fprintln(os.Stderr, "route:", err)
		if errors.Is(err, errNoRoute) {
			os.Exit(3)
		}
		os.Exit(1)
	}
}

// planRoute repeats closuresVersion in the output, unless it is "".
func planRoute(input io.Reader, output io.Writer, closuresVersion string, arguments ...string) error {
	r, err := parseArguments(arguments)
	if err != nil {
		return err
	}
	m, err := roadmap.Load(input, r.options)
	if err != nil {
		return err
	}
	err = r.completeFromMap(m.Trip)
	if err != nil {
		return err
	}
	if m.Graph == nil {
		return cmp.Or(m.CheckRoads(), errors.New("the input has no road; give the map as the input, or name a published one with --shared"))
	}
	runtime.GC() // lets the search reuse the memory of the check
	p := newPlanner(m, r.profileIndex, r.stops)
	if r.tableRows != nil {
		return p.writeTable(output, r.tableRows)
	}
	route, err := p.planLegs()
	if err != nil {
		return err
	}
	return p.writeRoute(output, route, closuresVersion)
}
