package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxFloodCount bounds the memory of the flooded points, lines and polygons, and that of the barriers.
const maxFloodCount = 50_000

// request is the content of all documents of the input.
type request struct {
	network     *network
	floods      []flood
	barriers    []barrier
	markers     []marker
	dividers    []divider
	roads       []road
	roadCounts  map[int32]int // by road.getCollection
	ways        []osmWay
	relations   []relation
	memberCount int // of all relations
	// maxRoadCount is the greatest of roadCounts.
	maxRoadCount int
	// arrayTags summarize the arrays of objects of the feature that is being read. They can refuse a route, but close no road.
	arrayTags tagList
	// memberships are those of the feature that is being read. relationIndexes has their relations by ID.
	memberships     []membership
	relationIndexes map[string]int
	endpoints       [2]endpoint
	profileIndex    int
	hasProfile      bool
	// hasRoadClasses is set if any line has a road class. Lines of unknown kind are then not roads.
	hasRoadClasses bool
	// collectionRoadCount is the number of lines with a road class since the start or end of the last collection.
	collectionRoadCount int
	// isCollectionExported is set once collectionRoadCount reaches minExportRoadCount.
	isCollectionExported *bool
	annotations          []annotation
	// annotationCounts has the number of annotations by key. ignoredKeys has those of "ignore_properties".
	annotationCounts map[string]int
	ignoredKeys      map[string]bool
	// firstPendingMarker is the index of the first marker of this collection that removeExportedMarkers has not examined.
	firstPendingMarker int
	// bufferKeys has the keys that give a flooded area a radius.
	bufferKeys []string
	// explicitCount is the number of features with a marking or a role.
	explicitCount int
}

func newRequest() *request {
	return &request{
		network: newNetwork(), relationIndexes: map[string]int{}, endpoints: [...]endpoint{{role: "start"}, {role: "end"}},
		isCollectionExported: new(bool), annotationCounts: map[string]int{}, ignoredKeys: map[string]bool{}, roadCounts: map[int32]int{},
	}
}

func (r *request) resetCollection() {
	r.collectionRoadCount, r.firstPendingMarker, r.isCollectionExported = 0, len(r.markers), new(bool)
}

// featureLocation is the index of a document in the input, and of a feature or element in the document.
type featureLocation struct {
	document, index int32 // index is -1 for a document that is one feature
}

func (l featureLocation) formatPath() string {
	switch {
	case l.index < 0:
		return fmt.Sprintf("document %d", l.document+1)
	case l.document > 0:
		return fmt.Sprintf("document %d, features[%d]", l.document+1, l.index)
	}
	return fmt.Sprintf("features[%d]", l.index)
}

// shape is a point, a line or a ring.
type shape struct {
	vertices vertexRange
	kind     shapeKind
	// hasSibling is set if the shape is not the first of its array. Such a ring is a hole.
	hasSibling bool
}

// checkShape rejects an incomplete line or ring. Clipped exports have these among the features that are ignored.
func (n *network) checkShape(s shape) error {
	positions := n.getPositions(s.vertices)
	switch {
	case s.kind == shapeLine && len(positions) < 2:
		return fmt.Errorf("a line has %d positions; expected at least 2", len(positions))
	case s.kind == shapePolygon && !isRing(positions):
		return errors.New("a ring needs at least 4 positions, the last equal to the first")
	}
	return nil
}

func isRing(positions []position) bool {
	return len(positions) >= 4 && positions[0] == positions[len(positions)-1]
}

// feature is a GeoJSON feature or an OpenStreetMap element. Its vertices are the last of the network.
type feature struct {
	location       featureLocation
	tags           tagList
	shapes         []shape
	members        []member
	firstVertex    int32
	isMultiPolygon bool
	// isGeometryFirst is set if "geometry" precedes "properties", as osmium writes them.
	isGeometryFirst bool
	typeName        string // the GeoJSON member "type"
	// isModified is set if an OpenStreetMap editor has saved a change that is not uploaded.
	isModified bool
}

// isEdited reports whether an editor or a drawing tool has left its trace on f.
func (f *feature) isEdited() bool {
	return f.isModified || f.tags.hasOSMID() && !f.tags.isUploaded() || f.tags.getValue("stroke")+f.tags.getValue("marker-color") != ""
}

// resetFeature reuses the memory of f for the next feature.
func (r *request) resetFeature(f *feature, location featureLocation) {
	r.arrayTags = r.arrayTags[:0]
	*f = feature{location: location, tags: f.tags[:0], shapes: f.shapes[:0], members: f.members[:0], firstVertex: r.network.countVertices()}
}

// wrapError adds the path of the feature to err, and its name or ID if it has one.
func (f *feature) wrapError(err error) error {
	if name := cmp.Or(f.tags.getValue("@id"), f.tags.getValue("osm_id"), f.tags.getValue("name"), f.tags.getValue("id")); name != "" {
		return fmt.Errorf("%s (%.60q): %w", f.location.formatPath(), name, err)
	}
	return fmt.Errorf("%s: %w", f.location.formatPath(), err)
}

