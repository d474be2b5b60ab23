package roadmap

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

// limits bound the memory of a check.
type limits struct {
	maxPositionCount, maxNodeCount int
}

var (
	jobLimits  = limits{maxPositionCount: 250_000, maxNodeCount: 250_000}
	hostLimits = limits{maxPositionCount: 5_000_000, maxNodeCount: 40_000_000}
)

// How far outside the bounds things are kept. A segment that crosses the bounds is kept whole or not at all,
// and so must be every closure that could block it, with its nodes.
const (
	segmentMargin = geo.UnitsPerDegree / 25
	closureMargin = geo.UnitsPerDegree / 20
	nodeMargin    = geo.UnitsPerDegree / 10
)

// checker is the single check of a map. It is the source.Sink of both a publication and a job.
type checker struct {
	role    Role
	answers answers
	bounds  *geo.Box
	limits  limits
	reader  source.Reader

	builder graph.Builder
	// own has what the text documents contain beside roads, and compiledLayers the rest of the input.
	own            graph.Layer
	compiledLayers []*graph.Layer
	trip           Trip
	records        []record
	closureCount   int
	notices        []notice
	// unmarked counts the map features before the first road, which block nothing.
	unmarked Question
	doubtList

	// collections has the index in roadCounts of each document that is a collection. The others share the index 0.
	collections map[int]int
	// classCount and explicitCount are the numbers of the current collection's features with a road class, and with a
	// marking or a role.
	classCount, explicitCount int
	keyKinds                  map[string]keyKind
	assessment                assessment
}

// notice is a decision that the check has made for count features.
type notice struct {
	topic, text string
	count       int
}

func newChecker(options Options, limits limits) (*checker, error) {
	if options.Role != RoleUndeclared && options.Role != RoleRoads && options.Role != RoleClosures {
		return nil, fmt.Errorf("the role is %.40q; expected %q or %q", options.Role, RoleRoads, RoleClosures)
	}
	c := &checker{
		role: options.Role, limits: limits, collections: map[int]int{}, keyKinds: map[string]keyKind{},
		builder:   graph.Builder{MaxPositionCount: limits.maxPositionCount},
		doubtList: doubtList{looseWays: map[int]float64{}, roadCounts: []int{0}, ignoredKeys: map[string]bool{}},
	}
	c.reader = source.Reader{Sink: c, MaxPositionCount: limits.maxPositionCount, MaxNodeCount: limits.maxNodeCount,
		NeedsBareNodes: c.role == RoleClosures}
	var err error
	c.answers, err = parseAnswers(options)
	if err != nil || options.Bounds == "" {
		return c, err
	}
	box, err := parseBounds(options.Bounds)
	if c.bounds = &box; c.role != RoleClosures {
		nodeBounds := box.Widen(nodeMargin)
		c.reader.Bounds = &nodeBounds
	}
	return c, err
}

func parseBounds(text string) (box geo.Box, err error) {
	numbers := strings.Split(strings.ReplaceAll(text, " ", ""), ",")
	if len(numbers) == 4 {
		var highErr error
		box.Low, err = geo.ParsePosition(numbers[0], numbers[1])
		box.High, highErr = geo.ParsePosition(numbers[2], numbers[3])
		if err == nil && highErr == nil && box.Low.Longitude < box.High.Longitude && box.Low.Latitude < box.High.Latitude {
			return box, nil
		}
	}
	return box, fmt.Errorf("--bbox is %.80q; expected WEST,SOUTH,EAST,NORTH in degrees, such as 34.6,-19.9,35.0,-19.5", text)
}

// getCollection returns the index in c.roadCounts of the collection of a feature.
func (c *checker) getCollection(location source.Location) int {
	if location.Index < 0 {
		return 0
	}
	index, isKnown := c.collections[location.Document]
	if !isKnown {
		index, c.roadCounts = len(c.roadCounts), append(c.roadCounts, 0)
		c.collections[location.Document] = index
	}
	return index
}

func (c *checker) countRoads(location source.Location) int {
	index := c.getCollection(location)
	return c.roadCounts[index]
}

func (c *checker) addNotice(topic string, f *source.Feature, text string) {
	index := slices.IndexFunc(c.notices, func(other notice) bool { return other.topic == topic })
	if index >= 0 {
		c.notices[index].count++
	} else if len(c.notices) < maxQuestionCount {
		c.notices = append(c.notices, notice{topic, f.Describe() + ": " + text, 1})
	}
}

