package graph

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/source"
)

// A compiled layer is source.CompiledPrefix, the byte formatVersion, the sections below, each after its size as an
// unsigned varint, and a checksum of the sections in 8 bytes. Published layers are stored, so a later version must
// still read this one. internal/api/web/compiled.js also reads it.
//
// The topology is a list of varints:
//
//	the number of nodes, edges and styles, and the 4 fields of each style
//	for each edge: its two nodes, its length, its style, and the size of its record in the geometry
//	the box of each leaf of the index, relative to the one before it
//	the number of barriers, and the node and the profiles of each
//	the number of turns, and the profiles, the number of arcs and the arcs of each
//
// A node is the number of nodes so far minus its index, or else 0 and the position of a new node, relative to the last.
const (
	sectionLabel = iota
	sectionTopology
	sectionGeometry
	sectionTexts
	sectionClosures
	sectionDividers
	sectionTrip
	sectionCount
)

const (
	formatVersion = 1
	// maxSectionSize is that of a job's payload.
	maxSectionSize = 8 << 20
	// MaxRadius is the largest radius of a closure, in metres.
	MaxRadius = 100_000
)

var errDamaged = errors.New("the compiled map is damaged or truncated; import its source again")

// Layer is the content of a compiled layer.
type Layer struct {
	Label string
	// Graph is nil if the layer has no roads.
	Graph              *Graph
	Closures, Dividers Shapes
	// Trip has JSON documents with the stops and the profile that the source had.
	Trip []byte
}

// updateChecksum is FNV-1a on 64-bit words, with a rotation that carries high bits down. It detects damage, not forgery.
// A section may be passed in parts whose sizes are multiples of 8.
func updateChecksum(sum uint64, data []byte) uint64 {
	const prime = 0x100000001b3
	for ; len(data) >= 8; data = data[8:] {
		sum = bits.RotateLeft64((sum^binary.LittleEndian.Uint64(data))*prime, 29)
	}
	for _, next := range data {
		sum = (sum ^ uint64(next)) * prime
	}
	return sum
}

// Encode returns the compiled form of l. Its Graph must be as Build has returned it.
func (l *Layer) Encode() []byte {
	sections := [sectionCount][]byte{
		sectionLabel: []byte(l.Label), sectionClosures: slices.Concat(l.Closures...),
		sectionDividers: slices.Concat(l.Dividers...), sectionTrip: l.Trip,
	}
	if g := l.Graph; g != nil {
		sections[sectionTopology], sections[sectionGeometry], sections[sectionTexts] = g.encodeTopology(), g.geometry, g.texts
	}
	data, sum := append([]byte(source.CompiledPrefix), formatVersion), uint64(formatVersion)
	for _, section := range sections {
		data, sum = geo.AppendBytes(data, section), updateChecksum(sum+uint64(len(section))+1, section)
	}
	return binary.LittleEndian.AppendUint64(data, sum)
}

func appendUints[T ~int | ~int32 | ~uint32](data []byte, values ...T) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, uint64(value))
	}
	return data
}

func (g *Graph) encodeTopology() []byte {
	var styles, edges, barriers []byte
	var previous geo.Position
	styleIndexes, nodeCount := map[Style]int{}, int32(0)
	for index, e := range g.Edges {
		for _, node := range e.Nodes {
			if edges = appendUints(edges, nodeCount-node); node == nodeCount {
				edges, previous, nodeCount = geo.AppendDelta(edges, previous, g.Positions[node]), g.Positions[node], nodeCount+1
			}
		}
		e.Flags &= startsTurn - 1
		if _, isKnown := styleIndexes[e.Style]; !isKnown {
			styleIndexes[e.Style] = len(styleIndexes)
			styles = appendUints(styles, int(e.Access), int(e.Suits), int(e.Flags), int(uint8(e.Layer)))
		}
		recordEnd := uint32(len(g.geometry))
		if index+1 < len(g.Edges) {
			recordEnd = g.Edges[index+1].record
		}
		edges = appendUints(edges, e.Length, uint32(styleIndexes[e.Style]), recordEnd-e.record)
	}
	data := slices.Concat(appendUints(nil, len(g.Positions), len(g.Edges), len(styleIndexes)), styles, edges)
	previous = geo.Position{}
	for _, box := range g.index.levels[0] {
		data, previous = geo.AppendBox(data, previous, box), box.Low
	}
	barrierCount := 0
	for node, profiles := range g.Barriers {
		if profiles != 0 {
			barriers, barrierCount = appendUints(barriers, node, int(profiles)), barrierCount+1
		}
	}
	data = appendUints(append(appendUints(data, barrierCount), barriers...), len(g.Turns))
	for _, turn := range g.Turns {
		data = appendUints(appendUints(data, int(turn.Profiles), len(turn.Arcs)), turn.Arcs...)
	}
	return data
}

