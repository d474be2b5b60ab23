package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
)

const (
	// positionsPerMember relates the limit on the members of all relations to Reader.MaxPositionCount.
	positionsPerMember = 12
	// maxCopyCount bounds the lines of one member. Overlapping exports repeat a way, and GIS tools split it.
	maxCopyCount = 64
)

// relationState has the relations, and the ways that they may refer to, of all documents.
type relationState struct {
	relations []relation
	// resolvedCount is the number of relations of finished documents.
	resolvedCount, memberCount int
	ways                       []storedWay
	wayData                    chunkedData
	// memberships are those of the feature that is being read. relationIndexes has their relations by ID.
	memberships     []Tags
	relationIndexes map[string]int
}

type relation struct {
	// header is the result of appendHeader.
	header  []byte
	members []Member
}

type storedWay struct {
	id            int64
	chunk, offset uint32
}

func (s *relationState) storeWay(id int64, line []geo.Position) {
	data := s.wayData.getEnd()
	s.ways = append(s.ways, storedWay{id, uint32(len(s.wayData) - 1), uint32(len(*data))})
	*data = geo.AppendDeltas(*data, geo.Position{}, line)
}

// findWay returns the distinct lines of a way. The ways must be sorted.
func (s *relationState) findWay(id int64) (lines [][]geo.Position) {
	first, _ := slices.BinarySearchFunc(s.ways, id, func(way storedWay, id int64) int { return cmp.Compare(way.id, id) })
	for _, way := range s.ways[first:min(len(s.ways), first+maxCopyCount)] {
		if way.id != id {
			break
		}
		decoder := geo.Decoder{Data: s.wayData[way.chunk], Offset: int(way.offset)}
		line := decoder.ReadDeltas(nil, geo.Position{})
		if !slices.ContainsFunc(lines, func(other []geo.Position) bool { return slices.Equal(line, other) }) {
			lines = append(lines, line)
		}
	}
	return lines
}

// appendMember adds a member of OSM XML or Overpass JSON to f. nodes has the geometry of a way, if Overpass has given it.
func (r *Reader) appendMember(f *Feature, a attributes, nodes []Node) error {
	node, err := a.parseNode()
	if err != nil || a.kind == "relation" || len(f.Members) > r.MaxPositionCount/positionsPerMember { // addRelation refuses that many
		return err
	}
	member := Member{ID: node.ID, Role: strings.ToLower(strings.TrimSpace(a.role)), IsNode: a.kind == "node"}
	if node.Position != Missing {
		member.Lines = [][]geo.Position{{node.Position}}
	}
	if !member.IsNode && len(nodes) > 1 {
		line := make([]geo.Position, len(nodes))
		for index := range nodes {
			line[index] = nodes[index].Position
		}
		r.osm.storeWay(member.ID, line)
	}
	f.Members = append(f.Members, member)
	return nil
}

func (r *Reader) addRelation(f *Feature) error {
	if !r.Sink.NeedsRelation(f.Tags) {
		return nil
	}
	r.osm.relations = append(r.osm.relations, relation{slices.Clone(appendHeader(nil, f)), slices.Clone(f.Members)})
	return r.countMembers(max(1, len(f.Members)))
}

func (r *Reader) countMembers(count int) error {
	r.osm.memberCount += count
	if limit := r.MaxPositionCount / positionsPerMember; r.osm.memberCount > limit {
		return fmt.Errorf("the turn restrictions and areas have more than %d members; clip the map", limit)
	}
	return nil
}

func (s *osmState) resolveMemberNodes() {
	for _, next := range s.relations[s.resolvedCount:] {
		for index := range next.members {
			if member := &next.members[index]; member.IsNode && member.Lines == nil {
				if p := s.findNode(member.ID); p != Missing {
					member.Lines = [][]geo.Position{{p}}
				}
			}
		}
	}
	s.resolvedCount = len(s.relations)
}

func (r *Reader) finishRelations() error {
	s := &r.osm
	if len(s.relations) > 0 {
		geo.SortFunc(s.ways, func(a, b storedWay) int {
			return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.chunk, b.chunk), cmp.Compare(a.offset, b.offset))
		})
	}
	var f Feature
	for index, next := range s.relations {
		s.relations[index] = relation{}
		readHeader(&geo.Decoder{Data: next.header}, &f)
		f.Members = next.members
		isPresent := r.Bounds == nil
		for index := range f.Members {
			member := &f.Members[index]
			if !member.IsNode {
				member.Lines = s.findWay(member.ID)
			}
			isPresent = isPresent || len(member.Lines) > 0
		}
		if !isPresent {
			continue
		}
		err := r.Sink.AddFeature(&f)
		if err != nil {
			return f.WrapError(err)
		}
	}
	return nil
}

