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
// afterwards. It decodes a window's varints in one loop, since a call for each would take most of a route's time.
type topologyDecoder struct {
	input         io.Reader
	remainingSize int
	sum           uint64
	window        []byte
	// numbers has the unread ones in buffer. The last varint of the window may lack the bits from partialShift on.
	numbers, buffer            []uint32
	partialValue, partialShift uint32
	isInvalid                  bool
}

const (
	topologyWindowSize = 16 << 10
	// maxItemLength is the number of varints of an edge with two new nodes.
	maxItemLength = 9
)

// fillWindow makes maxItemLength numbers readable. It appends as many zeros to those of the input.
func (d *topologyDecoder) fillWindow() {
	if d.buffer == nil {
		size := min(d.remainingSize, topologyWindowSize)
		d.window, d.buffer = make([]byte, size), make([]uint32, size+2*maxItemLength)
	}
	for len(d.numbers) < maxItemLength {
		window, numbers := d.window[:min(d.remainingSize, len(d.window))], d.buffer
		count, value, shift := copy(numbers, d.numbers), d.partialValue, d.partialShift
		_, err := io.ReadFull(d.input, window)
		d.isInvalid = d.isInvalid || err != nil || len(window) == 0
		for _, next := range window {
			value |= uint32(next&0x7f) << (shift & 31)
			if shift += 7; next < 0x80 {
				numbers[count], value, shift = value, 0, 0
				count++
			}
		}
		if d.remainingSize -= len(window); d.remainingSize == 0 {
			clear(numbers[count : count+maxItemLength])
			count += maxItemLength
		}
		d.numbers, d.partialValue, d.partialShift, d.sum = numbers[:count], value, shift, updateChecksum(d.sum, window)
	}
}

// readNumbers returns the next count numbers, which are at most maxItemLength.
func (d *topologyDecoder) readNumbers(count int) (numbers []uint32) {
	d.fillWindow()
	numbers, d.numbers = d.numbers[:count], d.numbers[count:]
	return numbers
}

// readBelow returns the next number, or 0 if it is not below limit.
func (d *topologyDecoder) readBelow(limit int) int {
	value := d.readNumbers(1)[0]
	if value >= uint32(limit) {
		d.isInvalid = true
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
	if edgeCount == 0 || d.isInvalid {
		return nil
	}
	g := newGraph(nodeCount, edgeCount)
	g.Edges, g.Positions, g.FirstArcs, g.Barriers = g.Edges[:edgeCount], g.Positions[:nodeCount], g.FirstArcs[:nodeCount],
		g.Barriers[:nodeCount]
	for _, style := range styles {
		if style.Suits != 0 {
			g.DecodedFlags |= style.Flags
		}
	}
	if !d.decodeEdges(g, styles) {
		return nil
	}
	leaves, previous := make([]geo.Box, countLeaves(edgeCount)), geo.Position{}
	for index := range leaves {
		numbers := d.readNumbers(4)
		previous = previous.AddDelta(numbers[0], numbers[1])
		leaves[index] = geo.Box{Low: previous, High: previous.AddDelta(numbers[2], numbers[3])}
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
	if d.isInvalid || len(d.numbers) != maxItemLength || d.remainingSize > 0 {
		return nil
	}
	g.markTurns()
	return g
}

func (d *topologyDecoder) decodeEdges(g *Graph, styles []Style) (isValid bool) {
	var previous geo.Position
	nextNode, record, numbers, positions, firstArcs := uint32(0), uint32(0), d.numbers, g.Positions, g.FirstArcs
	for index := range g.Edges {
		if len(numbers) < maxItemLength {
			d.numbers = numbers
			d.fillWindow()
			numbers = d.numbers
		}
		e := &g.Edges[index]
		for end := range 2 {
			distance := numbers[0]
			node := nextNode - distance
			if numbers = numbers[1:]; distance > nextNode || node >= uint32(len(positions)) {
				return false
			}
			if distance == 0 {
				previous, numbers = previous.AddDelta(numbers[0], numbers[1]), numbers[2:]
				positions[node], firstArcs[node] = previous, NoArc
				nextNode++
			}
			e.Nodes[end], e.NextArcs[end], firstArcs[node] = int32(node), firstArcs[node], Arc(2*index+end)
		}
		if numbers[1] >= uint32(len(styles)) {
			return false
		}
		e.Length, e.Style, e.record = numbers[0], styles[numbers[1]], record
		record, numbers = record+numbers[2], numbers[3:]
	}
	d.numbers = numbers
	return int(nextNode) == len(positions)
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
