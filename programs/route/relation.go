package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxMemberCount bounds the memory of the relations.
const maxMemberCount = 20_000

type memberRole uint8

const (
	roleOther memberRole = iota
	roleFrom
	roleVia
	roleTo
)

var memberRoles = map[string]memberRole{"from": roleFrom, "via": roleVia, "to": roleTo}

// member is a node or a way of a relation.
type member struct {
	id                  int64
	position            position // of a node
	role                memberRole
	isNode, hasPosition bool
}

// relation is a turn restriction, or an area of water that consists of several ways.
type relation struct {
	members     []member
	source      featureLocation
	turnKinds   [len(profiles)]turnKind
	dividerKind dividerKind
}

type osmWay struct {
	id       int64
	vertices vertexRange
}

// appendMember adds a member of OSM XML or Overpass JSON to f.
func (f *feature) appendMember(element osmElement) error {
	if element.kind == "relation" || len(f.members) > maxMemberCount { // addRelation refuses a relation that is this large
		return nil
	}
	id, err := parseElementID(element.id)
	added := member{id: id, role: memberRoles[strings.ToLower(strings.TrimSpace(element.role))], isNode: element.kind == "node"}
	if err == nil && element.longitude != "" {
		added.hasPosition = true
		added.position, err = parsePosition(element.longitude, element.latitude)
	}
	f.members = append(f.members, added)
	return err
}

// addRelation keeps a relation that affects routes.
func (r *request) addRelation(tags tagList, source featureLocation, members []member) error {
	added := relation{source: source, turnKinds: parseTurnKinds(tags)}
	if tags.getValue("type") == "multipolygon" {
		added.dividerKind = classifyDivider(tags, true)
	}
	if added.turnKinds == [len(profiles)]turnKind{} && added.dividerKind == dividerNone {
		return nil
	}
	r.relations = append(r.relations, added)
	return r.addMembers(len(r.relations)-1, members...)
}

func (r *request) addMembers(relationIndex int, members ...member) error {
	r.memberCount += max(1, len(members))
	if r.memberCount > maxMemberCount {
		return fmt.Errorf("the turn restrictions and areas of water have more than %d members; clip the map", maxMemberCount)
	}
	r.relations[relationIndex].members = append(r.relations[relationIndex].members, members...)
	return nil
}

// membership is an item of the property "@relations", which overpass-turbo gives to each member of a relation.
type membership struct {
	relationID, role string
	turnKinds        [len(profiles)]turnKind
}

func (j jsonReader) readMemberships() error {
	return j.readArray(func(int) error {
		if j.decoder.PeekKind() != '{' {
			return j.decoder.SkipValue()
		}
		var tags tagList
		err := j.readTag(&tags, "")
		if kinds := parseTurnKinds(tags); kinds != [len(profiles)]turnKind{} {
			j.memberships = append(j.memberships, membership{tags.getValue("rel"), tags.getValue("role"), kinds})
		}
		if len(j.memberships) > maxTagCount {
			return fmt.Errorf("it is a member of more than %d turn restrictions", maxTagCount)
		}
		return err
	})
}

// addMemberships adds f to the turn restrictions that readMemberships found among its properties.
func (r *request) addMemberships(f *feature) error {
	for _, next := range r.memberships {
		if len(f.shapes) == 0 {
			break
		}
		added := member{id: f.tags.getOSMID(), role: memberRoles[next.role]}
		if f.shapes[0].kind == shapePoint {
			added.isNode, added.hasPosition, added.position = true, true, r.network.positions[f.firstVertex]
		} else if added.id == 0 {
			return errors.New(`it is a member of a turn restriction and has no "@id"`)
		}
		index, isKnown := r.relationIndexes[next.relationID]
		if !isKnown {
			index = len(r.relations)
			r.relationIndexes[next.relationID] = index
			r.relations = append(r.relations, relation{source: f.location, turnKinds: next.turnKinds})
		}
		err := r.addMembers(index, added)
		if err != nil {
			return err
		}
	}
	r.memberships = r.memberships[:0]
	return nil
}

// findWays returns the ways with an ID. Overlapping exports repeat a way, and clipped ones omit it.
func (r *request) findWays(id int64) []osmWay {
	first, _ := slices.BinarySearchFunc(r.ways, id, func(way osmWay, id int64) int { return cmp.Compare(way.id, id) })
	end := first
	for end < len(r.ways) && r.ways[end].id == id {
		end++
	}
	return r.ways[first:end]
}

// resolveRelations converts the relations to dividers and to the turn restrictions of the profile.
func (r *request) resolveRelations() (*turnAutomaton, error) {
	turns := newTurnAutomaton()
	if len(r.relations) > 0 {
		slices.SortFunc(r.ways, func(a, b osmWay) int { return cmp.Compare(a.id, b.id) })
	}
	for _, next := range r.relations {
		if kind := next.turnKinds[r.profileIndex]; kind != 0 {
			r.addRestriction(turns, next.members, kind)
		}
		for _, way := range next.members {
			if ways := r.findWays(way.id); next.dividerKind != dividerNone && !way.isNode && len(ways) > 0 {
				r.dividers = append(r.dividers, divider{ways[0].vertices, next.source, next.dividerKind})
			}
		}
		if turns.isFull() {
			return nil, fmt.Errorf("the turn restrictions have more than %d segments; clip the map", maxTurnStateCount)
		}
	}
	r.ways, r.relations, r.relationIndexes = nil, nil, nil
	return turns, nil
}
