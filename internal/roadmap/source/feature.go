// Package source reads the text formats of maps as a stream of features: GeoJSON, Overpass JSON and OSM XML.
// It interprets no property. The readers of other formats feed the same Reader.
package source

import (
	"fmt"
	"math"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// PartKind is the type of a geometry.
type PartKind uint8

// The kinds of parts. A ring of kind Hole belongs to the last Polygon before it.
const (
	Point PartKind = iota
	Line
	Polygon
	Hole
)

// Part is a point, a line or a ring.
type Part struct {
	Kind PartKind
	// first and end are the range of Feature.positions.
	first, end int
}

// Location is the index of a document in the input, and of a feature in the document.
type Location struct {
	Document, Index int // Index is -1 for a document that is one feature
}

// Feature is a GeoJSON feature or an OpenStreetMap element. A Sink must not retain it.
type Feature struct {
	Location Location
	Tags     Tags
	// Name is the property "name", or else "ref", in its original case.
	Name  string
	Parts []Part
	// Members are those of a relation.
	Members []Member
	// IsOSM is set for an unedited element of the OpenStreetMap database, in one of OpenStreetMap's own formats.
	IsOSM bool
	// IsIncomplete is set for a way that lacks nodes. Its Parts are the stretches between them.
	IsIncomplete bool
	positions    []geo.Position
	hasName      bool
}

// Member is a node or a way of a relation.
type Member struct {
	ID     int64
	Role   string
	IsNode bool
	// Lines has the positions of each copy of the member that the input contains. They may include Missing.
	Lines [][]geo.Position
}

// Missing stands for a node that a clipped extract lacks.
var Missing = geo.Position{Longitude: math.MinInt32, Latitude: math.MinInt32}

// Reset reuses the memory of f for the next feature.
func (f *Feature) Reset(location Location) {
	*f = Feature{Location: location, Tags: f.Tags[:0], Parts: f.Parts[:0], positions: f.positions[:0]}
}

// GetPositions returns the positions of one of f.Parts.
func (f *Feature) GetPositions(part Part) []geo.Position { return f.positions[part.first:part.end] }

// AddPart appends a copy of positions as a part.
func (f *Feature) AddPart(kind PartKind, positions ...geo.Position) {
	f.Parts = append(f.Parts, Part{kind, len(f.positions), len(f.positions) + len(positions)})
	f.positions = append(f.positions, positions...)
}

// AddPolygon appends an outer ring and its holes.
func (f *Feature) AddPolygon(rings [][]geo.Position) {
	for index, ring := range rings {
		f.AddPart(Polygon+PartKind(min(index, 1)), ring...)
	}
}

// IsPoint reports whether the first part of f is a point.
func (f *Feature) IsPoint() bool { return len(f.Parts) > 0 && f.Parts[0].Kind == Point }

// Describe returns the OpenStreetMap ID or the path of f, and its name.
func (f *Feature) Describe() string {
	text, id := fmt.Sprintf("features[%d]", f.Location.Index), f.Tags.GetValue("@id")
	switch {
	case f.Location.Index < 0:
		text = fmt.Sprintf("document %d", f.Location.Document+1)
	case id != "" && (id[0] < '0' || id[0] > '9'):
		text = fmt.Sprintf("%.40s", id)
	case f.Location.Document > 0:
		text = fmt.Sprintf("document %d, %s", f.Location.Document+1, text)
	}
	if f.Name != "" {
		return fmt.Sprintf("%s (%.60q)", text, f.Name)
	}
	if id = f.Tags.GetValue("osm_id"); id != "" {
		return fmt.Sprintf("%s (osm_id %.20s)", text, id)
	}
	return text
}

// WrapError adds the description of f to an error that is not nil.
func (f *Feature) WrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.Describe(), err)
}
