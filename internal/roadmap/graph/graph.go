// Package graph is the compiled form of a map: a road network, its encoding, and the closures that block it.
// It knows no tags: package roadmap reduces them to the bits of a Style.
package graph

import (
	"encoding/binary"
	"math"

	"cepheid.example/ceres/internal/roadmap/geo"
)

const (
	// MaxEdgeCount keeps a Graph and a search on it within a job's memory.
	MaxEdgeCount = 160_000
	// MaxSegmentCount is the number of segments of an edge, which a SegmentMask can hold.
	MaxSegmentCount = 16
	// MaxStopCount is the number of positions for which a decoded Graph has room to split an edge and add a connector.
	MaxStopCount = 52
	// ProfileCount is the number of modes of travel.
	ProfileCount = 3
)

// Access has two direction bits for each profile, the lowest for the first.
type Access uint8

// The directions of the first profile, and all directions of all profiles.
const (
	Forward Access = 1 << iota
	Backward
	BothDirections = Forward | Backward

	FullAccess Access = 1<<(2*ProfileCount) - 1
)

// GetProfileAccess returns both directions of one profile.
func GetProfileAccess(profileIndex int) Access { return BothDirections << (2 * profileIndex) }

// Reverse returns the access to the same road drawn from its other end.
func (a Access) Reverse() Access { return a&0x15<<1 | a&0x2a>>1 }

// ProfileMask has one bit for each profile.
type ProfileMask uint8

// AllProfiles has every profile.
const AllProfiles ProfileMask = 1<<ProfileCount - 1

// Flags describe an edge.
type Flags uint8

// The flags of an edge.
const (
	// IsStreet marks a class for vehicles, whether or not they may use the road.
	IsStreet Flags = 1 << iota
	// HasClass is unset for a line without "highway".
	HasClass
	// IsTentative marks a line that is a road only if no road of the input has a class.
	IsTentative
	// IsArea marks the outline of a square.
	IsArea
	// IsConnector marks the straight way from a stop to its road. Closures block it, and no search follows it.
	IsConnector
	// startsTurn and the next bit mark the forward and the backward arc as the first of a forbidden turn.
	startsTurn
)

// Style is what the tags of a road mean for a route.
type Style struct {
	Access Access
	// Suits has the profiles that could use the road's class if no tag restricted it.
	Suits ProfileMask
	Flags Flags
	// Layer is 0 except on bridges and in tunnels.
	Layer int8
}

// Arc is an edge in one direction: 2e from its first node to its second, and 2e+1 back.
type Arc int32

// NoArc ends a list of arcs.
const NoArc Arc = -1

// GetEdge returns the index of the edge of a.
func (a Arc) GetEdge() int32 { return int32(a >> 1) }

// Edge is a stretch of road without a junction.
type Edge struct {
	Nodes [2]int32
	// NextArcs continues the list of the arcs that leave each of Nodes.
	NextArcs [2]Arc
	// Length is in centimetres, rounded up.
	Length uint32
	// record is the offset in Graph.geometry of a varint offset in Graph.texts, and of the positions between Nodes.
	record uint32
	Style
}

// Turn is a sequence of arcs that some profiles may not complete.
type Turn struct {
	Arcs     []Arc
	Profiles ProfileMask
}

// Graph is a road network. Edges that are near each other have nearby indexes.
type Graph struct {
	Edges []Edge
	// Positions, FirstArcs and Barriers are indexed by node. A profile in Barriers can reach the node but not pass it.
	Positions []geo.Position
	FirstArcs []Arc
	Barriers  []ProfileMask
	// Turns are sorted by their arcs.
	Turns []Turn

	geometry []byte
	// texts has pairs of a name and a note. The first pair is empty.
	texts []byte
	index spatialIndex
	// originals has, for each edge that was added after the index, the indexed edge that it is a part of, or -1.
	originals []int32
}

// GetTarget returns the node at which arc ends.
func (g *Graph) GetTarget(arc Arc) int32 { return g.Edges[arc>>1].Nodes[arc&1^1] }

// GetNextArc returns the next arc that leaves the node that arc leaves, or NoArc.
func (g *Graph) GetNextArc(arc Arc) Arc { return g.Edges[arc>>1].NextArcs[arc&1] }

// StartsTurn reports whether one of Turns starts with arc, or with the arc that it is a part of.
func (g *Graph) StartsTurn(arc Arc) bool { return g.Edges[arc>>1].Flags&(startsTurn<<(arc&1)) != 0 }

// GetOriginalArc returns the arc of Turns that arc is a part of.
func (g *Graph) GetOriginalArc(arc Arc) Arc {
	if index := int(arc>>1) - g.index.edgeCount; index >= 0 {
		return Arc(2*g.originals[index]) + arc&1
	}
	return arc
}

// GetBounds returns the extent of the roads.
func (g *Graph) GetBounds() geo.Box { return g.index.levels[len(g.index.levels)-1][0] }

// GetText returns the name and the notes of the road of an edge.
func (g *Graph) GetText(edge int32) (name, note string) {
	record := geo.Decoder{Data: g.geometry, Offset: int(g.Edges[edge].record)}
	texts := geo.Decoder{Data: g.texts, Offset: int(record.ReadUint())}
	return string(texts.ReadBytes()), string(texts.ReadBytes())
}

