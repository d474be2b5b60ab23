package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// osmElement has the attributes of a node, way or relation of OSM XML or Overpass JSON, as text.
type osmElement struct {
	kind, id, longitude, latitude, role string
}

func (e *osmElement) setAttribute(name, value string) {
	switch name {
	case "type":
		e.kind = value
	case "id", "ref":
		e.id = value
	case "role":
		e.role = value
	case "lon":
		e.longitude = value
	case "lat":
		e.latitude = value
	}
}

type osmNode struct {
	id       int64
	position position
}

func parseElementID(text string) (int64, error) {
	id, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("the ID %.40q is not an integer", text)
	}
	return id, nil
}

// appendWayNode appends a vertex of a way. A node may come after its way, so
// without coordinates the vertex holds the node's ID until resolveNodes.
func (d *documentReader) appendWayNode(node osmElement) error {
	if node.longitude != "" {
		return d.appendPosition(node.longitude, node.latitude)
	}
	id, err := parseElementID(cmp.Or(node.id, "0"))
	if err != nil {
		return err
	}
	return d.network.appendVertex(position{int32(id >> 32), int32(id)}, vertexUnresolved)
}

// addElement adds an element whose tags, and vertices if it is a way, have been read into f.
func (d *documentReader) addElement(f *feature, element osmElement) error {
	hasTags := len(f.tags) > 0
	if element.kind == "relation" {
		err := d.addRelation(f.tags, f.location, f.members)
		if err != nil {
			return err
		}
	}
	if element.kind == "node" && element.longitude != "" {
		id, idErr := parseElementID(element.id)
		p, positionErr := parsePosition(element.longitude, element.latitude)
		err := errors.Join(idErr, positionErr)
		if err != nil {
			return err
		}
		d.nodes = append(d.nodes, osmNode{id, p})
		if !hasTags {
			return nil
		}
		err = d.network.appendVertex(p, 0)
		if err != nil {
			return err
		}
	}
	f.tags = append(f.tags, tag{"@id", element.kind + "/" + element.id})
	switch vertices := (vertexRange{f.firstVertex, d.network.countVertices()}); {
	case element.kind == "node" && vertices.end > vertices.first:
		f.shapes = append(f.shapes, shape{vertices: vertices, kind: shapePoint})
	case element.kind == "way" && vertices.end > vertices.first+1 && hasTags:
		f.shapes = append(f.shapes, shape{vertices: vertices, kind: shapeLine})
	case element.kind == "way" && vertices.end > vertices.first+1: // it may be a shore in a later relation
		d.network.markOutline(vertices)
		d.ways = append(d.ways, osmWay{f.tags.getOSMID(), vertices})
		return nil
	}
	return d.addFeature(f)
}

// resolveNodes replaces node IDs with positions. It removes the segments at nodes that a clipped export lacks.
func (d *documentReader) resolveNodes() error {
	n := d.network
	slices.SortFunc(d.nodes, func(a, b osmNode) int { return cmp.Compare(a.id, b.id) })
	for vertex := d.resolvedCount; vertex < n.countVertices(); vertex++ {
		if n.flags[vertex]&vertexUnresolved == 0 {
			continue
		}
		n.flags[vertex] &^= vertexUnresolved
		id := int64(n.positions[vertex].longitude)<<32 | int64(uint32(n.positions[vertex].latitude))
		p, isFound := d.findNode(id)
		previous := max(0, vertex-1)
		switch {
		case isFound:
			n.positions[vertex] = p
		case (n.flags[vertex]|n.flags[previous])&(segmentFloodLine|segmentFloodEdge) != 0:
			return fmt.Errorf("a flooded way has the node %d, which the document lacks; export the ways with their nodes", id)
		default:
			n.positions[vertex], n.flags[vertex], n.flags[previous] = position{}, 0, 0
		}
	}
	for _, next := range d.relations[d.resolvedRelationCount:] {
		for index := range next.members {
			if node := &next.members[index]; node.isNode && !node.hasPosition {
				node.position, node.hasPosition = d.findNode(node.id)
			}
		}
	}
	d.nodes, d.resolvedCount, d.resolvedRelationCount = nil, n.countVertices(), len(d.relations)
	return nil
}

func (d *documentReader) findNode(id int64) (position, bool) {
	index, isFound := slices.BinarySearchFunc(d.nodes, id, func(node osmNode, id int64) int { return cmp.Compare(node.id, id) })
	if !isFound {
		return position{}, false
	}
	return d.nodes[index].position, true
}

// checkRemark rejects the partial result that Overpass returns after a timeout.
func checkRemark(remark string) error {
	if strings.Contains(remark, "runtime error") {
		return fmt.Errorf("the export is incomplete: Overpass reported %.200q", strings.TrimSpace(remark))
	}
	return nil
}