// ReadLayer consumes one compiled layer. It detects accidental damage. Only Validate detects a forged layer.
func ReadLayer(input source.ByteSource) (*Layer, error) {
	var header [len(source.CompiledPrefix) + 1]byte
	_, err := io.ReadFull(input, header[:])
	if err != nil || string(header[:len(header)-1]) != source.CompiledPrefix {
		return nil, errDamaged
	}
	if version := header[len(header)-1]; version != formatVersion {
		return nil, fmt.Errorf("the compiled map has the format %d, and this version of Ceres reads %d", version, formatVersion)
	}
	var sections [sectionCount][]byte
	var g *Graph
	sum := uint64(formatVersion)
	for index := range sections {
		size, err := binary.ReadUvarint(input)
		if err != nil || size > maxSectionSize {
			return nil, errDamaged
		}
		capacity := size
		switch sum += size + 1; {
		case index == sectionTopology && size > 0:
			d := topologyDecoder{input: input, remainingSize: int(size), sum: sum}
			if g, sum = d.decodeGraph(), d.sum; g == nil {
				return nil, errDamaged
			}
			continue
		case index == sectionGeometry && size > 0:
			capacity += spareGeometrySize
		}
		sections[index] = make([]byte, size, capacity)
		_, err = io.ReadFull(input, sections[index])
		if err != nil {
			return nil, errDamaged
		}
		sum = updateChecksum(sum, sections[index])
	}
	_, err = io.ReadFull(input, header[:8])
	if err != nil || binary.LittleEndian.Uint64(header[:]) != sum {
		return nil, errDamaged
	}
	if g != nil {
		g.geometry, g.texts = sections[sectionGeometry], sections[sectionTexts]
	}
	return &Layer{string(sections[sectionLabel]), g, Shapes{sections[sectionClosures]}, Shapes{sections[sectionDividers]},
		sections[sectionTrip]}, nil
}

// topologyDecoder reads the topology through a window, because it is as large as the rest of a layer and not needed
// afterwards.
type topologyDecoder struct {
	geo.Decoder
	input         io.Reader
	remainingSize int
	sum           uint64
}

// The window has room for topologyWindowSize bytes after fewer than maxItemSize unread ones.
const (
	topologyWindowSize = 64 << 10
	maxItemSize        = 64
)

// fillWindow makes the next edge, box, barrier or number readable.
func (d *topologyDecoder) fillWindow() {
	if len(d.Data)-d.Offset >= maxItemSize || d.remainingSize == 0 {
		return
	}
	size := min(d.remainingSize, topologyWindowSize)
	if d.Data == nil {
		d.Data = make([]byte, 0, size+maxItemSize)
	}
	unreadSize := copy(d.Data, d.Data[d.Offset:])
	d.Data, d.Offset, d.remainingSize = d.Data[:unreadSize+size], 0, d.remainingSize-size
	if _, err := io.ReadFull(d.input, d.Data[unreadSize:]); err != nil {
		d.IsTruncated, d.remainingSize = true, 0
	}
	d.sum = updateChecksum(d.sum, d.Data[unreadSize:])
}

// readBelow returns the next number, or 0 if it is not below limit.
func (d *topologyDecoder) readBelow(limit int) int {
	d.fillWindow()
	value := d.ReadUint()
	if value >= uint32(limit) {
		d.IsTruncated = true
		return 0
	}
	return int(value)
}