// AppendPositions appends the positions of an edge, from its first node to its second.
func (g *Graph) AppendPositions(positions []geo.Position, edge int32) []geo.Position {
	e, first := &g.Edges[edge], len(positions)
	record := geo.Decoder{Data: g.geometry, Offset: int(e.record)}
	record.ReadUint()
	positions = append(positions, g.Positions[e.Nodes[0]])
	positions = append(record.ReadDeltas(positions, positions[first]), g.Positions[e.Nodes[1]])
	// A node on the antimeridian joins lines from both of its sides.
	for _, pair := range [...][2]int{{first, first + 1}, {len(positions) - 1, len(positions) - 2}} {
		if end := &positions[pair[0]]; isOnAntimeridian(*end) && geo.CrossesAntimeridian(*end, positions[pair[1]]) {
			end.Longitude = -end.Longitude
		}
	}
	return positions
}

// MeasureEdge returns the length of an edge in metres, without the rounding of Edge.Length.
func (g *Graph) MeasureEdge(edge int32) float64 {
	var buffer [MaxSegmentCount + 1]geo.Position
	return geo.MeasureLength(g.AppendPositions(buffer[:0], edge))
}

func isOnAntimeridian(p geo.Position) bool {
	return p.Longitude == 180*geo.UnitsPerDegree || p.Longitude == -180*geo.UnitsPerDegree
}

// makeEdge appends the record of an edge that runs along line. It does not link the edge's arcs.
func (g *Graph) makeEdge(nodes [2]int32, line []geo.Position, style Style, text uint32) Edge {
	length := min(math.Ceil(100*geo.MeasureLength(line)), math.MaxUint32)
	added := Edge{nodes, [2]Arc{NoArc, NoArc}, uint32(length), uint32(len(g.geometry)), style}
	g.geometry = geo.AppendDeltas(binary.AppendUvarint(g.geometry, uint64(text)), g.Positions[nodes[0]], line[1:len(line)-1])
	return added
}

func (g *Graph) addNode(p geo.Position) int32 {
	g.Positions, g.FirstArcs, g.Barriers = append(g.Positions, p), append(g.FirstArcs, NoArc), append(g.Barriers, 0)
	return int32(len(g.Positions) - 1)
}

// linkArc adds arc to the list of the node that it leaves.
func (g *Graph) linkArc(arc Arc) {
	e := &g.Edges[arc>>1]
	e.NextArcs[arc&1], g.FirstArcs[e.Nodes[arc&1]] = g.FirstArcs[e.Nodes[arc&1]], arc
}

func (g *Graph) unlinkArc(arc Arc) {
	link := &g.FirstArcs[g.Edges[arc>>1].Nodes[arc&1]]
	for *link != arc {
		link = &g.Edges[*link>>1].NextArcs[*link&1]
	}
	*link = g.GetNextArc(arc)
}

// InsertNode returns the node at p, which lies on segment. Unless p is an end of the edge, it splits the edge there.
// The first part keeps the edge's index. Any Matcher of g becomes invalid.
func (g *Graph) InsertNode(segment Segment, p geo.Position) int32 {
	original, line := g.Edges[segment.Edge], g.AppendPositions(nil, segment.Edge)
	split := segment.Index + 1
	switch p {
	case segment.From:
		split--
	case segment.To:
	default:
		line = append(append(line[:split:split], p), line[split:]...)
	}
	if split == 0 || split == len(line)-1 {
		return original.Nodes[min(split, 1)]
	}
	record := geo.Decoder{Data: g.geometry, Offset: int(original.record)}
	text, node, first, second := record.ReadUint(), g.addNode(p), Arc(2*segment.Edge), Arc(2*len(g.Edges))
	g.unlinkArc(first)
	g.unlinkArc(first + 1)
	g.originals = append(g.originals, g.GetOriginalArc(first).GetEdge())
	g.Edges[segment.Edge] = g.makeEdge([2]int32{original.Nodes[0], node}, line[:split+1], original.Style, text)
	g.Edges = append(g.Edges, g.makeEdge([2]int32{node, original.Nodes[1]}, line[split:], original.Style, text))
	for _, arc := range [...]Arc{first, first + 1, second, second + 1} {
		g.linkArc(arc)
	}
	return node
}

// AddConnector adds an edge from stop to target that is on no route, and returns its index.
// offset is the distance in metres from stop to the nearest open road, which may be beyond target.
func (g *Graph) AddConnector(stop, target geo.Position, offset float64) int32 {
	nodes := [2]int32{g.addNode(stop), g.addNode(target)}
	g.Edges = append(g.Edges, g.makeEdge(nodes, []geo.Position{stop, target}, Style{Flags: IsConnector}, 0))
	g.Edges[len(g.Edges)-1].Length = uint32(min(100*offset, math.MaxUint32))
	g.originals = append(g.originals, -1)
	return int32(len(g.Edges) - 1)
}

// newGraph allocates the final capacity at once, because growing by copying would exceed a job's memory.
func newGraph(nodeCount, edgeCount int) *Graph {
	nodeCount += 3 * MaxStopCount
	return &Graph{
		Edges:     make([]Edge, 0, edgeCount+2*MaxStopCount),
		Positions: make([]geo.Position, 0, nodeCount), FirstArcs: make([]Arc, 0, nodeCount),
		Barriers: make([]ProfileMask, 0, nodeCount),
	}
}

// spareGeometrySize is the room for the records that InsertNode and AddConnector add for all stops.
const spareGeometrySize = MaxStopCount * (MaxSegmentCount + 3) * 2 * binary.MaxVarintLen32
