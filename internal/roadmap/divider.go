package roadmap

import (
	"cmp"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

// dividerKind is the Value of a graph.ShapeDivider. Compiled layers store these numbers.
type dividerKind uint32

// The kinds from dividerDitch on do not separate a point from a road within graph.PositionTolerance.
const (
	dividerNone dividerKind = iota
	dividerWater
	dividerCliff
	dividerDitch
	dividerRailway
	dividerWall
)

var (
	dividerNames = [...]string{"a barrier", "water", "a cliff", "a ditch", "a railway", "a wall or fence"}
	waterKinds   = makeSet(`water wetland coastline bay strait mud glacier reservoir basin river riverbank stream canal`)
)

// classifyDivider returns the kind of a line or ring that is not a road.
func classifyDivider(tags source.Tags, isClosed bool) (kind dividerKind) {
	for _, candidate := range tags {
		switch key, value := candidate.Key, candidate.Value; key {
		case "waterway", "water", "natural", "landuse", "railway", "fclass":
			switch {
			case value == "ditch" || value == "drain":
				kind = cmp.Or(kind, dividerDitch)
			case value == "rail" || value == "narrow_gauge":
				kind = cmp.Or(kind, dividerRailway)
			case value == "cliff" || value == "gorge" || value == "gully":
				kind = dividerCliff
			case waterKinds[value] || (key == "waterway" || key == "water") && !falseValues[value]:
				kind = dividerWater
			}
		case "barrier": // a closed fence surrounds a site, and a route to the fence reaches the site
			if solidBarriers[value] && !isClosed {
				kind = cmp.Or(kind, dividerWall)
			}
		}
	}
	if kind != dividerNone && getLayer(tags) != 0 {
		return dividerNone
	}
	return kind
}

// addDivider adds the stretches of line that are in the bounds and lack no node.
func (c *checker) addDivider(line []geo.Position, kind dividerKind) {
	c.visitStretches(line, func(stretch []geo.Position) {
		c.own.Dividers.AddShape(graph.Shape{Kind: graph.ShapeDivider, Value: uint32(kind), Positions: stretch})
	})
}

// FindDivider returns the name of a river, wall or the like between stop and its position on a road, or "".
func (m *Map) FindDivider(stop, onRoad geo.Position) (name string) {
	offset, bounds := geo.MeasureDistance(stop, onRoad), geo.ComputeSegmentBounds(stop, onRoad)
	if offset <= graph.RoadHalfWidth {
		return ""
	}
	for _, layer := range m.layers {
		layer.Dividers.VisitShapes(func(_ graph.ShapeKind, box geo.Box) bool { return box.Overlaps(bounds) },
			func(s *graph.Shape) {
				if dividerKind(s.Value) >= dividerDitch && offset <= graph.PositionTolerance {
					return
				}
				for index, to := range s.Positions[1:] {
					if geo.DoSegmentsTouch(stop, onRoad, s.Positions[index], to) {
						name = dividerNames[int(s.Value%uint32(len(dividerNames)))]
					}
				}
			})
	}
	return name
}
