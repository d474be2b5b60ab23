package roadmap

import (
	"slices"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/roadmap/source"
)

// keyKind is the meaning of a key. A key has one only if it is on an exact list or is made of listed words.
type keyKind uint8

const (
	// keyUnknown is asked about. In the OpenStreetMap database it restricts nothing, and becomes a note.
	keyUnknown keyKind = iota
	// keyForeign is an unknown key in a namespace, as OpenStreetMap's imports use them and no column of a table does.
	keyForeign
	// keySuspect and keyMeasure are unknown keys with a part such as "flood" or "depth". They are asked about,
	// and close a road of the OpenStreetMap database. Many sites have a keyMeasure, so it counts only on a road.
	keySuspect
	keyMeasure

	// keyImported belongs to an import of OpenStreetMap or to an export tool, so no crew writes into it.
	keyImported
	// keyReference holds an identifier or the name of something else, and keyNeutral another fact that restricts nothing.
	keyReference
	keyNeutral
	// keyRisk describes what may happen or has happened, and not the present.
	keyRisk
	// keyRule is interpreted by the profiles.
	keyRule
	// keyCondition, such as "ford", closes a road to every profile.
	keyCondition
	// keyCategory can say in any word what a feature is.
	keyCategory
	// keySign restricts a road in a way that only a keyRule can express.
	keySign
	keyName
	keyNote

	// These mark a feature as closed or open. keyClosed and keyUsable do so only for a road.
	keyFlooded
	keyBlocked
	keyClosed
	keyPassable
	keyUsable
	keyDepth
	keyStatus
	// keyWarning closes a road unless its value is false or names a warning sign.
	keyWarning
)

var (
	trueValues  = makeSet("true yes y t 1 1.0 x sim si sí oui ja")
	falseValues = makeSet("false no n f 0 0.0 não nao non nein")

	// The words in these sets are normalized by normalizeWord.
	floodWords = makeSet(`flood floods flooded flooding floodwater floodwaters floodarea floodedarea floodextent
		floodedroad roadflooded inundated inundation submerged inundado inundada inundação inundación alagado alagada inondé
		inondée inonde inondee inondation überflutet banjir`)
	closureWords = makeSet("closed blocked impassable unpassable notpassable roadclosed washedout underwater")
	dryWords     = makeSet("dry notflooded nonflooded unflooded noflood noflooding")
	openStatuses = makeSet(`open reopened clear cleared passable ok normal excellent good fair average poor operational
		functional active existing inuse complete completed repaired yes true paved unpaved official aberta aberto abierta
		abierto ouvert ouverte`)

	usabilityKeys = makeSet(`open accessible usable drivable driveable motorable transitable transitavel transitável
		praticable`)
	statusKeys = makeSet(`state status condition estado etat état situacao situação passability practicability
		trafficability`)
	warningKeys = makeSet(`alert avoid caution closure closures collapsed damage damaged danger debris destroyed hazard
		hazards incident landslide mined minefield obstacle obstacles obstruction problem roadblock warning washout`)
	noteKeys = makeSet(`comment comments desc description fixme info label message note notes observation observations
		remark remarks report reports text todo`)
	// conditionKeys are the first parts of the keys that isUnusable interprets.
	conditionKeys = makeSet(`abandoned barrier bridge construction demolished destroyed disused dry_weather_only ford
		highway ice_road locked opening_hours proposed razed removed route ruined ruins seasonal tidal winter_road`)
	// referenceKeys are the first parts of keys whose values are identifiers and the names of other things.
	referenceKeys = makeSet(`addr alt_name attribution bridge_name check_date created_by destination exit_to import int_name
		int_ref is_in loc_name nat_name nat_ref ncn_ref official_name old_name old_ref old_ref_legislative operator osm rcn_ref
		reg_name reg_ref short_name sorting_name source user website`)
	importedKeys = makeSet("cladr gnis ibge massgis nhd odbl tiger tmc wikidata wikimedia wikimedia_commons wikipedia")
	// unrelatedKeys are the first parts of keys that restrict no profile, whatever note or condition follows.
	unrelatedKeys = makeSet(`busway change class cycleway fee footway lanes lit maxspeed mtb overtaking parking piste
		placement railway ramp shoulder sidewalk toll turn wheelchair whitewater zone`)
	// neutralKeys are the first parts of OpenStreetMap's other keys of roads that restrict no profile, or that the
	// profiles interpret.
	neutralKeys = makeSet(`4wd_only abutters admin_level amenity area bench bicycle_road bin boat boundary building
		capacity colour conveying covered crossing crossing_ref cutting cycle_network cyclestreet delivery designation dog
		dogs driveway dual_carriageway ele electrified elevator embankment embedded_rails end_date escalator escalator_dir
		exit expressway fclass frequency gauge golf handrail harbour heritage hiking historic history incline indoor informal
		inline_skates junction kerb lane lane_markings lcn leisure level living_street man_made material minspeed motorboat
		motorroad ncn network nhs noexit noname noref passing_places path postal_code priority priority_road public_transport
		rcn sac_scale segregated service shelter smoothness sport start_date step_count steps street surface surface_material
		survey tactile_paving tourism tracks tracktype traffic_calming traffic_signals trail_visibility tree_lined
		trolley_wire tunnel usage voltage waterway width`)
	// neutralWords make up the keys of identifiers, places, dates, sizes and styles that GIS tools add, such as "adm2_pcode".
	neutralWords = makeSet(`adm admin at by changeset city code color country county created date distance district en fid
		fill from geom geometry gid global globalid id ids index key km kph len leng length m map marker meta name nm number
		objectid opacity order osm osmid pcode province ref region reversed road route shape sheet size source speed street
		stroke symbol tile time timestamp to travel u uid updated url user uuid v version ward width z`)
	riskStems = []string{"prone", "plain", "risk", "floodli", "floodgate", "floodwall", "floodmark", "histor", "floodway",
		"hazard_type", "protector"}
	suspectStems = []string{"flood", "flod", "inund", "inond", "submerg", "passab", "damag", "destroy", "collaps", "hazard",
		"obstacle"}
	measureStems = []string{"water", "depth", "clos", "block"}
)

