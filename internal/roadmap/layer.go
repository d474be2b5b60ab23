package roadmap

import (
	"fmt"
	"strings"
)

// MaxInputSize is the number of bytes that all layers of one job may have beside the module of route.
const MaxInputSize = 4_500_000

// Role is the declared meaning of a layer.
type Role string

// The roles of a layer.
const (
	// RoleUndeclared reads roads and marked features like RoleRoads, and also accepts a layer without roads.
	RoleUndeclared Role = ""
	// RoleRoads is a road network. Its features block only if they are marked, as by "flooded": true.
	RoleRoads Role = "roads"
	// RoleClosures makes every geometry block, whatever its properties.
	RoleClosures Role = "closures"
)

// Options has the role of a layer and the answers to its questions.
type Options struct {
	Role Role
	// Label names the layer in the errors of route.
	Label string
	// Ignore has the properties that restrict no road, as KEY or KEY=VALUE.
	Ignore []string
	// Closes has the properties that close a feature, as KEY=VALUE, KEY=* or KEY>NUMBER. It precedes Ignore.
	Closes []string
	// Bounds is WEST,SOUTH,EAST,NORTH in degrees, or "" for the whole layer.
	Bounds string
	// Roads has the road layers, compiled or not, with which a layer of closures is compared. It may be empty.
	Roads [][]byte
}

// Layer is a checked map.
type Layer struct {
	// Role is never RoleUndeclared.
	Role Role
	// Content is the compiled form. The concatenation of compiled layers is their union.
	Content []byte
	Summary Summary
	// Notices describe the decisions of the check that needed no answer.
	Notices []string
	// HasRoadClasses is set if a road has "highway". Without that, a line could as well be meant as a closure.
	HasRoadClasses bool
	// IsSourceEquivalent is set if route gives the same results on the source as on Content.
	IsSourceEquivalent bool
}

// Summary describes the content of a Layer.
type Summary struct {
	RoadKilometres       float64 `json:"road_km"`
	TurnRestrictionCount int     `json:"forbidden_turn_count"`
	ClosureCount         int     `json:"closure_count"`
	// Bounds is west, south, east and north in degrees.
	Bounds [4]float64 `json:"bbox"`
	// BlockedRoads has the names of the first roads that the closures block, if the roads are known.
	BlockedRoads []string `json:"blocked_roads,omitempty"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("closures: %d", s.ClosureCount)
	if s.RoadKilometres > 0 {
		text = fmt.Sprintf("roads: %.1f km; forbidden turns: %d; %s", s.RoadKilometres, s.TurnRestrictionCount, text)
	}
	if len(s.BlockedRoads) > 0 {
		text += ", on " + strings.Join(s.BlockedRoads, ", ")
	}
	return text
}

// Question is about the features that have one key whose meaning the check does not know.
type Question struct {
	Key string `json:"key"`
	// Values has the first distinct values of Key.
	Values       []string `json:"values"`
	FeatureCount int      `json:"feature_count"`
	// Feature identifies the first of the features.
	Feature string `json:"feature"`
	Cause   string `json:"cause"`
	// Answer says which options settle the question.
	Answer string `json:"answer"`
}

// QuestionError refuses a layer until its Questions are answered.
type QuestionError struct {
	Questions []Question
}

func (e *QuestionError) Error() string {
	lines := make([]string, len(e.Questions))
	options := ""
	for index, question := range e.Questions {
		options += " --ignore " + quoteArgument(question.Key)
		feature := question.Feature
		if question.FeatureCount > 1 {
			feature += fmt.Sprintf(" and %d more", question.FeatureCount-1)
		}
		lines[index] = feature + ": " + question.Cause + "; " + question.Answer
	}
	if len(lines) == 1 {
		return lines[0]
	}
	return fmt.Sprintf("the map has %d open questions:\n- %s\nIf none of this closes a road, answer with%s",
		len(lines), strings.Join(lines, "\n- "), options)
}
