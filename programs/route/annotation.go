package main

import (
	"fmt"
	"slices"
	"strings"
)

// annotation is a property of an open road that no rule interprets, so it may close the road.
type annotation struct {
	tag
	vertices vertexRange
	source   featureLocation
	// isExported is shared by the unedited roads of a collection, and is final once that has been read.
	isExported *bool
}

const (
	// minColumnRoadCount is the number of roads from which a key is a column of the data set, and not a crew's addition.
	minColumnRoadCount = 200
	maxListedKeyCount  = 20
	maxNoteSize        = 200
)

var (
	// roadKeys are the first parts of keys that the profiles interpret, or that restrict no profile.
	roadKeys = makeSet(`4wd_only abandoned abutters access addr admin_level agricultural amenity area attribution atv barrier bdouble bench bicycle
		bicycle_road bike bin boat boundary bridge building bus busway carriage category change changeset check_date city class coach code
		color colour construction conveying country county covered created created_at created_by crossing cutting cycle_network cyclestreet
		cycleway date delivery demolished designation destination distance district disused dog driveway dry_weather_only dual_carriageway ele
		electrified embankment embedded_rails emergency end_date escalator exit exit_to expressway fclass fee fid fill fill-opacity floodplain
		foot footway ford forestry frequency from gauge geom gid golf goods handrail hazmat heritage hgv highway historic history horse hov
		ice_road id import incline index indoor informal junction kerb key lane lane_markings lanes layer lcn leisure length length_km length_m
		level lit living_street locked man_made material maxspeed mofa moped motorcar motorcycle motorroad mtb name ncn network noexit noname
		objectid oneway operator osm osm_type osmid overtaking parking passing_places path placement postal_code priority priority_road
		proposed province psv public_transport railway ramp razed rcn ref region removed reversed route ruins sac_scale seasonal segregated
		service shape_leng shape_length shelter shoulder sidewalk ski smoothness snowmobile source speed speed_kph sport start_date step_count
		street stroke stroke-opacity stroke-width surface surface_material survey tactile_paving taxi tidal timestamp title to toll tourism
		tracks tracktype traffic_calming trail_visibility trailer tram travel_time tree_lined trolley_wire tunnel turn type u uid updated_at
		usage user v vehicle version voltage waterway wheelchair whitewater width wikidata wikimedia wikipedia winter_road z_order zone`)
	// noteKeys hold free text, which OpenStreetMap also has.
	noteKeys = makeSet("comment description fixme note")
	nameKeys = makeSet("name title")
	// assessmentKeys hold what a crew has seen.
	assessmentKeys = makeSet("comments info notes remark remarks state")
	// noteStems are parts of other keys of free text. roadParts precede "state" in a key that names no province.
	noteStems = []string{"comment", "complain", "descr", "message", "note", "observa", "remark", "statement"}
	roadParts = []string{"bridge", "road", "route", "street", "surface", "traffic"}
	// closingKeys can close a road. With an unknown suffix, such as "ford:wet_season", no rule interprets them.
	closingKeys = makeSet("barrier dry_weather_only ford ice_road locked seasonal tidal winter_road")
	// unrelatedKeys restrict no profile, whatever note or condition is added to them.
	unrelatedKeys = makeSet("busway cycleway fee lanes lit maxspeed overtaking parking sidewalk toll turn wheelchair")
	// mappingWords are those of a "fixme" that is only about the map.
	mappingWords = makeSet(`a accuracy add aerial align alignment and approx approximate approximated check classification confirm continuation continue continued
		continues correct estimate estimated exact from geometry gps imagery improve inaccurate incomplete is lanes location maxspeed missing name names
		need needed needs of please position ref resurvey road street streetname stub survey tag tagging tags the this verify way yes`)
	// neutralValues are directions and traffic signs that restrict no profile.
	neutralValues = makeSet("both two-way two_way twoway up down clockwise anticlockwise city_limit give_way maxspeed stop")
)

// mayRestrict reports whether a key that is no rule resembles one.
func mayRestrict(key string) bool {
	name, suffix, _ := strings.Cut(key, ":")
	if closingKeys[name] || suffix == "conditional" && !surfaceKeys[name] {
		return !hasWord(key, unrelatedQualifiers, unrelatedKeys)
	}
	return name == "dir" || name == "sign" || containsAny(name, []string{"traffic_sign", "direction", "weight", "height", "tonnage"})
}