// makeSet returns the set of the space-separated words. Inlined at each call, it would reduce the largest input.
//
//go:noinline
func makeSet(words string) map[string]bool {
	fields := strings.Fields(words)
	set := make(map[string]bool, len(fields))
	for _, word := range fields {
		set[word] = true
	}
	return set
}

// containsAny is not inlined, for the same reason as makeSet.
//
//go:noinline
func containsAny(text string, parts []string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}

//go:noinline
func splitWords(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return !unicode.IsLetter(character) })
}

// hasWord reports whether a word of text is in one of sets.
//
//go:noinline
func hasWord(text string, sets ...map[string]bool) bool {
	for _, word := range splitWords(text) {
		for _, set := range sets {
			if set[word] {
				return true
			}
		}
	}
	return false
}

func hasOnlyWords(text string, set map[string]bool) bool {
	return !slices.ContainsFunc(splitWords(text), func(word string) bool { return !set[word] })
}

// normalizeWord removes all but letters, so that "is_flooded", "Flooded?" and "flooded" are equal.
func normalizeWord(text string) string {
	return strings.TrimPrefix(strings.Join(splitWords(text), ""), "is")
}

// classifyKey returns the meaning of a key in lowercase.
func classifyKey(key string) keyKind {
	prefix, suffix, _ := strings.Cut(key, ":")
	word, words := normalizeWord(key), splitWords(key)
	if len(words) == 0 {
		return keyUnknown
	}
	isMember, lastWord := strings.Contains(key, "."), words[len(words)-1]
	_, isRule := parseRule(source.Tag{Key: key})
	_, isRuleFamily := parseRule(source.Tag{Key: prefix})
	_, isRuleSuffix := parseRule(source.Tag{Key: suffix})
	switch {
	case prefix == "name" && suffix != "" && !noteKeys[lastWord], referenceKeys[prefix] && strings.HasSuffix(prefix, "_name"):
		return keyName
	case key[0] == '@' && !isMember, importedKeys[prefix]:
		return keyImported
	case referenceKeys[prefix], prefix == "ref" && suffix != "":
		return keyReference
	case suffix != "" && (unrelatedKeys[prefix] || unrelatedQualifiers[prefix] && !noteKeys[prefix]):
		return keyReference
	case isMember && hasOnlyWords(key, neutralWords):
		return keyNeutral
	case isMember && !containsAny(key, suspectStems):
		return keyUnknown
	case isMember:
		return keySuspect
	case key == "name" || key == "title":
		return keyName
	case floodWords[word]:
		return keyFlooded
	case word == "blocked":
		return keyBlocked
	case closureWords[word]:
		return keyClosed
	case word == "passable" || word == "trafficable":
		return keyPassable
	case usabilityKeys[word]:
		return keyUsable
	case strings.HasPrefix(word, "flooddepth") || strings.HasPrefix(word, "waterdepth"):
		return keyDepth
	case noteKeys[words[0]] || noteKeys[lastWord]:
		return keyNote
	case containsAny(key, riskStems) && !strings.Contains(key, "complain"):
		return keyRisk
	case conditionKeys[prefix] && (prefix != "bridge" && prefix != "highway" || suffix == "" ||
		!isRule && !statusKeys[lastWord] && !warningKeys[lastWord]):
		return keyCondition
	case statusKeys[lastWord] || strings.HasSuffix(word, "status") || strings.HasSuffix(word, "state") ||
		strings.HasSuffix(word, "condition"):
		return keyStatus
	case warningKeys[word] || warningKeys[prefix] && !hasWord(suffix, unrelatedQualifiers, unrelatedKeys) &&
		suffix != "animal" || suffix != "" && warningKeys[lastWord]:
		return keyWarning
	case isRule || isRuleFamily:
		return keyRule
	case key == "category" || key == "class" || key == "layer" || key == "type":
		return keyCategory
	case prefix == "traffic_sign" || key == "direction":
		return keySign
	case containsAny(key, suspectStems) && !warningKeys[prefix]:
		return keySuspect
	case neutralKeys[prefix], unrelatedKeys[prefix], unrelatedQualifiers[prefix], warningKeys[prefix], key == "osm_type",
		hasOnlyWords(key, neutralWords):
		return keyNeutral
	case suffix != "" && !containsAny(suffix, measureStems) && !isRuleSuffix:
		return keyForeign
	case containsAny(key, measureStems):
		return keyMeasure
	}
	return keyUnknown
}

