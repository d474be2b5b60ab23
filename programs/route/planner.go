package main

import (
	"fmt"
	"math/bits"
	"runtime"
	"slices"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

const (
	// maxNoteCount bounds the notes of a route.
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
		graph: m.Graph, profileIndex: profileIndex, access: graph.GetProfileAccess(profileIndex),
		mapNodeCount: int32(len(m.Graph.Positions)),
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
	releaseMemory(slices.Concat(m.GetClosures()...))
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
	failure := fmt.Errorf("%w from %s to %s for the profile %q", errNoRoute, from.title, to.title,
		roadmap.GetProfileName(p.profileIndex))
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

// route leads through all stops.
type route struct {
	// lines has more than one line only if the route crosses the antimeridian.
	lines        [][]geo.Position
	legDistances []float64
	notes        []string
}

// planLegs joins the shortest routes between consecutive stops. A vehicle may turn round at a stop.
func (p *planner) planLegs() (result route, err error) {
	var connectors [][]geo.Position
	for index := range p.stops {
		s := &p.stops[index]
		if err = p.checkStop(s); err != nil {
			return result, err
		}
		connectors = append(connectors, []geo.Position{s.Position, s.onRoad})
	}
	var arcs []graph.Arc
	for index := range p.stops[1:] {
		from, to := &p.stops[index], &p.stops[index+1]
		path, isFound := p.findPath(from.node, to.node)
		if !isFound {
			return result, p.explainFailure(from, to)
		}
		distance := 0.0
		for _, arc := range path {
			distance += p.graph.MeasureEdge(arc.GetEdge())
			if _, note := p.graph.GetText(arc.GetEdge()); note != "" && len(result.notes) < maxNoteCount &&
				!slices.Contains(result.notes, note) {
				result.notes = append(result.notes, note)
			}
		}
		arcs, result.legDistances = append(arcs, path...), append(result.legDistances, distance)
	}
	positions := p.graph.GetPathPositions(arcs)
	if len(arcs) == 0 {
		positions = append(positions, p.stops[0].onRoad)
	}
	result.lines = cutAtAntimeridian(positions)
	if err = p.roadMap.CheckRoute(result.lines, connectors, p.profileIndex); err != nil {
		err = fmt.Errorf("%w\nThis map has not been checked. Give the answers once to `ceres publish` or `ceres map import`, "+
			"or to this job as --ignore=KEY and --closes=KEY=VALUE", err)
	}
	return result, err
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