// ReadCompiled implements source.Sink.
func (c *checker) ReadCompiled(input source.ByteSource) error {
	layer, err := graph.ReadLayer(input)
	if err != nil {
		return fmt.Errorf("document %d: %w", c.reader.DocumentCount+1, err)
	}
	c.compiledLayers = append(c.compiledLayers, layer)
	if len(layer.Trip) == 0 {
		return nil
	}
	if bytes.Contains(layer.Trip, []byte(source.CompiledPrefix)) {
		return errors.New("a compiled map contains another one")
	}
	tripReader := source.Reader{Sink: c, MaxPositionCount: 1}
	return tripReader.ReadDocuments(bytes.NewReader(layer.Trip))
}

// Map is the union of the layers of one input.
type Map struct {
	// Graph is nil if the input has no road.
	Graph *graph.Graph
	Trip  Trip
	// layers have the closures and dividers. The first has those of the text documents.
	layers []*graph.Layer
	doubtList
}

// finish joins the roads of all layers.
func (c *checker) finish() (*Map, error) {
	if c.reader.DocumentCount == 0 {
		return nil, fmt.Errorf("the input is empty: %w", io.ErrUnexpectedEOF)
	}
	err := c.reader.Finish()
	if err != nil {
		return nil, err
	}
	m := &Map{Trip: c.trip, layers: append([]*graph.Layer{&c.own}, c.compiledLayers...)}
	roadLayers := slices.DeleteFunc(slices.Clone(c.compiledLayers), func(layer *graph.Layer) bool {
		return layer.Graph == nil
	})
	for _, layer := range roadLayers {
		c.hasClasses = c.hasClasses || slices.ContainsFunc(layer.Graph.Edges, func(e graph.Edge) bool {
			return e.Flags&graph.HasClass != 0 && e.Suits != 0
		})
	}
	excludedFlags := graph.Flags(0)
	if c.hasClasses {
		excludedFlags = graph.IsTentative
	}
	c.applyRecords(len(roadLayers) > 0)
	hasOwnRoads := slices.ContainsFunc(c.builder.Ways, func(way graph.Way) bool { return way.Flags&excludedFlags == 0 })
	if len(roadLayers) == 1 && !hasOwnRoads && len(c.builder.Restrictions) == 0 && !c.hasTentativeEdges(roadLayers[0].Graph) {
		m.Graph = roadLayers[0].Graph
	} else {
		m.Graph, err = c.buildGraph(roadLayers, excludedFlags)
		if err != nil {
			return nil, err
		}
	}
	var matcher *graph.Matcher
	if m.Graph != nil && len(c.builder.Barriers)+len(c.doubts) > 0 {
		matcher = graph.NewMatcher(m.Graph, graph.FullAccess)
		if hasOwnRoads {
			c.findLooseWays(matcher)
		}
	}
	for _, barrier := range c.builder.Barriers {
		if matcher == nil || matcher.MeasureRoadDistance(barrier.Position, graph.BarrierTolerance) <= graph.BarrierTolerance {
			c.own.Closures.AddShape(graph.Shape{Kind: graph.ShapeBarrier, Value: uint32(barrier.Profiles),
				Positions: []geo.Position{barrier.Position}})
		}
	}
	own := c.own // a pointer into c would retain the builder
	m.layers[0], m.doubtList = &own, c.doubtList
	return m, nil
}

// hasTentativeEdges reports whether g has lines that the classes of another layer have shown to be no roads.
func (c *checker) hasTentativeEdges(g *graph.Graph) bool {
	return c.hasClasses && slices.ContainsFunc(g.Edges, func(e graph.Edge) bool { return e.Flags&graph.IsTentative != 0 })
}

// buildGraph joins the roads of the text documents and of compiled layers, which only one layer of roads avoids.
func (c *checker) buildGraph(roadLayers []*graph.Layer, excludedFlags graph.Flags) (*graph.Graph, error) {
	for _, layer := range roadLayers {
		g := layer.Graph
		for edge := range int32(len(g.Edges)) {
			if g.Edges[edge].Flags&excludedFlags != 0 {
				name, _ := g.GetText(edge)
				d := doubt{reach: reachVicinity, feature: fmt.Sprintf("%s (%q)", layer.Label, name),
					tags: c.answers.makeDoubtTags(geometryKey, "line", causeUnknownFeature)}
				c.doubts.AddShape(graph.Shape{Kind: graph.ShapeLine, Radius: graph.PositionTolerance, Text: d.encode(),
					Positions: g.AppendPositions(nil, edge)})
			}
		}
		wayCount := len(c.builder.Ways)
		err := c.builder.AddGraph(g, uint16(min(len(c.roadCounts), math.MaxUint16)))
		if err != nil {
			return nil, fmt.Errorf("join the roads of several layers: %w; import them as one file", err)
		}
		layer.Graph, c.roadCounts = nil, append(c.roadCounts, len(c.builder.Ways)-wayCount)
	}
	c.builder.MainDocument = uint16(min(slices.Index(c.roadCounts, slices.Max(c.roadCounts)), math.MaxUint16))
	return c.builder.Build(excludedFlags)
}

