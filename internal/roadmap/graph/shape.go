package graph

import (
	"encoding/binary"
	"math"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// ShapeKind says how a Shape applies to roads.
type ShapeKind uint8

// The kinds of shapes.
const (
	// ShapePoint has a radius in metres, which may be 0.
	ShapePoint ShapeKind = iota
	ShapeLine
	// ShapeOutline is a closed line. It blocks as a line and as an area, since it may be the copy of a roundabout.
	ShapeOutline
	// ShapePolygon has an outer ring and then its holes.
	ShapePolygon
	// ShapeBarrier is a point on no node that stops the profiles in Value.
	ShapeBarrier
	// ShapeDivider is a line, such as a river, that the way from a stop to its road may not cross.
	ShapeDivider
	shapeKindCount
)

// dividerUnit is the resolution of a ShapeDivider, about 1 m, which halves its size.
const dividerUnit = 100

// shapeChunkSize bounds the copying when Shapes grow.
const shapeChunkSize = 64 << 10

// Shape is a geometry that is no road.
type Shape struct {
	Kind ShapeKind
	// Value is a number whose meaning the user of the shape defines.
	Value uint32
	// Radius is in metres, with a resolution of 0.1 m.
	Radius float64
	Text   []byte
	Bounds geo.Box
	// Positions has the parts back to back, and PartEnds the end of each. AddShape takes no PartEnds as one part.
	Positions []geo.Position
	PartEnds  []int
}

// Shapes is an encoded list of shapes, in chunks.
type Shapes [][]byte

// AddShape appends s, whose Bounds it ignores.
func (list *Shapes) AddShape(s Shape) {
	if s.Kind == ShapeDivider {
		s.Positions = roundDivider(s.Positions)
	}
	var bounds geo.Box
	if len(s.Positions) > 0 {
		bounds = geo.ComputeBounds(s.Positions)
	}
	if s.PartEnds == nil {
		s.PartEnds = []int{len(s.Positions)}
	}
	body := append(make([]byte, 0, 16+len(s.Text)+4*len(s.Positions)), byte(s.Kind))
	body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(s.Value)), uint64(math.Ceil(10*s.Radius)))
	body, first := geo.AppendBytes(body, s.Text), 0
	for _, end := range s.PartEnds {
		body, first = geo.AppendDeltas(body, bounds.Low, s.Positions[first:end]), end
	}
	last := len(*list) - 1
	if last < 0 || len((*list)[last])+len(body) >= shapeChunkSize {
		*list, last = append(*list, nil), last+1
	}
	(*list)[last] = geo.AppendBytes(geo.AppendBox(append((*list)[last], byte(s.Kind)), geo.Position{}, bounds), body[1:])
}

func roundDivider(line []geo.Position) (rounded []geo.Position) {
	for _, p := range line {
		p = geo.Position{Longitude: int32(math.Round(float64(p.Longitude) / dividerUnit)),
			Latitude: int32(math.Round(float64(p.Latitude) / dividerUnit))}
		if len(rounded) == 0 || p != rounded[len(rounded)-1] {
			rounded = append(rounded, p)
		}
	}
	return rounded
}

func scaleDivider(p geo.Position) geo.Position {
	return geo.Position{Longitude: p.Longitude * dividerUnit, Latitude: p.Latitude * dividerUnit}
}

// VisitShapes calls visit for each shape that isSelected accepts by its kind and bounds, or for all if that is nil.
// It reuses the memory of the shape, and reports whether the encoding is intact.
func (list Shapes) VisitShapes(isSelected func(ShapeKind, geo.Box) bool, visit func(*Shape)) (isIntact bool) {
	return list.visitShapesIn(&Shape{}, isSelected, visit)
}

// visitShapesIn is VisitShapes with the memory of s.
func (list Shapes) visitShapesIn(s *Shape, isSelected func(ShapeKind, geo.Box) bool, visit func(*Shape)) (isIntact bool) {
	for _, chunk := range list {
		for decoder := (geo.Decoder{Data: chunk}); decoder.HasData(); {
			s.Kind = ShapeKind(decoder.ReadUint())
			bounds := decoder.ReadBox(geo.Position{})
			body := geo.Decoder{Data: decoder.ReadBytes()}
			if s.Bounds = bounds; s.Kind == ShapeDivider {
				s.Bounds = geo.Box{Low: scaleDivider(bounds.Low), High: scaleDivider(bounds.High)}
			}
			if decoder.IsTruncated {
				return false
			}
			if isSelected != nil && !isSelected(s.Kind, s.Bounds) {
				continue
			}
			s.Value, s.Radius, s.Text = body.ReadUint(), float64(body.ReadUint())/10, body.ReadBytes()
			s.Positions, s.PartEnds = s.Positions[:0], s.PartEnds[:0]
			if len(body.Data) > shapeChunkSize { // growing by copying would exceed a job's memory
				s.Positions = slices.Grow(s.Positions, countVarints(body.Data[body.Offset:])/2)
			}
			for body.HasData() {
				s.Positions = body.ReadDeltas(s.Positions, bounds.Low)
				s.PartEnds = append(s.PartEnds, len(s.Positions))
			}
			if body.IsTruncated {
				return false
			}
			for index := 0; s.Kind == ShapeDivider && index < len(s.Positions); index++ {
				s.Positions[index] = scaleDivider(s.Positions[index])
			}
			visit(s)
		}
	}
	return true
}

func countVarints(data []byte) (count int) {
	for _, next := range data {
		count += int(^next >> 7)
	}
	return count
}

// GetParts returns the lines or rings of s.
func (s *Shape) GetParts() (parts [][]geo.Position) {
	first := 0
	for _, end := range s.PartEnds {
		parts, first = append(parts, s.Positions[first:end]), end
	}
	return parts
}
