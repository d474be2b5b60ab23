package main

import (
	"fmt"
	"math"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

// maxPathLength is how much nearer, in metres, a stop may be to a path than to a road of the profile.
const maxPathLength = 100

// searchRadii are the distances, in metres, within which the road of a stop is sought in turn.
// The last only serves the error message.
var searchRadii = [...]float64{50, roadmap.DefaultMaxOffset, 2 * roadmap.LargestMaxOffset, 200_000}

// stop is a position that a route starts or ends at.
type stop struct {
	roadmap.Stop
	// title names the stop in errors.
	title string
	// node is the nearest one on a road of the profile, or -1 if that is too far. onRoad is its position.
	node   int32
	onRoad geo.Position
	// offset is the distance in metres from the stop to onRoad, or infinity if there is no such road.
	offset float64
	// connector is the edge from the stop to onRoad.
	connector int32
	// closedRoad is the nearest road that is closed to the profile. Beyond an offset of closedOffset, it is the access
	// to the stop.
	closedRoad   int32
	closedOffset float64
	road         int32
}

// snapStop gives s a node. Closures are disregarded, because a farther road could lie across the water.
func (p *planner) snapStop(s *stop) {
	s.node, s.onRoad, s.offset, s.closedOffset = -1, s.Position, math.Inf(1), math.Inf(1)
	var nearest graph.Segment
	finder, nearestFraction, nearestScore := graph.NewFinder(p.graph), 0.0, math.Inf(1)
	for _, radius := range searchRadii {
		finder.VisitWithin(s.Position, radius, func(segment graph.Segment, fraction, score float64) {
			e := &p.graph.Edges[segment.Edge]
			isOpen := e.Access&p.access != 0
			if e.Layer != 0 && (isOpen || e.Layer < 0) && score > graph.PositionTolerance {
				score += roadmap.LargestMaxOffset // a tunnel or an open bridge cannot be entered from the side
			}
			if isOpen {
				if score < nearestScore {
					nearest, nearestFraction, nearestScore = segment, fraction, score
				}
				return
			}
			if score += graph.PositionTolerance; e.Flags&graph.IsStreet == 0 {
				score += maxPathLength - graph.PositionTolerance // most buildings are nearer to a path than to their street
			}
			if score < s.closedOffset {
				s.closedRoad, s.closedOffset = segment.Edge, score
			}
		})
		if nearestScore <= radius {
			break
		}
	}
	if math.IsInf(nearestScore, 1) {
		return
	}
	onRoad := geo.InterpolatePosition(nearest.From, nearest.To, nearestFraction)
	for _, node := range p.graph.Edges[nearest.Edge].Nodes {
		// A route that arrives at a barrier and leaves it again could pass it, so the stop stays on one side.
		if len(p.stops) > 2 && p.graph.Positions[node] == onRoad && p.graph.Barriers[node]>>p.profileIndex&1 != 0 {
			onRoad = geo.InterpolatePosition(nearest.From, nearest.To, min(max(nearestFraction, 0.01), 0.99))
		}
	}
	if s.offset, s.road = geo.MeasureDistance(s.Position, onRoad), nearest.Edge; s.offset <= roadmap.LargestMaxOffset {
		s.node, s.onRoad = p.graph.InsertNode(nearest, onRoad), onRoad
	}
}

// describeRoad returns the name of the road of an edge.
func (p *planner) describeRoad(edge int32) string {
	if name, _ := p.graph.GetText(edge); name != "" {
		return fmt.Sprintf("%q", name)
	}
	return "an unnamed road"
}

// describeClosure returns the closure that blocks an edge in parentheses, after a space, or "" if it has no name.
func (p *planner) describeClosure(edge int32) string {
	if description := p.roadMap.DescribeClosure(p.graph.AppendPositions(nil, edge)); description != "" {
		return " (" + description + ")"
	}
	return ""
}

// checkStop returns an error if s cannot be reached from its road.
func (p *planner) checkStop(s *stop) error {
	profileName, subject := roadmap.GetProfileName(p.profileIndex), s.title+" at "+s.Position.String()
	switch {
	case p.blocked[s.connector] != 0:
		return fmt.Errorf("%w: %s is flooded or blocked, or a closure lies between it and the nearest road%s", errNoRoute,
			subject, p.describeClosure(s.connector))
	case s.node < 0 && !p.hasOpenRoad():
		return fmt.Errorf("%w: no road is open to the profile %q", errNoRoute, profileName)
	case s.node < 0:
		distance, bounds := fmt.Sprintf("%.0f m", s.offset), p.graph.GetBounds()
		if math.IsInf(s.offset, 1) {
			distance = fmt.Sprintf("over %.0f km", searchRadii[len(searchRadii)-1]/1000)
		}
		return fmt.Errorf("%s is %s from the nearest road for the profile %q, and the limit is %d m; as latitude and longitude, the map reaches from %s to %s",
			subject, distance, profileName, roadmap.LargestMaxOffset, bounds.Low, bounds.High)
	}
	var cause string
	if divider := p.roadMap.FindDivider(s.Position, s.onRoad); divider != "" {
		cause = "is beyond " + divider
	} else if s.offset > s.closedOffset {
		cause = "is on or near " + p.describeRoad(s.closedRoad) + ", which is closed to the profile"
	} else if s.offset > s.MaxOffset {
		cause = fmt.Sprintf("is over %.0f m from a road (pass --max-offset=%.0f if the rest needs no road)", s.MaxOffset,
			math.Ceil(s.offset))
	} else {
		return nil
	}
	return fmt.Errorf("%w: %s %s; the nearest position for the profile %q is %s on %s, %.0f m away",
		errNoRoute, subject, cause, profileName, s.onRoad, p.describeRoad(s.road), s.offset)
}
