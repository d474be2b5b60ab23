package source

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// maxSortCount bounds the sorts of the nodes of a document that alternates between unordered nodes and ways.
const maxSortCount = 4

// Element has what a node, way or relation of OpenStreetMap has beside the tags and members in its Feature.
type Element struct {
	// Kind is "node", "way" or "relation".
	Kind string
	ID   int64
	// Nodes has the node itself, or the nodes of a way.
	Nodes []Node
	// IsModified is set if an editor has saved a change that is not uploaded.
	IsModified bool
	// AreNodesComplete promises that no node follows this way in its document.
	AreNodesComplete bool
}

// Node is a node, or a reference to one if Position is Missing.
type Node struct {
	ID       int64
	Position geo.Position
}

// osmState has the elements that later ones may refer to.
type osmState struct {
	// nodes are those of the current document, in chunks of nodeChunkSize, because one growing array would need twice
	// the memory.
	nodes      [][]Node
	isUnsorted bool
	sortCount  int
	// bareNodes has the nodes without tags that no way has used, if the Reader needs them.
	bareNodes map[int64]geo.Position
	// deferredWays wait for nodes that may follow them.
	deferredWays chunkedData
	relationState
	line []geo.Position
}

const nodeChunkSize = 4096

// AddElement adds an element whose tags and members have been read into f.
func (r *Reader) AddElement(f *Feature, element *Element) error {
	hasTags := len(f.Tags) > 0
	if element.Kind == "node" && len(element.Nodes) > 0 {
		node := element.Nodes[0]
		if r.Bounds != nil && !r.Bounds.Contains(node.Position) {
			return nil
		}
		err := r.addNode(node, hasTags)
		if err != nil || !hasTags {
			return err
		}
		f.AddPart(Point, node.Position)
	}
	f.IsOSM = element.ID >= 0 && !element.IsModified
	f.Tags = append(f.Tags, Tag{Key: "@id", Value: element.Kind + "/" + strconv.FormatInt(element.ID, 10)})
	if f.IsOSM {
		f.Tags.markAsOSM()
	}
	switch {
	case element.Kind == "node":
		return r.Sink.AddFeature(f)
	case element.Kind == "relation":
		return r.addRelation(f)
	case element.Kind != "way":
		return nil
	}
	// Overpass may give the positions with the way, and then gives all that exist.
	hasPositions := slices.ContainsFunc(element.Nodes, func(node Node) bool { return node.Position != Missing })
	if r.resolveNodes(element.Nodes) || hasPositions || element.AreNodesComplete {
		return r.addWay(f, element.ID, element.Nodes)
	}
	data := r.osm.deferredWays.getEnd()
	*data = binary.AppendUvarint(appendID(appendHeader(*data, f), element.ID), uint64(len(element.Nodes)))
	for _, node := range element.Nodes {
		*data = appendID(*data, node.ID)
	}
	return nil
}

func (r *Reader) addNode(node Node, isUsed bool) error {
	s := &r.osm
	last := len(s.nodes) - 1
	if last >= 0 {
		s.isUnsorted = s.isUnsorted || s.nodes[last][len(s.nodes[last])-1].ID > node.ID
	}
	if last < 0 || len(s.nodes[last]) >= nodeChunkSize {
		if len(s.nodes)*nodeChunkSize >= r.MaxNodeCount {
			return fmt.Errorf("the document has more than %d nodes; import a smaller area with `ceres map import --bbox`",
				r.MaxNodeCount)
		}
		s.nodes, last = append(s.nodes, make([]Node, 0, nodeChunkSize)), last+1
	}
	s.nodes[last] = append(s.nodes[last], node)
	if r.NeedsBareNodes && !isUsed {
		if s.bareNodes == nil {
			s.bareNodes = map[int64]geo.Position{}
		}
		s.bareNodes[node.ID] = node.Position
	}
	return nil
}

func compareNodeID(node Node, id int64) int { return cmp.Compare(node.ID, id) }

func (s *osmState) sortNodes() {
	if !s.isUnsorted {
		return
	}
	nodes := slices.Concat(s.nodes...)
	geo.SortFunc(nodes, func(a, b Node) int { return compareNodeID(a, b.ID) })
	for _, chunk := range s.nodes {
		nodes = nodes[copy(chunk, nodes):]
	}
	s.isUnsorted = false
	s.sortCount++
}

