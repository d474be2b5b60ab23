package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// addFeature keeps the vertices of a road, flood, marker or divider, and discards those of any other feature.
func (r *request) addFeature(f *feature) error {
	state, err := parseMarking(f.tags)
	if err != nil {
		return err
	}
	if state != markingAbsent {
		r.explicitCount++
	}
	err = cmp.Or(r.addEndpoint(f), r.addMemberships(f))
	if err != nil {
		return err
	}
	if state == markingFlooded {
		return r.addFloods(f)
	}
	kind, isPoint := markerNone, len(f.shapes) > 0 && f.shapes[0].kind == shapePoint
	if !f.tags.isEndpoint() && (f.tags.getRoadClass() == "" || isPoint) {
		isArea := len(f.shapes) > 0 && isRing(r.network.getPositions(f.shapes[0].vertices))
		kind, err = classifyMarker(f.tags, state, isPoint, isArea)
		if err != nil {
			return err
		}
		if kind == markerNone && slices.ContainsFunc(r.arrayTags, isNestedWarning) && !f.tags.isMapFeature(isPoint) && !f.tags.isDeclaredPassable() {
			kind = markerUnknown
		}
	}
	markerCount, isUsed := len(r.markers), false
	for _, next := range f.shapes {
		if next.kind == shapePoint {
			err = r.addPoint(f, next, kind)
		} else {
			err = r.addLine(f, next, state, kind)
		}
		if err != nil {
			return err
		}
		isUsed = isUsed || r.network.flags[next.vertices.first]&^vertexUnresolved != 0
	}
	if !isUsed && len(r.markers) == markerCount {
		r.network.truncateVertices(f.firstVertex)
	}
	return nil
}

func (r *request) addPoint(f *feature, s shape, kind markerKind) error {
	if f.tags.isEndpoint() {
		return nil
	}
	mask := getBlockedProfiles(f.tags)
	if mask != 0 {
		r.barriers = append(r.barriers, barrier{r.network.positions[s.vertices.first], mask})
	}
	switch {
	case len(r.barriers) > maxFloodCount:
		return fmt.Errorf("the input has more than %d barriers; clip the map", maxFloodCount)
	case kind == markerObstacle:
		return r.addMarker(f, s, kind, 0)
	case kind == markerUnknown || mask != 0 && !f.tags.isUploaded() && !f.tags.isDeclaredPassable() && !f.tags.hasKeyIn(siteKeys): // a drawn barrier may miss its road
		return r.addMarker(f, s, kind, mask)
	}
	return nil
}

// addLine adds a line or ring that is not flooded.
func (r *request) addLine(f *feature, s shape, state marking, kind markerKind) error {
	flags, err := r.classifyShape(f, s, state)
	if err != nil {
		return err
	}
	isOpen, isClosed := flags&(segmentRoad-1) != 0, isRing(r.network.getPositions(s.vertices))
	if !isOpen || flags&segmentUnclassified != 0 {
		if divides := classifyDivider(f.tags, isClosed); divides != dividerNone {
			r.dividers = append(r.dividers, divider{s.vertices, f.location, divides})
			flags = segmentOutline
		}
	}
	if flags != 0 {
		r.network.markLine(s.vertices, flags, getLayer(f.tags))
		r.addWay(f, s)
	}
	isRoad := flags&segmentRoad != 0 && s.vertices.end > s.vertices.first+1
	if isRoad {
		r.addRoad(f, s, flags)
	}
	if isOpen && isRoad && (flags&segmentUnclassified == 0 || !f.tags.hasOSMID()) {
		err = r.addAnnotations(f, s)
		if err != nil {
			return err
		}
	}
	switch {
	case flags&segmentUnclassified != 0 && parseTurnKinds(f.tags) != [len(profiles)]turnKind{}: // ogr2ogr omits the members' roles
		return r.addMarker(f, s, markerObstacle, getBlockedProfiles(f.tags))
	case kind == markerObstacle || kind == markerUnknown && (flags&segmentRoad == 0 || flags&segmentUnclassified != 0):
		return r.addMarker(f, s, kind, 0)
	case isOpen || f.tags.isUploaded():
	case f.tags.getValue("barrier") != "" && !isClosed && state == markingAbsent:
		return r.addMarker(f, s, markerUnknown, getBlockedProfiles(f.tags))
	case flags&segmentStreet != 0 && slices.ContainsFunc(f.tags, describesObstacle): // it may be an inexact copy of an open road
		return r.addMarker(f, s, markerUnknown, 0)
	}
	return nil
}

// addWay lets relations refer to a shape by the ID of its feature.
func (r *request) addWay(f *feature, s shape) {
	if id := f.tags.getOSMID(); id != 0 && s.kind != shapePoint {
		r.ways = append(r.ways, osmWay{id, s.vertices})
	}
}

// classifyShape returns the flags of a line or ring that is not flooded, or 0 if it is not a road.
func (r *request) classifyShape(f *feature, s shape, state marking) (vertexFlags, error) {
	const footDirections = segmentOpen << (2 * (len(profiles) - 1))
	tags, kind := f.tags, s.kind
	class, relationType, routeType := tags.getRoadClass(), tags.getValue("type"), tags.getValue("route")
	switch {
	case class != "" && kind == shapePolygon: // a square is walked along its outline
		return segmentRoad | getRoadDirections(tags, class)&footDirections, nil
	case relationType == "route" && routeType != "": // a relation repeats roads without their restrictions
		return 0, nil
	case class != "":
		r.hasRoadClasses = true
		r.collectionRoadCount++
		*r.isCollectionExported = r.collectionRoadCount >= minExportRoadCount
		r.removeExportedMarkers(tags)
		if vehicleClasses[class] && !trueValues[tags.getValue("area")] || class == "ford" {
			return segmentRoad | segmentStreet | getRoadDirections(tags, class), nil
		}
		return segmentRoad | getRoadDirections(tags, class), nil
	case routeType == "ferry" || tags.isFormerRoad() && kind == shapeLine: // it may be the only access to an endpoint
		return segmentRoad, nil
	case tags.hasFeatureKey() || tags.isFormerRoad():
		return 0, nil
	case kind == shapePolygon:
		// osmium export writes every area as a MultiPolygon, by default with no ID.
		mayBeWater := slices.ContainsFunc(tags, func(t tag) bool { return mentionsFlood(t.value) || strings.Contains(t.key+" "+t.value, "water") })
		isExported := tags.hasOSMID() || f.isMultiPolygon && r.collectionRoadCount > 0 && !tags.isPlain() && !mayBeWater
		if state == markingAbsent && !isExported {
			return 0, errors.New(`a Polygon needs the property "flooded", true or false, unless it has an OpenStreetMap feature tag or ID (osmium export -a id)`)
		}
		return 0, nil
	}
	flags := segmentRoad | segmentStreet | getRoadDirections(tags, "")
	if tags.hasOSMID() || (state == markingAbsent || tags.getValue("blocked") != "" && tags.getValue("flooded") == "") && !tags.isPlain() {
		flags |= segmentUnclassified
	}
	if tags.hasOSMID() {
		return flags, nil
	}
	oneway := tags.getValue("oneway")
	if _, isKnown := parseOneway(cmp.Or(oneway, "no")); !isKnown {
		return 0, fmt.Errorf(`the property "oneway" is %.40q; expected true, false or -1`, oneway)
	}
	return flags, r.network.checkShape(s)
}