// decodeGraph returns nil if a count or an index is out of range.
func (d *topologyDecoder) decodeGraph() *Graph {
	nodeCount, edgeCount, styles := d.readBelow(2*MaxEdgeCount+1), d.readBelow(MaxEdgeCount+1),
		make([]Style, d.readBelow(MaxEdgeCount+1))
	for index := range styles {
		styles[index] = Style{Access(d.readBelow(int(FullAccess) + 1)), ProfileMask(d.readBelow(int(AllProfiles) + 1)),
			Flags(d.readBelow(int(IsConnector))), int8(d.readBelow(256))}
	}
	if edgeCount == 0 || d.IsTruncated {
		return nil
	}
	g := newGraph(nodeCount, edgeCount)
	g.Edges, g.Positions, g.FirstArcs, g.Barriers = g.Edges[:edgeCount], g.Positions[:nodeCount], g.FirstArcs[:nodeCount],
		g.Barriers[:nodeCount]
	if !d.decodeEdges(g, styles) {
		return nil
	}
	leaves, previous := make([]geo.Box, countLeaves(edgeCount)), geo.Position{}
	for index := range leaves {
		d.fillWindow()
		leaves[index] = d.ReadBox(previous)
		previous = leaves[index].Low
	}
	g.index = newSpatialIndex(edgeCount, leaves)
	for range d.readBelow(nodeCount + 1) {
		node := d.readBelow(nodeCount)
		g.Barriers[node] = ProfileMask(d.readBelow(int(AllProfiles) + 1))
	}
	g.Turns = make([]Turn, d.readBelow(maxTurnArcCount))
	remainingArcCount := maxTurnArcCount
	for index := range g.Turns {
		turn := &g.Turns[index]
		turn.Profiles, turn.Arcs = ProfileMask(d.readBelow(int(AllProfiles)+1)), make([]Arc, d.readBelow(remainingArcCount+1))
		if remainingArcCount -= len(turn.Arcs); len(turn.Arcs) < 2 {
			return nil
		}
		for step := range turn.Arcs {
			turn.Arcs[step] = Arc(d.readBelow(2 * edgeCount))
		}
	}
	if d.IsTruncated || d.HasData() || d.remainingSize > 0 {
		return nil
	}
	g.markTurns()
	return g
}

func (d *topologyDecoder) decodeEdges(g *Graph, styles []Style) (isValid bool) {
	var previous geo.Position
	nextNode, record := uint32(0), uint32(0)
	for index := range g.Edges {
		e := &g.Edges[index]
		if len(d.Data)-d.Offset < maxItemSize {
			d.fillWindow()
		}
		for end := range 2 {
			distance := d.ReadUint()
			node := nextNode - distance
			if distance > nextNode || node >= uint32(len(g.Positions)) {
				return false
			}
			if distance == 0 {
				previous = d.ReadDelta(previous)
				g.Positions[node], g.FirstArcs[node] = previous, NoArc
				nextNode++
			}
			e.Nodes[end], e.NextArcs[end], g.FirstArcs[node] = int32(node), g.FirstArcs[node], Arc(2*index+end)
		}
		e.Length, e.record = d.ReadUint(), record
		style := d.ReadUint()
		if style >= uint32(len(styles)) {
			return false
		}
		e.Style = styles[style]
		record += d.ReadUint()
	}
	return int(nextNode) == len(g.Positions)
}

// Validate refuses a layer on which a route could crash. A job omits it, because a layer is validated when it is published.
func (l *Layer) Validate() error {
	world := geo.Box{
		Low:  geo.Position{Longitude: -180 * geo.UnitsPerDegree, Latitude: -90 * geo.UnitsPerDegree},
		High: geo.Position{Longitude: 180 * geo.UnitsPerDegree, Latitude: 90 * geo.UnitsPerDegree},
	}
	isValid := true
	isIntact := slices.Concat(l.Closures, l.Dividers).VisitShapes(nil, func(s *Shape) {
		minCount := [shapeKindCount]int{1, 2, 4, 4, 1, 1}[min(s.Kind, shapeKindCount-1)]
		isValid = isValid && s.Kind < shapeKindCount && s.Radius <= MaxRadius && len(s.PartEnds) > 0 &&
			!slices.ContainsFunc(s.GetParts(), func(part []geo.Position) bool { return len(part) < minCount }) &&
			geo.ComputeBounds(s.Positions) == s.Bounds && world.Merge(s.Bounds) == world
	})
	if g := l.Graph; g != nil {
		var line []geo.Position
		for edge := int32(0); int(edge) < len(g.Edges) && isValid; edge++ {
			record := geo.Decoder{Data: g.geometry, Offset: int(min(g.Edges[edge].record, uint32(len(g.geometry))))}
			isValid = record.HasData() && record.ReadUint() < uint32(len(g.texts)) && record.ReadUint() < MaxSegmentCount
			if isValid {
				line = g.AppendPositions(line[:0], edge)
				leaf := g.index.levels[0][edge/indexFanout]
				isValid = leaf.Merge(geo.ComputeBounds(line)) == leaf && world.Merge(leaf) == world
			}
		}
	}
	if !isValid || !isIntact {
		return errDamaged
	}
	return nil
}