// selectRoads decides whether the lines of unknown kind are roads or markers, and applies the profile.
func (r *request) selectRoads() {
	for index := range r.roads {
		next := &r.roads[index]
		next.directions = next.directions >> (2 * r.profileIndex) & uint8(segmentOpen)
		next.isUnclassified = next.isUnclassified && r.hasRoadClasses
		if next.isUnclassified && next.id == 0 { // it is no road, and no ID refers to one
			next.directions = uint8(segmentOpen)
		}
	}
	if r.hasRoadClasses {
		r.network.selectProfile(r.profileIndex, segmentUnclassified)
		return
	}
	r.markers = slices.DeleteFunc(r.markers, func(m marker) bool {
		return !m.isObstacle && m.barrierMask == 0 && r.network.flags[m.vertices.first]&segmentRoad != 0
	})
	r.network.selectProfile(r.profileIndex, 0)
}

func (r *request) addEndpoint(f *feature) error {
	role := f.tags.getValue("role")
	index := slices.IndexFunc(r.endpoints[:], func(e endpoint) bool { return e.role == role })
	if index < 0 || len(f.shapes) == 0 || f.shapes[0].kind != shapePoint {
		return nil
	}
	e := &r.endpoints[index]
	if e.isPresent || len(f.shapes) > 1 {
		return fmt.Errorf("exactly one position must have the role %q", role)
	}
	e.isPresent, e.position = true, r.network.positions[f.firstVertex]
	r.explicitCount++
	return cmp.Or(e.setOffsetLimit(f.tags), r.setOptions(f.tags))
}

// setOptions applies the properties "profile" and "ignore_properties", if present.
func (r *request) setOptions(tags tagList) error {
	for key := range strings.SplitSeq(tags.getValue("ignore_properties"), ";") {
		r.ignoredKeys[key] = true
	}
	name := tags.getValue("profile")
	if name == "" {
		return nil
	}
	index, err := findProfile(name)
	if err != nil {
		return err
	}
	if r.hasProfile && index != r.profileIndex {
		return fmt.Errorf(`the property "profile" is both %q and %q`, profiles[r.profileIndex].name, name)
	}
	r.profileIndex, r.hasProfile = index, true
	return nil
}

// sizeWords are in the keys that may give the size of a flood.
var sizeWords = makeSet("buffer diameter extent radio raio rayon")

// parseRadius returns the radius of a point in metres, or 0 if it has none. It refuses a radius under another key, or under one with otherWords.
func parseRadius(tags tagList, otherWords map[string]bool) (largest float32, err error) {
	for _, candidate := range tags {
		key, value := candidate.key, candidate.value
		isKnown := key == "radius" || key == "radius_m"
		if !isKnown && (!strings.Contains(key, "radius") && (!hasWord(key, otherWords) || trueValues[value]) || !strings.ContainsAny(value, "123456789") || strings.HasPrefix(key, "seamark:")) {
			continue
		}
		radius, err := strconv.ParseFloat(strings.TrimRight(value, " m"), 32)
		if isInRange := radius >= 0 && radius <= maxRadius; err != nil || !isInRange || !isKnown {
			return 0, fmt.Errorf(`the property %.40q is %.40q; expected 0 to 100000 metres under the key "radius"`, key, value)
		}
		if unit, source := findSeparateUnit(candidate, radius, tags); unit != unitMetre && radius > 0 {
			return 0, fmt.Errorf(`the property %q may be in %.40q; write it in metres under the key "radius_m"`, key, source.value)
		}
		largest = max(largest, float32(radius))
	}
	return largest, nil
}

func (r *request) addFloods(f *feature) error {
	if len(f.shapes) == 0 {
		return errors.New("it is marked as flooded and has no geometry; draw the flood as a Point, LineString or Polygon")
	}
	firstIndex := len(r.floods)
	for _, next := range f.shapes {
		added := flood{vertices: next.vertices, source: f.location, kind: next.kind}
		err := r.network.checkShape(next)
		if err != nil {
			return err
		}
		r.addWay(f, next)
		isOutline := isRing(r.network.getPositions(next.vertices)) && f.tags.getRoadClass() == ""
		if next.kind == shapePolygon && !next.hasSibling || next.kind == shapeLine && isOutline {
			err = checkBufferWidth(f.tags, r.network.getPositions(next.vertices))
			if err != nil {
				return err
			}
		}
		switch {
		case next.kind == shapePoint:
			added.radius, err = parseRadius(f.tags, sizeWords)
			if err != nil {
				return err
			}
		case next.kind == shapePolygon:
			r.network.markLine(next.vertices, segmentFloodEdge, 0)
		case isOutline: // of an area, unless it is a copy of a roundabout, so it blocks as both
			r.network.markLine(next.vertices, segmentFloodEdge|segmentFloodLine, 0)
		default:
			if radius, err := parseRadius(f.tags, sizeWords); err != nil || radius > positionTolerance {
				return errors.New("a flooded line has a radius or a buffer, which only a Point can have; draw a Polygon, or delete that property")
			}
			r.network.markLine(next.vertices, segmentFloodLine, getLayer(f.tags))
		}
		if next.kind == shapePolygon && next.hasSibling {
			r.floods[len(r.floods)-1].vertices.end = next.vertices.end
			continue
		}
		if len(r.floods) == maxFloodCount {
			return fmt.Errorf("the input has more than %d flooded points, lines and polygons; clip or merge them", maxFloodCount)
		}
		r.floods = append(r.floods, added)
	}
	return r.addBuffers(f.tags, firstIndex)
}