// findNode returns the position of a node, or Missing. The nodes must be sorted.
func (s *osmState) findNode(id int64) geo.Position {
	delete(s.bareNodes, id)
	chunk, _ := slices.BinarySearchFunc(s.nodes, id, func(nodes []Node, id int64) int {
		return compareNodeID(nodes[len(nodes)-1], id)
	})
	if chunk < len(s.nodes) {
		if index, isFound := slices.BinarySearchFunc(s.nodes[chunk], id, compareNodeID); isFound {
			return s.nodes[chunk][index].Position
		}
	}
	return Missing
}

// resolveNodes sets the positions that nodes lack, and reports whether it has found all.
func (r *Reader) resolveNodes(nodes []Node) (isComplete bool) {
	if r.osm.sortCount < maxSortCount {
		r.osm.sortNodes()
	}
	isComplete = true
	for index := range nodes {
		node := &nodes[index]
		if node.Position == Missing && !r.osm.isUnsorted {
			node.Position = r.osm.findNode(node.ID)
		}
		isComplete = isComplete && node.Position != Missing
	}
	return isComplete
}

// addWay passes on the stretches of a way between its missing nodes.
func (r *Reader) addWay(f *Feature, id int64, nodes []Node) error {
	line := r.osm.line[:0]
	for _, node := range nodes {
		line = append(line, node.Position)
	}
	r.osm.line = line
	for first, end := 0, 0; end <= len(line); end++ {
		if end < len(line) && line[end] != Missing {
			continue
		}
		if end-first > 1 {
			f.AddPart(Line, line[first:end]...)
		}
		first, f.IsIncomplete = end+1, f.IsIncomplete || end < len(line)
	}
	if len(f.Parts) == 0 && r.Bounds != nil {
		return nil
	}
	if len(f.Parts) > 0 && f.Tags.GetValue("building") == "" {
		r.osm.storeWay(id, line)
	}
	return r.Sink.AddFeature(f)
}

// finishElements resolves what refers to the nodes of the current document, and releases them.
func (r *Reader) finishElements() error {
	s := &r.osm
	s.sortNodes()
	var f Feature
	var nodes []Node
	err := s.deferredWays.consumeRecords(func(d *geo.Decoder) error {
		readHeader(d, &f)
		wayID := readID(d)
		nodes = nodes[:0]
		for range d.ReadCount() {
			id := readID(d)
			nodes = append(nodes, Node{id, s.findNode(id)})
		}
		return f.WrapError(r.addWay(&f, wayID, nodes))
	})
	if err != nil {
		return err
	}
	s.resolveMemberNodes()
	nodes = nodes[:0]
	for id, position := range s.bareNodes {
		nodes = append(nodes, Node{id, position})
	}
	geo.SortFunc(nodes, func(a, b Node) int { return compareNodeID(a, b.ID) })
	for _, node := range nodes {
		f.Reset(Location{Document: r.DocumentCount})
		f.Tags = append(f.Tags, Tag{Key: "@id", Value: "node/" + strconv.FormatInt(node.ID, 10)})
		f.AddPart(Point, node.Position)
		err := r.Sink.AddFeature(&f)
		if err != nil {
			return f.WrapError(err)
		}
	}
	*s = osmState{relationState: s.relationState}
	return nil
}

// attributes are those of an element, a member or a way's node in OSM XML or Overpass JSON.
type attributes struct {
	kind, id, longitude, latitude, role string
}

func (a *attributes) setAttribute(name, value string) {
	switch name {
	case "type":
		a.kind = value
	case "id", "ref":
		a.id = value
	case "role":
		a.role = value
	case "lon":
		a.longitude = value
	case "lat":
		a.latitude = value
	}
}

func (a *attributes) parseNode() (node Node, err error) {
	node.Position = Missing
	node.ID, err = strconv.ParseInt(cmp.Or(a.id, "0"), 10, 64)
	if err != nil {
		return node, fmt.Errorf("the ID %.40q is not an integer", a.id)
	}
	if a.longitude != "" {
		node.Position, err = geo.ParsePosition(a.longitude, a.latitude)
	}
	return node, err
}

// appendNode appends the node that a describes.
func (r *Reader) appendNode(nodes *[]Node, a attributes) error {
	node, err := a.parseNode()
	if len(*nodes) == r.MaxPositionCount {
		return fmt.Errorf("it has more than %d nodes", r.MaxPositionCount)
	}
	*nodes = append(*nodes, node)
	return err
}

// addTextElement adds an element of OSM XML or Overpass JSON.
func (r *Reader) addTextElement(f *Feature, element *Element, a attributes) error {
	node, err := a.parseNode()
	if err != nil {
		return err
	}
	element.Kind, element.ID = a.kind, node.ID
	if a.kind == "node" && node.Position != Missing {
		element.Nodes = append(element.Nodes[:0], node)
	}
	return r.AddElement(f, element)
}