var (
	// featureKeys are OpenStreetMap's keys of things other than roads.
	featureKeys = makeSet(`admin_level aerialway aeroway amenity barrier boundary building craft emergency geological
		healthcare historic indoor landcover landuse leisure man_made military natural office piste power
		public_transport railway seamark shop sport telecom tourism waterway`)
	// siteKeys identify features whose own state says nothing about a road.
	siteKeys = makeSet(`addr amenity boundary building craft emergency entrance healthcare historic indoor leisure office
		public_transport shop sport tourism whitewater`)
	// detailKeys are the first parts of other keys that only OpenStreetMap has.
	detailKeys = makeSet(`advertising bus created_by crossing crossing_ref cycleway elevator golf harbour health_facility
		is_in junction kerb maxspeed milestone mooring opening_hours public_transportation xmas mountain_pass noexit parking
		pipeline playground roof tactile_paving tmc traffic_calming traffic_sign traffic_signals wheelchair wikidata wikipedia
		abandoned demolished disused razed removed`)
	roadNodeKinds = makeSet(`bus_stop crossing elevator emergency_access_point give_way milestone mini_roundabout
		motorway_junction passing_place speed_camera stop street_lamp traffic_mirror traffic_signals turning_circle
		turning_loop`)
	placeKinds = makeSet(`city town village hamlet suburb quarter neighbourhood locality isolated_dwelling farm island
		islet square`)
	// plainKeys are the keys of a line that was drawn by hand rather than exported.
	plainKeys = makeSet("id fid oneway fill fill-opacity stroke stroke-width stroke-opacity")
)

