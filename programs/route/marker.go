package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxMarkerCount bounds the memory of the markers.
const maxMarkerCount = 10_000

// marker is a shape that may stand for an obstacle. A route that passes it is refused.
type marker struct {
	flood
	// barrierMask has the profiles that a point stops. If it is not 0 and the point is on a road, the point is a barrier instead.
	barrierMask uint8
	isObstacle  bool
	// mayBeExported is set if the marker is taken for a map feature when it is inside an export without IDs.
	mayBeExported bool
	// isSite is set for a building or the like, whose rubble reaches only the road beside it.
	isSite bool
}

// minExportRoadCount is the number of roads from which a collection without IDs is taken for an export.
const minExportRoadCount = 100

var (
	// fixtureKeys identify map features on or beside a road. With a name or a note, such a point may be a marker.
	fixtureKeys   = makeSet("barrier created_by crossing kerb man_made maxspeed noexit power railway traffic_calming")
	roadNodeKinds = makeSet(`bus_stop crossing give_way milestone mini_roundabout motorway_junction passing_place speed_camera stop
		street_lamp traffic_signals turning_circle turning_loop`)
	placeKinds = makeSet("city town village hamlet suburb quarter neighbourhood locality isolated_dwelling farm island")
	// roadsideKeys identify map features only inside an export.
	roadsideKeys = makeSet("advertising golf mountain_pass traffic_sign")
	// detailKeys are the first parts of other keys that only OpenStreetMap has.
	detailKeys = makeSet(`addr crossing_ref cycleway elevator entrance harbour health_facility is_in junction milestone mooring opening_hours parking
		pipeline playground public_transportation roof tactile_paving tmc traffic_signals wheelchair wikidata wikipedia xmas`)
	// kindKeys can say in any words what a marker stands for.
	kindKeys = makeSet("category class type")
	// labelKeys are those that drawing tools give to a marker.
	labelKeys = makeSet("comment desc description label marker-color marker-size marker-symbol name note notes title")
	// exclusionPhrases forbid entering an area.
	exclusionPhrases = []string{"no-go", "no go ", "keep out", "off limits", "off-limits"}
)

// isMapFeature reports whether the tags are those of a map export, and not of a feature that a crew added.
func (t tagList) isMapFeature(isPoint bool) bool {
	switch {
	case t.isUploaded() || t.hasKeyIn(siteKeys) || placeKinds[t.getValue("place")]:
		return true
	case isPoint && (t.hasKeyIn(noteKeys) || t.hasKeyIn(assessmentKeys)):
		return false
	case isPoint:
		return roadNodeKinds[t.getRoadClass()] || (t.hasKeyIn(fixtureKeys) || t.getValue("natural") == "tree") && !t.hasKeyIn(labelKeys)
	}
	return t.hasFeatureKey() || t.isFormerRoad() || t.getValue("type") == "route" || t.getValue("route") == "ferry" || len(t) == 1 && t[0].key == "source"
}

// isUploaded reports whether the feature is in the OpenStreetMap database. Editors give new elements negative IDs.
func (t tagList) isUploaded() bool { return t.hasOSMID() && t.getOSMID() >= 0 }

type markerKind uint8

const (
	markerNone markerKind = iota
	markerUnknown
	markerObstacle
)

