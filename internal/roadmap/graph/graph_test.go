package graph

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"cepheid.example/ceres/internal/roadmap/geo"
)

func buildGraph(tb testing.TB, b *Builder, lines ...[]geo.Position) *Graph {
	tb.Helper()
	b.MaxPositionCount = 1 << 20
	for index, line := range lines {
		way := Way{Style: Style{Access: FullAccess, Suits: AllProfiles, Flags: HasClass}, ID: uint32(index + 1)}
		if err := b.AddWay(line, way, "road", ""); err != nil {
			tb.Fatal(err)
		}
	}
	g, err := b.Build(0)
	if err != nil {
		tb.Fatal(err)
	}
	return g
}

// TestPolygonsAgainstExhaustiveSearch uses a small integer grid, where most cases are degenerate.
func TestPolygonsAgainstExhaustiveSearch(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		makePosition := func() geo.Position { return geo.Position{Longitude: random.Int32N(24), Latitude: random.Int32N(24)} }
		lines := make([][]geo.Position, 40+seed%2*300)
		for index := range lines {
			for p := makePosition(); len(lines[index]) < 4; p.Longitude, p.Latitude = p.Longitude+random.Int32N(3)-1,
				p.Latitude+random.Int32N(3)-1 {
				lines[index] = append(lines[index], p)
			}
		}
		g := buildGraph(t, &Builder{}, lines...)
		g.AddConnector(makePosition(), makePosition(), 0)
		var closures Shapes
		rings := make([][]geo.Position, 1+seed%3)
		for index := range rings {
			for range 3 + random.IntN(8) {
				rings[index] = append(rings[index], makePosition())
			}
			rings[index] = append(rings[index], rings[index][0])
			closures.AddShape(Shape{Kind: ShapePolygon, Positions: rings[index]})
		}
		matcher := NewMatcher(g, FullAccess)
		matcher.Block([]Shapes{closures}, AllProfiles)
		for edge := range int32(len(g.Edges)) {
			line := g.AppendPositions(nil, edge)
			for index, to := range line[1:] {
				isExpected := slices.ContainsFunc(rings, func(ring []geo.Position) bool {
					return touchesRing(line[index], to, ring)
				})
				if isBlocked := matcher.Blocked[edge]>>index&1 != 0; isBlocked != isExpected {
					t.Fatalf("seed %d: the segment %v has blocked = %v; expected %v", seed, line[index:index+2], isBlocked,
						isExpected)
				}
			}
		}
	}
}

// touchesRing casts a ray from a to the east, and applies the nonzero winding rule.
func touchesRing(a, b geo.Position, ring []geo.Position) bool {
	crossingCounts := map[bool]int{}
	for index, to := range ring[1:] {
		from := ring[index]
		if geo.DoSegmentsTouch(a, b, from, to) {
			return true
		}
		if isRising := to.Latitude > a.Latitude; isRising != (from.Latitude > a.Latitude) &&
			isRising == (geo.GetSide(a, from, to) > 0) {
			crossingCounts[isRising]++
		}
	}
	return crossingCounts[true] != crossingCounts[false]
}

// encodeSampleLayer returns a layer in which every section has content.
func encodeSampleLayer(tb testing.TB) []byte {
	at := func(x, y int32) geo.Position { return geo.Position{Longitude: 347e6 + x*1e4, Latitude: -196e6 + y*1e4} }
	b := &Builder{
		Barriers: []Barrier{{at(2, 0), 1}},
		Restrictions: []Restriction{{From: at(0, 0), Via: []geo.Position{at(1, 0)}, Exits: []geo.Position{at(1, 1)},
			ForbiddenTo: 3}},
	}
	layer := Layer{Label: "roads", Trip: []byte(`{"profile":"car"}`)}
	layer.Graph = buildGraph(tb, b, []geo.Position{at(0, 0), at(1, 0), at(2, 0), at(3, 1)},
		[]geo.Position{at(1, 0), at(1, 1), at(3, 1)})
	layer.Closures.AddShape(Shape{Kind: ShapePoint, Radius: 30, Text: []byte("culvert"), Positions: []geo.Position{at(2, 1)}})
	layer.Closures.AddShape(Shape{Kind: ShapeLine, Positions: []geo.Position{at(0, 1), at(1, -1)}})
	layer.Closures.AddShape(Shape{Kind: ShapePolygon, Positions: []geo.Position{at(5, 0), at(6, 0), at(6, 1), at(5, 0)}})
	layer.Dividers.AddShape(Shape{Kind: ShapeDivider, Value: 1, Positions: []geo.Position{at(0, 2), at(3, 2)}})
	return layer.Encode()
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	data := encodeSampleLayer(t)
	layer, err := ReadLayer(bytes.NewReader(data))
	if err != nil || layer.Validate() != nil || !bytes.Equal(layer.Encode(), data) || len(layer.Graph.Turns) != 1 {
		t.Fatalf("the intact layer gave %+v and %v", layer, err)
	}
	for index := range data {
		if _, err := ReadLayer(bytes.NewReader(data[:index])); err == nil {
			t.Errorf("the first %d bytes were accepted", index)
		}
		for bit := range 8 {
			damaged := slices.Clone(data)
			damaged[index] ^= 1 << bit
			if _, err := ReadLayer(bytes.NewReader(damaged)); err == nil {
				t.Errorf("the change of bit %d in byte %d was accepted", bit, index)
			}
		}
	}
}

// repairChecksum gives a changed layer the checksum of its sections, as a forger would.
func repairChecksum(data []byte) []byte {
	const headerSize = 8
	decoder, sum := geo.Decoder{Data: data, Offset: min(len(data), headerSize)}, uint64(formatVersion)
	for range sectionCount {
		section := decoder.ReadBytes()
		sum = updateChecksum(sum+uint64(len(section))+1, section)
	}
	return binary.LittleEndian.AppendUint64(slices.Clone(data[:decoder.Offset]), sum)
}

// useLayer reports whether data is valid, and then panics if its use does.
func useLayer(data []byte) bool {
	layer, err := ReadLayer(bytes.NewReader(repairChecksum(data)))
	if err != nil || layer.Validate() != nil {
		return false
	}
	if g := layer.Graph; g != nil {
		NewMatcher(g, FullAccess).Block([]Shapes{layer.Closures}, AllProfiles)
		b := Builder{MaxPositionCount: 1 << 20}
		if b.AddGraph(g, 0) == nil {
			_, _ = b.Build(0)
		}
	}
	return true
}

func TestForgedLayerIsRefusedOrHarmless(t *testing.T) {
	data, validCount, count := encodeSampleLayer(t), 0, 0
	for index := range data {
		for _, value := range []byte{0, 1, 2, 5, 0x7f, 0x80, 0xff} {
			forged := slices.Clone(data)
			if forged[index], count = value, count+1; useLayer(forged) {
				validCount++
			}
		}
	}
	if validCount == 0 || validCount == count {
		t.Errorf("%d of %d forged layers are valid; expected some of each", validCount, count)
	}
}

func FuzzReadLayer(f *testing.F) {
	f.Add(encodeSampleLayer(f))
	f.Fuzz(func(_ *testing.T, data []byte) { useLayer(data) })
}
