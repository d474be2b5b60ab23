package main

import (
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

const (
	// maxNoteCount bounds the notes of one leg.
	maxNoteCount = 50
	// largeClosureSize is the number of bytes from which closures leave garbage that matters.
	largeClosureSize = 30 << 10
)

// planner is a map with the stops and the closures applied to it for one profile.
type planner struct {
	search
	roadMap *roadmap.Map
	stops   []stop
	// floodedSegmentCount is the number of blocked segments and of the segments of closed lines.
	floodedSegmentCount int
}

func newPlanner(m *roadmap.Map, profileIndex int, stops []stop) *planner {
	p := &planner{roadMap: m, stops: stops, search: search{
		graph: m.Graph, profileIndex: profileIndex, access: graph.GetProfileAccess(profileIndex), mapNodeCount: int32(len(m.Graph.Positions)),
	}}
	for index := range p.stops {
		p.snapStop(&p.stops[index])
	}
	// The connectors follow, so that no stop takes one for a closed road.
	for index := range p.stops {
		s := &p.stops[index]
		s.connector = p.graph.AddConnector(s.Position, s.onRoad, s.offset)
	}
	matcher := graph.NewMatcher(p.graph, p.access)
	p.floodedSegmentCount = matcher.Block(m.GetClosures(), 1<<profileIndex)
	p.blocked = matcher.Blocked
	releaseMemory(m.GetClosures())
	return p
}

// releaseMemory lets the search reuse the memory in which large closures were decoded.
func releaseMemory(closures graph.Shapes) {
	if slices.ContainsFunc(closures, func(chunk []byte) bool { return len(chunk) > largeClosureSize }) {
		runtime.GC()
	}
}

func (p *planner) hasOpenRoad() bool {
	return slices.ContainsFunc(p.graph.Edges, func(e graph.Edge) bool { return e.Access&p.access != 0 })
}

// explainFailure names the first closed road of the route that there would be without closures.
func (p *planner) explainFailure(from, to *stop) error {
	failure := fmt.Errorf("%w from %s to %s for the profile %q", errNoRoute, from.title, to.title, roadmap.GetProfileName(p.profileIndex))
	blocked := p.blocked
	p.blocked = make([]graph.SegmentMask, len(blocked))
	path, _ := p.findPath(from.node, to.node)
	p.blocked = blocked
	for _, arc := range path {
		if edge := arc.GetEdge(); blocked[edge] != 0 {
			line, index := p.graph.AppendPositions(nil, edge), bits.TrailingZeros16(uint16(blocked[edge]))
			return fmt.Errorf("%w: the shortest way is closed on %s near %s%s, and no detour is open",
				failure, p.describeRoad(edge), geo.InterpolatePosition(line[index], line[index+1], 0.5), p.describeClosure(edge))
		}
	}
	return fmt.Errorf("%w; closed roads, limits and turn restrictions apply, and roads connect only where they share a position", failure)
}

// leg is the route between two stops.
type leg struct {
	from, to *stop
	// lines has more than one line only if the route crosses the antimeridian.
	lines    [][]geo.Position
	distance float64
	notes    string
}

// makeLeg returns an error if path meets an open question of a map that came as text.
func (p *planner) makeLeg(from, to *stop, path []graph.Arc) (leg, error) {
	positions := p.graph.GetPathPositions(path)
	if len(path) == 0 {
		positions = append(positions, from.onRoad)
	}
	var notes []string
	for _, arc := range path {
		if _, note := p.graph.GetText(arc.GetEdge()); note != "" && len(notes) < maxNoteCount && !slices.Contains(notes, note) {
			notes = append(notes, note)
		}
	}
	result := leg{from, to, cutAtAntimeridian(positions), geo.MeasureLength(positions), strings.Join(notes, " | ")}
	connectors := [][]geo.Position{{from.Position, from.onRoad}, {to.Position, to.onRoad}}
	err := p.roadMap.CheckRoute(result.lines, connectors, p.profileIndex)
	if err != nil {
		return result, fmt.Errorf("%w\nThis map has not been checked. Give the answers once to `ceres publish` or `ceres map import`, "+
			"or to this job as --ignore=KEY and --closes=KEY=VALUE", err)
	}
	return result, nil
}

// cutAtAntimeridian splits path where it passes between the longitudes 180 and -180. Each line has two positions at least.
func cutAtAntimeridian(path []geo.Position) (lines [][]geo.Position) {
	first := 0
	for end := 1; end <= len(path); end++ {
		if end < len(path) && !geo.CrossesAntimeridian(path[end-1], path[end]) {
			continue
		}
		if end-first > 1 {
			lines = append(lines, path[first:end])
		}
		first = end
	}
	if lines == nil {
		return [][]geo.Position{{path[0], path[0]}}
	}
	return lines
}