// Load reads the input of a job: any concatenation of compiled layers and text documents. The latter get the check
// of Compile, but their questions wait for CheckRoute, since a route that meets none is right under every answer.
func Load(input io.Reader, options Options) (*Map, error) {
	c, err := newChecker(options, jobLimits)
	if err != nil {
		return nil, err
	}
	err = c.reader.ReadDocuments(input)
	if err != nil {
		return nil, err
	}
	m, err := c.finish()
	if err == nil && m.Graph != nil && len(m.layers[0].Closures) > 0 {
		m.addMisplacedDoubts(m.Graph, m.layers[0].Closures, c.answers)
	}
	return m, err
}

// GetClosures returns those of each layer.
func (m *Map) GetClosures() (closures []graph.Shapes) {
	for _, layer := range m.layers {
		closures = append(closures, layer.Closures)
	}
	return closures
}

// buildPathMatcher returns a Matcher of the given lines, or nil if they have no length. Only those of roads are open.
func buildPathMatcher(roads, connectors [][]geo.Position) (*graph.Matcher, error) {
	var builder graph.Builder
	lines := slices.Concat(roads, connectors)
	for _, line := range lines {
		builder.MaxPositionCount += len(line)
	}
	for index, line := range lines {
		way := graph.Way{ID: uint32(index + 1)}
		if index < len(roads) {
			way.Access = graph.FullAccess
		}
		err := builder.AddWay(line, way, "", "")
		if err != nil {
			return nil, err
		}
	}
	g, err := builder.Build(0)
	if g == nil {
		return nil, err
	}
	return graph.NewMatcher(g, graph.FullAccess), err
}

// CheckRoute returns a *QuestionError if the answer to an open question could close the route of a profile.
// connectors are the ways between its stops and its roads. It cannot fail if all layers are compiled.
func (m *Map) CheckRoute(roads, connectors [][]geo.Position, profileIndex int) error {
	const maxPartLength = 30_000 // bounds the memory of the matcher
	for _, line := range roads {
		for first := 0; first < len(line)-1 && len(m.doubts) > 0; first += maxPartLength {
			matcher, err := buildPathMatcher([][]geo.Position{line[first:min(len(line), first+maxPartLength+1)]}, connectors)
			if matcher != nil {
				err = m.findQuestions(matcher, graph.GetProfileAccess(profileIndex), true)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckRoads returns a *QuestionError for all open questions that concern any road.
func (m *Map) CheckRoads() error {
	var matcher *graph.Matcher
	if m.Graph != nil {
		matcher = graph.NewMatcher(m.Graph, graph.FullAccess)
	}
	return m.findQuestions(matcher, graph.FullAccess, false)
}

// DescribeClosure returns the layer and the name of a closure that blocks line, or "".
func (m *Map) DescribeClosure(line []geo.Position) (description string) {
	if len(line) == 2 && line[0] == line[1] { // a way without length would be dropped
		line[1].Longitude++
	}
	matcher, _ := buildPathMatcher([][]geo.Position{line}, nil) // one edge exceeds no limit
	for _, layer := range m.layers {
		nearest := math.Inf(1)
		layer.Closures.VisitShapes(func(graph.ShapeKind, geo.Box) bool { return matcher != nil }, func(s *graph.Shape) {
			_, isBlocked := matcher.ProbeClosure(s)
			// A point without a radius matches the nearest road, and line is the only one here.
			distance := 0.0
			if isBlocked && s.Kind == graph.ShapePoint && s.Radius == 0 {
				distance = matcher.MeasureRoadDistance(s.Positions[0], LargestMaxOffset)
			}
			if isBlocked && distance < nearest && (description == "" || distance <= graph.PositionTolerance) {
				nearest, description = distance, layer.Label
				if len(s.Text) > 0 {
					description = strings.TrimSpace(fmt.Sprintf("%s %q", layer.Label, s.Text))
				}
			}
		})
	}
	return description
}
