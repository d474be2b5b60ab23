package roadmap

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

const (
	// MaxLayerSize leaves a part of MaxInputSize to the closures beside the largest layer of roads.
	MaxLayerSize = 4_000_000
	// maxBlockedRoadCount is the length of Summary.BlockedRoads.
	maxBlockedRoadCount = 5
)

// Compile checks the features that readSource passes to its argument, and returns their compiled form.
// It returns a *QuestionError if options do not answer every question about them.
func Compile(readSource func(*source.Reader) error, options Options) (*Layer, error) {
	c, err := newChecker(options, hostLimits)
	if err != nil {
		return nil, err
	}
	err = readSource(&c.reader)
	if err != nil {
		return nil, err
	}
	for _, layer := range c.compiledLayers {
		err = layer.Validate()
		if err == nil && layer.Graph != nil && c.bounds != nil {
			err = errors.New("--bbox cannot clip a compiled map; import its source again")
		}
		if err != nil {
			return nil, err
		}
	}
	m, err := c.finish()
	if err != nil {
		return nil, err
	}
	err = cmp.Or(m.CheckRoads(), c.checkRole(m))
	if err != nil {
		return nil, err
	}
	compiled := graph.Layer{Label: truncateText(options.Label, maxNameSize), Graph: m.Graph,
		Closures: slices.Concat(m.GetClosures()...),
		Trip:     m.Trip.formatDocuments()}
	for _, layer := range m.layers {
		compiled.Label = cmp.Or(compiled.Label, layer.Label)
		compiled.Dividers = append(compiled.Dividers, layer.Dividers...)
	}
	result := &Layer{Role: RoleClosures, Summary: summarizeLayer(&compiled), HasRoadClasses: m.hasClasses}
	if m.Graph != nil {
		result.Role, compiled.Dividers = RoleRoads, selectDividers(compiled.Dividers, m.Graph)
	} else {
		compiled.Trip = nil // every route gets a layer of closures, and has stops and a profile of its own
	}
	var growth float64
	compiled.Closures, growth, err = fitClosures(compiled.Closures)
	if err != nil {
		return nil, err
	}
	if growth > 0 {
		result.Notices = append(result.Notices, fmt.Sprintf("the closed areas were simplified to fit a job, and reach up to %v m farther", growth))
	}
	for _, next := range c.notices {
		if next.count > 1 {
			next.text += fmt.Sprintf(" (and %d more)", next.count-1)
		}
		result.Notices = append(result.Notices, next.text)
	}
	err = result.compareClosures(&compiled, options.Roads, c.answers)
	if err != nil {
		return nil, err
	}
	result.Content = compiled.Encode()
	if len(result.Content) > MaxLayerSize {
		return nil, fmt.Errorf("the compiled layer has %d bytes, and the limit is %d; import a smaller area with --bbox, or simplify it", len(result.Content), MaxLayerSize)
	}
	result.IsSourceEquivalent = growth == 0 && options.Role == RoleUndeclared &&
		len(options.Ignore)+len(options.Closes) == 0 &&
		options.Bounds == ""
	return result, nil
}

func (c *checker) checkRole(m *Map) error {
	switch {
	case c.role == RoleClosures && m.Graph != nil:
		return errors.New("the layer is a compiled map of roads, and its role is closures")
	case m.Graph != nil || c.role == RoleClosures:
	case c.bounds != nil && (c.role == RoleRoads || c.closureCount == 0):
		return fmt.Errorf("the layer has no road inside --bbox %s, which is WEST,SOUTH,EAST,NORTH", c.bounds)
	case c.role == RoleRoads:
		return errors.New("the layer has no road; expected lines, or OpenStreetMap ways with their nodes")
	case c.unmarked.FeatureCount > 0 && c.answers.makeDoubtTags(geometryKey, "unmarked", causeUnknownFeature) != nil:
		// A flood may well be tagged as water, so a map's keys do not make a feature of such a layer harmless.
		c.unmarked.Key, c.unmarked.Values = geometryKey, []string{"unmarked"}
		c.unmarked.Cause = "the layer has no road, so it is one of closures, and this feature is not marked"
		c.unmarked.Answer = "answer with --role closures if all geometries block, or --ignore geometry=unmarked if only marked ones do"
		return &QuestionError{[]Question{c.unmarked}}
	}
	return nil
}

// selectDividers drops the dividers that are too far from every road to lie between it and a stop.
func selectDividers(dividers graph.Shapes, g *graph.Graph) (selected graph.Shapes) {
	finder := graph.NewFinder(g)
	dividers.VisitShapes(nil, func(s *graph.Shape) {
		if finder.MayHaveRoadIn(s.Bounds.Expand(geo.NewPlane(s.Bounds.Low).ConvertMargin(2 * LargestMaxOffset))) {
			s.PartEnds = nil
			selected.AddShape(*s)
		}
	})
	return selected
}