// classifyMarker returns whether a feature other than a road with a class may stand for an obstacle. It
// returns an error for one that a crew added and that names an obstacle, wherever it is.
func classifyMarker(tags tagList, state marking, isPoint, isArea bool) (markerKind, error) {
	obstacle, hasObstacle := tags.findObstacle()
	if !hasObstacle && obstacle.key != "" { // the state of a site
		hasObstacle = slices.ContainsFunc(tags, func(candidate tag) bool { return mayCloseSite(candidate, isPoint) })
	}
	// Only the name of a mapped thing, such as "Avalanche Creek", may have any of obstacleWords.
	if name := tags.getValue("name"); !hasObstacle && mentionsObstacle(name) && !tags.isDeclaredPassable() {
		isMapped := tags.hasKeyIn(siteKeys) || tags.getValue("place")+tags.getValue("waterway") != "" || tags.isUploaded() && (tags.hasFeatureKey() || tags.getValue("type") == "route")
		obstacle, hasObstacle = tag{"name", name}, !isMapped && !roadNodeKinds[tags.getRoadClass()]
	}
	switch isMapFeature := tags.isMapFeature(isPoint); {
	case hasObstacle && !isMapFeature:
		return 0, fmt.Errorf(`the property %.40q is %.60q, which may mean an obstacle; add "blocked": true or false`, obstacle.key, obstacle.value)
	case hasObstacle && (isArea || !tags.isUploaded() || tags.getValue("barrier")+tags.getRoadClass() == ""): // a mapped gate closes only its own road
		return markerObstacle, nil
	case !isMapFeature && (state == markingAbsent || mayBeDryObstacle(tags, isPoint)):
		return markerUnknown, nil
	}
	return markerNone, nil
}

// mayBeDryObstacle reports whether a feature that is marked as not flooded has a restriction or text that may describe
// another obstacle. The name of an area counts only with a warning, because a survey names every ward that a route crosses.
func mayBeDryObstacle(tags tagList, isPoint bool) bool {
	isOpen := func(candidate tag) bool {
		return closureWords[normalizeWord(candidate.key)] && falseValues[candidate.value]
	}
	if tags.isDeclaredPassable() || slices.ContainsFunc(tags, isOpen) {
		return false
	}
	return getBlockedProfiles(tags) != 0 || slices.ContainsFunc(tags, func(candidate tag) bool {
		key, value := candidate.key, candidate.value
		switch word := normalizeWord(value); {
		case word == "" || dryWords[word] || openStatuses[word] || key == "state":
			return false
		case hasWord(key, noteKeys, assessmentKeys) && !strings.Contains(key, "state") || isNoteKey(key):
			return !isMappingNote(candidate) && strings.Trim(value, "0123456789-:.+tz ") != "" // nor a timestamp
		case isPoint && hasWord(key, labelKeys, kindKeys) && !strings.Contains(key, "state"):
			return true
		}
		return hasWord(value, warningWords) && !mentionsFlood(value) || containsAny(value, restrictionPhrases) || containsAny(value, exclusionPhrases)
	})
}

func (r *request) addMarker(f *feature, s shape, kind markerKind, barrierMask uint8) error {
	if len(r.markers) == maxMarkerCount {
		return fmt.Errorf("the input has more than %d features of unknown kind; export the map with IDs (osmium export -a id)", maxMarkerCount)
	}
	radius, err := parseRadius(f.tags, nil)
	if s.kind == shapeLine && f.tags.getValue("barrier") != "" {
		radius = exactTolerance // a fence along a road does not close it
	}
	r.network.markOutline(s.vertices)
	r.markers = append(r.markers, marker{
		flood: flood{s.vertices, f.location, radius, s.kind}, barrierMask: barrierMask, isObstacle: kind == markerObstacle,
		mayBeExported: kind != markerObstacle && r.mayBeExported(f, s), isSite: f.tags.hasKeyIn(siteKeys) && !slices.ContainsFunc(f.tags, mentionsRoad),
	})
	if f.isMultiPolygon { // osmium writes some areas after the last road
		r.removeExportedMarkers(f.tags)
	}
	return err
}

// mayBeExported reports whether f has the position in its collection, and the form or the keys, of an exported feature.
func (r *request) mayBeExported(f *feature, s shape) bool {
	if f.isEdited() || s.kind == shapePoint && r.collectionRoadCount > 0 { // nodes precede ways
		return false
	}
	return f.tags.hasFeatureKey() || f.tags.hasKeyIn(roadsideKeys) || f.isGeometryFirst && slices.ContainsFunc(f.tags, isMapDetail) ||
		!f.tags.isPlain() && !slices.ContainsFunc(f.tags, func(candidate tag) bool {
			return hasWord(candidate.key, labelKeys, kindKeys) || labelKeys[candidate.key] || candidate.key != "fixme" && !isUnderstood(candidate, f.tags)
		})
}