// isRestrictionArray reports whether candidate is an array of objects under a key whose scalar value can restrict a road.
func isRestrictionArray(candidate tag) bool {
	if candidate.value != objectSummary {
		return false
	}
	_, isRule := parseRule(candidate)
	return isRule || surfaceKeys[candidate.key] || mayRestrict(candidate.key)
}

// isUnderstood reports whether a tag of a road is interpreted or is known to restrict nothing.
func isUnderstood(candidate tag, tags tagList) bool {
	key := candidate.key
	if nameKeys[key] {
		return isPlainName(candidate.value)
	}
	if candidate.isRoutine() || roadKeys[key] || key[0] == '@' {
		return true
	}
	name, suffix, _ := strings.Cut(key, ":")
	if hasWord(suffix, noteKeys, assessmentKeys) && !strings.Contains(suffix, "state") { // unlike "addr:state"
		return unrelatedKeys[name] || unrelatedQualifiers[name] && !noteKeys[name]
	}
	if _, isRule := parseRule(tag{name, candidate.value}); isRule {
		return true
	}
	if mayRestrict(key) {
		// OpenStreetMap repeats the effect of a sign as a rule.
		return neutralValues[candidate.value] || name == "traffic_sign" && (isSpeedSign(candidate.value, tags) ||
			slices.ContainsFunc(appendRules(nil, tags), func(r rule) bool { return r.kind != ruleOneway }))
	}
	state, _ := parseTagMarking(candidate, tags) // addFeature has checked the error
	switch {
	case state != markingAbsent, excludesVehicles(candidate), openStatuses[normalizeWord(candidate.value)] && !trueValues[candidate.value]:
		return true
	case noteKeys[name], isNoteKey(key), reportsClosure(candidate):
		return false
	case suffix != "" && (!roadKeys[name] || name == "bridge"): // an import's namespace, unless it is like "temporary:access"
		_, isRule := parseRule(tag{suffix, candidate.value})
		return !hasWord(suffix, noteKeys, assessmentKeys) && (!isRule || name == "bridge")
	}
	return suffix != "" || strings.HasSuffix(key, "_id") || !hasWord(key, assessmentKeys) && containsAny(key, referenceKeys) ||
		containsAny(normalizeWord(key), permanentStems) && (containsAny(key, floodStems) || len(strings.Fields(candidate.value)) == 1) ||
		usabilityKeys[key] || warningKeys[key] || mentionsObstacle(key) // these close the road unless their value is harmless
}

// isNoteKey reports whether key holds what a crew has seen, although it may contain one of referenceKeys or permanentStems.
func isNoteKey(key string) bool {
	return !strings.Contains(key, ":") && (containsAny(key, noteStems) || strings.HasSuffix(key, "state") && containsAny(key, roadParts))
}

// reportsClosure reports whether a value names damage or a flood under a key that usually holds a reference or a permanent risk.
func reportsClosure(candidate tag) bool {
	key, value := candidate.key, candidate.value
	name, suffix, _ := strings.Cut(key, ":")
	isReport := hasWord(value, damageWords) || strings.ContainsAny(value, " _") && containsAny(value, obstaclePhrases) ||
		containsAny(value, floodAdjectives) && !containsAny(key, floodStems)
	return isReport && !roadKeys[key] && !strings.Contains(key, "histor") && !strings.Contains(key, "name") && (suffix == "" || !containsAny(name, textKeys))
}

// isSpeedSign matches one national sign whose value is the road's "maxspeed", such as "de:274.1:30".
func isSpeedSign(sign string, tags tagList) bool {
	speed := tags.getValue("maxspeed")
	return speed != "" && !strings.ContainsAny(sign, ",; ") && strings.HasSuffix(strings.TrimSuffix(sign, "]"), speed)
}