// knownKinds has, for each key whose value can name an obstacle, the values that restrict no road by themselves.
// The other keys of featureKeys and siteKeys name a site or a facility, whatever their value.
var knownKinds = map[string]map[string]bool{
	"amenity": makeSet(`arts_centre atm bank bar bench bicycle_parking bicycle_rental bus_station cafe car_sharing car_wash charging_station
		childcare clinic clock college community_centre dentist doctors drinking_water fast_food ferry_terminal fire_station
		fountain fuel grave_yard hospital kindergarten library marketplace nursing_home parking parking_entrance parking_space
		pharmacy place_of_worship police post_box post_office pub public_building recycling refugee_site restaurant school
		shelter social_facility taxi telephone theatre toilets townhall university vending_machine waste_basket waste_disposal
		water_point`),
	"emergency":  makeSet("ambulance_station assembly_point defibrillator fire_hydrant landing_site official phone siren water_tank yes"),
	"geological": nil,
	"landuse": makeSet(`allotments basin brownfield cemetery commercial conservation construction farm farmland farmyard forest
		garages grass greenfield greenhouse_horticulture industrial landfill meadow military orchard plant_nursery quarry
		railway recreation_ground religious reservoir residential retail village_green vineyard`),
	"man_made": makeSet(`antenna beacon bridge chimney crane cutline dyke embankment flagpole gasometer lighthouse mast
		monitoring_station pier pipeline pumping_station quay reservoir_covered silo storage_tank street_cabinet surveillance
		survey_point tower utility_pole wastewater_plant water_tap water_tower water_well water_works windmill works`),
	"military": makeSet("airfield barracks base bunker office"),
	"natural": makeSet(`bare_rock bay beach cave_entrance cliff coastline fell grass grassland heath peak ridge rock saddle sand scree
		scrub spring stone tree tree_row valley water waterfall wetland wood`),
	"power": makeSet(`cable catenary_mast generator line minor_line plant pole portal station sub_station substation switch tower
		transformer`),
	"railway": makeSet(`abandoned buffer_stop construction crossing dismantled disused halt level_crossing light_rail milestone
		miniature monorail narrow_gauge platform preserved proposed rail railway_crossing razed signal station stop subway
		subway_entrance switch tram tram_crossing tram_level_crossing tram_stop turntable`),
	"waterway": makeSet("canal dam ditch dock drain lock lock_gate mooring river riverbank stream wadi waterfall weir"),
}

// hasUnknownKind reports whether a tag says what a feature is with a value that neither knownKinds nor findHazard has.
func hasUnknownKind(candidate source.Tag) bool {
	kinds, isOpenEnded := knownKinds[candidate.Key]
	return isOpenEnded && !falseValues[candidate.Value] && !areAllIn(candidate.Value, kinds) && !blockingHazards[candidate.Value]
}

// hasKeyIn reports whether the first part of a key such as "building:part" is in keys.
//
//go:noinline
func hasKeyIn(tags source.Tags, keys map[string]bool) bool {
	for _, candidate := range tags {
		if prefix, _, _ := strings.Cut(candidate.Key, ":"); keys[prefix] && !falseValues[candidate.Value] {
			return true
		}
	}
	return false
}

// isFormerRoad reports whether a key has the form of "abandoned:highway".
func isFormerRoad(tags source.Tags) bool {
	return slices.ContainsFunc(tags, func(candidate source.Tag) bool { return strings.HasSuffix(candidate.Key, ":highway") })
}

// isMapFeature reports whether f is something that a map shows, and not a mark that a crew has added.
// Old editors put "created_by" on bare nodes. On a line or an area, it may name whoever has drawn a flood.
func isMapFeature(f *source.Feature) bool {
	tags := f.Tags
	return tags.GetOSMID() > 0 || hasKeyIn(tags, featureKeys) || hasKeyIn(tags, siteKeys) || isFormerRoad(tags) ||
		placeKinds[tags.GetValue("place")] || roadNodeKinds[tags.GetRoadClass()] || tags.GetValue("type") == "route" ||
		f.IsPoint() && tags.GetValue("created_by") != ""
}

// isMapDetail reports whether tags may be those of a minor feature of a map that was exported without IDs.
func isMapDetail(tags source.Tags) bool {
	return hasKeyIn(tags, detailKeys) || tags.GetValue("area") == "yes" ||
		len(tags) == 1 && (tags[0].Key == "source" || tags[0].Key == "ele" || tags[0].Key == "fixme")
}