// isMapDetail reports whether a tag is one that OpenStreetMap has, and that a drawing tool or a crew has no use for.
func isMapDetail(candidate tag) bool {
	name, suffix, _ := strings.Cut(candidate.key, ":")
	if lifecyclePrefixes[name] && featureKeys[suffix] || strings.Contains(candidate.value, "openstreetmap.org") {
		return true
	}
	switch name {
	case "area", "bus", "covered", "disused", "tunnel", "underground":
		return candidate.value == "yes"
	case "layer":
		return strings.Trim(candidate.value, "-012345") == ""
	case "highway":
		return roadNodeKinds[candidate.value] || candidate.value == "elevator" || candidate.value == "emergency_access_point"
	}
	return detailKeys[name] || fixtureKeys[name]
}

// removeExportedMarkers is called for each road. An export without IDs has features of every kind before its last road.
func (r *request) removeExportedMarkers(roadTags tagList) {
	if *r.isCollectionExported && r.firstPendingMarker < len(r.markers) && !roadTags.hasOSMID() {
		r.firstPendingMarker += len(slices.DeleteFunc(r.markers[r.firstPendingMarker:], func(m marker) bool { return m.mayBeExported }))
		r.markers = r.markers[:r.firstPendingMarker]
	}
}

// checkMarkers returns an error if path or a connector passes a marker, an annotation, a restricted copy or the radius of a flooded
// area, and otherwise the notes of its roads. It leaves only the segments and directions of path in the network.
func (r *request) checkMarkers(path []int32) (notes []string, err error) {
	if len(r.markers)+len(r.annotations)+len(r.floods) == 0 && !slices.ContainsFunc(r.roads, road.isRestricted) {
		return nil, nil
	}
	n := r.network
	for vertex, flags := range n.flags {
		if flags&(segmentRoad|segmentConnector) == segmentRoad {
			n.flags[vertex] = flags&^(segmentRoad|segmentOpen) | segmentOutline
		}
	}
	for _, segment := range path {
		n.flags[segment/2] |= segmentRoad | segmentForward<<(segment%2)
	}
	b := &blocker{network: n, index: buildIndex(n)}
	for _, next := range r.markers {
		if b.touchesMarker(next) {
			return nil, fmt.Errorf(`%s, at %s: the route passes this feature, which may be an obstacle or a restriction; add "blocked": true or false, `+
				"or export the map with IDs (osmium export -a id) if it is part of it", next.source.formatPath(), n.positions[next.vertices.first].appendJSON(nil))
		}
	}
	err = cmp.Or(r.checkBuffers(b), r.checkInexactCopies(b))
	if err != nil {
		return nil, err
	}
	return r.checkAnnotations(b)
}

// touchesMarker reports whether an indexed segment is near a point, crosses or follows a line, or touches a ring.
func (b *blocker) touchesMarker(m marker) (isTouched bool) {
	positions := b.getPositions(m.vertices)
	isComplete := !slices.ContainsFunc(b.flags[m.vertices.first:m.vertices.end-1], func(flags vertexFlags) bool { return flags&segmentOutline == 0 })
	length := measureLength(positions)
	switch {
	case isComplete && isRing(positions):
		b.markLine(m.vertices, segmentFloodEdge, 0)
		b.blockPolygon(m.vertices)
		return b.hasPolygonMatch
	case length < positionTolerance:
		distance := float64(ambiguousDistance)
		if m.isSite {
			distance = positionTolerance
		}
		b.visitWithin(positions[0], max(float64(m.radius), distance), func(int32, float64) { isTouched = true })
		return isTouched
	case !isComplete: // resolveNodes left the nodes that the export lacks at the origin
		positions = slices.DeleteFunc(slices.Clone(positions), func(p position) bool { return p == position{} })
		length = measureLength(positions)
	}
	return length > 0 && b.matchCorridor(positions, length, corridor{cmp.Or(float64(m.radius), positionTolerance), [...]float64{exactTolerance, exactTolerance}}, 0).hasSegment
}
