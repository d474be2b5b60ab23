package roadmap

import (
	"fmt"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

// addMisplacedDoubts asks about each of closures that blocks no road and may have been meant for any: a Point that misses
// the roads, and a line or an area outside the map, unless it is the outer part of a layer that is larger than the map.
func (l *doubtList) addMisplacedDoubts(g *graph.Graph, closures graph.Shapes, given answers) {
	matcher, bounds := graph.NewMatcher(g, graph.FullAccess), g.GetBounds()
	isAnyNear := matcher.SelectLayer(closures)
	closures.VisitShapes(func(kind graph.ShapeKind, box geo.Box) bool {
		return kind == graph.ShapePoint || kind != graph.ShapeBarrier && !bounds.Widen(graph.NearMargin).Overlaps(box)
	}, func(s *graph.Shape) {
		var tags []doubtTag
		isPoint, reach := s.Kind == graph.ShapePoint, geo.NewPlane(s.Positions[0]).ConvertMargin(s.Radius)
		switch {
		case matcher.HasSwappedAxes(s.Bounds): // It blocks the roads of its mirror image.
		case isPoint && s.Radius == 0:
			if matcher.MeasureRoadDistance(s.Positions[0], graph.MaxPointOffset) > graph.MaxPointOffset {
				tags = given.makeDoubtTags(geometryKey, "offroad", causeOffRoad)
			}
		case bounds.Widen(graph.NearMargin).Expand(reach).Overlaps(s.Bounds):
		case isPoint || !isAnyNear || overlapsWithOtherSigns(s.Bounds, bounds):
			tags = given.makeDoubtTags(boundsKey, bounds.String(), causeOutside)
		}
		if tags != nil {
			d := doubt{feature: describeClosure(s), tags: tags}
			l.doubts.AddShape(graph.Shape{Text: d.encode()})
		}
	})
}

// overlapsWithOtherSigns reports whether box overlaps target after a change of the sign of one coordinate or of both,
// in either order of the axes.
func overlapsWithOtherSigns(box, target geo.Box) bool {
	for _, signs := range [...][2]int32{{-1, 1}, {1, -1}, {-1, -1}} {
		low := geo.Position{Longitude: signs[0] * box.Low.Longitude, Latitude: signs[1] * box.Low.Latitude}
		high := geo.Position{Longitude: signs[0] * box.High.Longitude, Latitude: signs[1] * box.High.Latitude}
		if target.Overlaps(geo.ComputeSegmentBounds(low, high)) ||
			target.Overlaps(geo.ComputeSegmentBounds(low.SwapAxes(), high.SwapAxes())) {
			return true
		}
	}
	return false
}

func describeClosure(s *graph.Shape) string {
	description := "the closure at " + s.Positions[0].String()
	if len(s.Text) > 0 {
		description += fmt.Sprintf(" (%q)", s.Text)
	}
	return description
}