// addAnnotations records the tags of an open road that are not understood.
func (r *request) addAnnotations(f *feature, s shape) error {
	for index, candidate := range append(f.tags, r.arrayTags...) {
		isArray := index >= len(f.tags)
		if candidate.key == "" || r.annotationCounts[candidate.key] == minColumnRoadCount && !isFreeText(candidate) ||
			isUnderstood(candidate, f.tags) && (!isArray || !isNestedWarning(candidate) && !describesObstacle(candidate) && !isRestrictionArray(candidate)) || f.tags.isDeclaredPassable() {
			continue
		}
		if len(r.annotations) == maxMarkerCount {
			return fmt.Errorf("the roads have more than %d unknown properties; export fewer columns", maxMarkerCount)
		}
		isExported := r.isCollectionExported
		if f.isEdited() {
			isExported = new(bool)
		}
		candidate.value = strings.Clone(candidate.value[:min(len(candidate.value), maxNoteSize)])
		r.network.markOutline(s.vertices)
		if !isFreeText(candidate) {
			r.annotationCounts[candidate.key]++
		}
		r.annotations = append(r.annotations, annotation{candidate, s.vertices, f.location, isExported})
	}
	return nil
}

// isFreeText reports whether a tag can say something else on each road, however many roads have its key.
func isFreeText(candidate tag) bool {
	return candidate.key != "state" && hasWord(candidate.key, noteKeys, assessmentKeys, nameKeys) && !isMappingNote(candidate) ||
		isNestedWarning(candidate) || reportsClosure(candidate)
}

// isMappingNote reports whether a note is about the map: a "fixme" of mappingWords, a note on another key such as "note:name", a date or a link.
func isMappingNote(note tag) bool {
	name, suffix, _ := strings.Cut(note.key, ":")
	return name == "fixme" && areAllIn(strings.Join(splitWords(note.value), ";"), mappingWords) || note.value == "fixme" || slices.Contains(textKeys, suffix) || strings.Trim(note.value, "0123456789_-./ ") == "" ||
		strings.HasPrefix(note.value, "http") && !strings.Contains(note.value, " ")
}

// checkAnnotations returns an error if the indexed route uses a road with an annotation.
// It returns the notes that are ignored, or are an export's notes about the map.
func (r *request) checkAnnotations(b *blocker) (notes []string, err error) {
	var first annotation
	var keys []string
	for _, next := range r.annotations {
		name, _, _ := strings.Cut(next.key, ":")
		isColumn, quotedKey := r.annotationCounts[next.key] == minColumnRoadCount && !isFreeText(next.tag), fmt.Sprintf("%.60q", next.key)
		switch {
		case r.ignoredKeys[next.key] && !noteKeys[name], slices.Contains(keys, quotedKey):
		case isColumn && !mayRestrict(next.key) && !isRestrictionArray(next.tag) && *next.isExported, !isColumn && !r.usesRoad(b, next):
		case noteKeys[name] && (r.ignoredKeys[next.key] || *next.isExported && isMappingNote(next.tag)):
			if !slices.Contains(notes, next.value) {
				notes = append(notes, next.value)
			}
		case len(keys) == 0:
			first, keys = next, []string{quotedKey}
		case len(keys) < maxListedKeyCount:
			keys = append(keys, quotedKey)
		}
	}
	if len(keys) > 0 {
		return nil, fmt.Errorf(`%s: the property %.40q is %.60q, which may close a road of the route; add "blocked": true or false to the road, `+
			`or append {"ignore_properties":[%s]} if these properties close no road`, first.source.formatPath(), first.key, first.value, strings.Join(keys, ","))
	}
	return notes, nil
}

// usesRoad reports whether the indexed route has a segment of the road or of a copy, or passes a drawn one, which may be a copy.
func (r *request) usesRoad(b *blocker, a annotation) bool {
	original := r.findRoad(a.vertices.first)
	getWidth := func(target *road, _ vertexFlags, _ bool) float64 {
		if haveDifferentIDs(original, target) || areSiblings(original, target) {
			return 0
		}
		return copyTolerance
	}
	return slices.ContainsFunc(b.flags[a.vertices.first:a.vertices.end], func(flags vertexFlags) bool { return flags&segmentRoad != 0 }) ||
		!*a.isExported && b.touchesMarker(marker{flood: flood{vertices: a.vertices, kind: shapeLine}}) || r.followsCopy(b, original, getWidth)
}