func summarizeLayer(layer *graph.Layer) (summary Summary) {
	var boxes []geo.Position
	if g := layer.Graph; g != nil {
		for _, e := range g.Edges {
			summary.RoadKilometres += float64(e.Length) / 1e5
		}
		summary.RoadKilometres, summary.TurnRestrictionCount = math.Round(summary.RoadKilometres*10)/10, len(g.Turns)
		boxes = append(boxes, g.GetBounds().Low, g.GetBounds().High)
	}
	layer.Closures.VisitShapes(func(kind graph.ShapeKind, box geo.Box) bool {
		if kind != graph.ShapeBarrier {
			summary.ClosureCount, boxes = summary.ClosureCount+1, append(boxes, box.Low, box.High)
		}
		return false
	}, nil)
	if len(boxes) > 0 {
		bounds := geo.ComputeBounds(boxes)
		summary.Bounds[0], summary.Bounds[1] = bounds.Low.GetDegrees()
		summary.Bounds[2], summary.Bounds[3] = bounds.High.GetDegrees()
	}
	return summary
}

// compareClosures refuses a closure that was meant for a road and misses it, and lists the roads that the others block.
func (l *Layer) compareClosures(layer *graph.Layer, roadLayers [][]byte, given answers) (err error) {
	g := layer.Graph
	if g == nil && len(roadLayers) > 0 && l.Summary.ClosureCount > 0 {
		c, _ := newChecker(Options{}, hostLimits) // the zero Options are valid
		var roads *Map
		if c.reader.ReadDocuments(bytes.NewReader(slices.Concat(roadLayers...))) == nil {
			roads, _ = c.finish()
		}
		if roads == nil { // a damaged map of roads must not prevent a report
			l.Notices = append(l.Notices, "the published roads cannot be read, so the closures were not compared with them")
			return nil
		}
		g = roads.Graph
	}
	if g == nil || l.Summary.ClosureCount == 0 {
		return nil
	}
	matcher := graph.NewMatcher(g, graph.FullAccess)
	matcher.SelectLayer(layer.Closures)
	layer.Closures.VisitShapes(func(kind graph.ShapeKind, _ geo.Box) bool { return kind != graph.ShapeBarrier && err == nil },
		func(s *graph.Shape) {
			switch {
			case matcher.HasSwappedAxes(s.Bounds):
				err = fmt.Errorf("%s is far from the roads, and would be among them with its latitude and longitude swapped",
					describeClosure(s))
			case s.Kind == graph.ShapePoint && s.Radius == 0 &&
				matcher.MeasureRoadDistance(s.Positions[0], graph.AmbiguousDistance) > graph.AmbiguousDistance:
				err = fmt.Errorf("%s is more than %d m from every road; move it onto the road, or give it a radius in metres",
					describeClosure(s), graph.AmbiguousDistance)
			case len(l.Summary.BlockedRoads) < maxBlockedRoadCount:
				if segment, isBlocked := matcher.ProbeClosure(s); isBlocked {
					name, _ := g.GetText(segment.Edge)
					if name = cmp.Or(name, "an unnamed road"); !slices.Contains(l.Summary.BlockedRoads, name) {
						l.Summary.BlockedRoads = append(l.Summary.BlockedRoads, name)
					}
				}
			}
		})
	if layer.Graph == nil && len(l.Summary.BlockedRoads) == 0 {
		l.Notices = append(l.Notices, fmt.Sprintf("no closure touches a published road; those are within %s (west, south, east, north)", g.GetBounds()))
	}
	var misplaced doubtList
	misplaced.addMisplacedDoubts(g, layer.Closures, given)
	return cmp.Or(err, misplaced.findQuestions(nil, graph.FullAccess, false))
}

// CompilePoint returns a layer with one closure. A radius of 0 closes the road at the position.
func CompilePoint(latitude, longitude, radiusMetres float64, options Options) (*Layer, error) {
	p, err := geo.MakePosition(longitude, latitude)
	if err != nil {
		return nil, err
	}
	if isInRange := radiusMetres >= 0 && radiusMetres <= graph.MaxRadius; !isInRange {
		return nil, fmt.Errorf("the radius is %v; expected 0 to %d metres", radiusMetres, graph.MaxRadius)
	}
	options.Role = RoleClosures
	return Compile(func(reader *source.Reader) error {
		f := source.Feature{Tags: source.Tags{{Key: "radius_m", Value: strconv.FormatFloat(radiusMetres, 'f', -1, 64)}}}
		f.AddPart(source.Point, p)
		return cmp.Or(reader.Sink.AddFeature(&f), reader.FinishDocument(&source.Feature{}))
	}, options)
}

// IsCompiled reports whether content starts with a compiled layer.
func IsCompiled(content []byte) bool { return bytes.HasPrefix(content, []byte(source.CompiledPrefix)) }