// AssembleParts sets the parts of a relation from its members: polygons if it is an area, and otherwise their own
// geometries. If members are missing, it sets IsIncomplete, and the rings that do not close become lines.
func (f *Feature) AssembleParts() {
	isArea := f.Tags.GetValue("type") == "multipolygon" || f.Tags.GetValue("type") == "boundary"
	var lines, rings [2][][]geo.Position // outer and inner
	for _, member := range f.Members {
		switch {
		case member.IsNode && isArea: // a label
		case len(member.Lines) == 0:
			f.IsIncomplete = true
		case member.IsNode:
			f.AddPart(Point, member.Lines[0]...)
		default:
			line := slices.DeleteFunc(member.Lines[0], func(p geo.Position) bool { return p == Missing })
			f.IsIncomplete = f.IsIncomplete || len(line) < len(member.Lines[0])
			if len(line) < 2 {
				continue
			}
			if len(line) < len(member.Lines[0]) || !isArea {
				f.AddPart(Line, line...)
			} else if member.Role == "inner" {
				lines[1] = append(lines[1], line)
			} else {
				lines[0] = append(lines[0], line)
			}
		}
	}
	for role := range lines {
		for _, chain := range geo.JoinLines(lines[role]) {
			if geo.IsRing(chain) {
				rings[role] = append(rings[role], chain)
			} else {
				f.IsIncomplete = true
				f.AddPart(Line, chain...)
			}
		}
	}
	for _, polygon := range geo.GroupRings(rings[0], rings[1]) {
		f.AddPolygon(polygon)
	}
}

// readMemberships reads the property "@relations", which overpass-turbo gives to each member of a relation.
func (r *Reader) readMemberships() error {
	return r.readArray(func(int) error {
		if r.decoder.PeekKind() != '{' {
			return r.decoder.SkipValue()
		}
		var item Feature
		err := r.readObject(func(name string) error {
			if name == "reltags" {
				name = "tags"
			}
			return r.readProperty(&item, name)
		})
		if strings.HasPrefix(cmp.Or(item.Tags.GetValue("type"), "restriction"), "restriction") &&
			r.Sink.NeedsRelation(item.Tags) {
			r.osm.memberships = append(r.osm.memberships, item.Tags)
			return cmp.Or(err, r.countMembers(1))
		}
		return err
	})
}

// addMemberships lets relations refer to a GeoJSON feature, and adds it to the turn restrictions among its properties.
func (r *Reader) addMemberships(f *Feature) error {
	s, id := &r.osm, f.Tags.GetOSMID()
	if id == 0 && len(s.memberships) > 0 { // osmtogeojson has a numeric "id"
		id = Tags{{Key: "@id", Value: f.Tags.GetValue("id")}}.GetOSMID()
	}
	for _, part := range f.Parts {
		if positions := f.GetPositions(part); id != 0 && len(positions) > 1 &&
			(len(s.memberships) > 0 || f.Tags.GetRoadClass() != "") {
			s.storeWay(id, positions)
		}
	}
	memberships := s.memberships
	s.memberships = nil
	for _, tags := range memberships {
		member := Member{ID: id, Role: tags.GetValue("role"), IsNode: f.IsPoint()}
		if member.IsNode {
			member.Lines = [][]geo.Position{{f.positions[0]}}
		} else if id == 0 {
			return errors.New(`it is a member of a turn restriction and has no "@id"`)
		}
		index, isKnown := s.relationIndexes[tags.GetValue("rel")]
		if !isKnown {
			if s.relationIndexes == nil {
				s.relationIndexes = map[string]int{}
			}
			index, s.relationIndexes[tags.GetValue("rel")] = len(s.relations), len(s.relations)
			s.relations = append(s.relations, relation{header: appendHeader(nil,
				&Feature{Location: Location{f.Location.Document, max(0, f.Location.Index)}, Tags: tags, IsOSM: true})})
		}
		s.relations[index].members = append(s.relations[index].members, member)
	}
	return nil
}
