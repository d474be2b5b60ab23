package main

import (
	"slices"
	"strings"
	"unicode"
)

var (
	// damageWords describe the state of a road, even in its name.
	damageWords = makeSet(`closed closure closures blocked blockage collapsed destroyed damaged washed washedout impassable unpassable
		inaccessible unusable unsafe obstructed barricaded roadblock roadblocks mined
		fechada fechado bloqueada bloqueado interditada interditado intransitável intransitavel destruída destruida destruído destruido
		desabou caiu danificada intransitable colapsado derrumbado dañado
		fermée barrée bloqué bloquée coupée effondré effondrée détruit détruite emporté impraticable eingestürzt unpassierbar ditutup`)
	// obstacleWords also occur in the names of open roads, such as "Broken Hill Road".
	obstacleWords = makeSet(`landslide landslides landslip mudslide mudflow rockslide rockfall avalanche sinkhole washout collapse damage
		broken fallen debris rubble obstacle obstacles obstruction barricade hazard hazards minefield landmine landmines mines uxo
		deslizamento desabamento caída caida caído caido cortada cortado cerrada cerrado derrumbe deslizamiento fermé
		éboulement glissement gesperrt erdrutsch longsor`)
	// collapseWords describe a site whose state may also close the road beside it.
	collapseWords = makeSet(`collapsed collapse destroyed debris rubble landslide sinkhole mined uxo desabou desabamento destruída destruida destruído destruido
		colapsado derrumbado derrumbe effondré effondrée détruit détruite eingestürzt`)
	obstaclePhrases = []string{
		"bridge out", "bridge_out", "bridge down", "bridge gone", "tree down", "cut off", "swept away", "not passable", "no entry",
		"do not cross", "do not drive", "do not enter", "do not use", "under repair", "under water", "danger_area",
	}
	// usabilityKeys close a road unless they are true, and warningKeys unless they are false.
	usabilityKeys   = makeSet("open is_open accessible usable drivable driveable motorable transitable transitavel transitável praticable")
	warningKeys     = makeSet("alert avoid caution danger incident problem warning")
	otherStatusKeys = makeSet("estado etat état situacao situação passability practicability trafficability")
	roadWords       = makeSet("road bridge street")
	// warningHazards are values of "hazard" for a warning sign on an open road.
	warningHazards = makeSet(`animal_crossing bump children contraflow curve curves cyclists dangerous_junction dip falling_rocks fog
		frost_heave horse_riders ice loose_gravel low_flying_aircraft pedestrians queues_likely road_narrows school_crossing school_zone
		side_winds slippery turn turns`)
	// openStatuses are normalized by normalizeWord.
	openStatuses = makeSet(`open reopened clear cleared passable ok normal excellent good fair average poor operational functional
		active existing inuse complete completed repaired yes true paved unpaved official aberta aberto abierta abierto ouvert ouverte`)
	lifecyclePrefixes = makeSet("abandoned demolished disused razed removed ruined ruins")
	bridgeKinds       = makeSet("aqueduct bailey bascule boardwalk cantilever covered culvert lift movable pontoon simple_brunnel suspension swing trestle viaduct yes")
	// siteKeys identify features whose own state says nothing about a road.
	siteKeys = makeSet("addr amenity boundary building craft entrance healthcare historic indoor leisure office public_transport shop sport tourism whitewater")
	// referenceKeys are parts of keys whose values are names and identifiers.
	referenceKeys = slices.Concat(textKeys, []string{"is_in", "state", "adm"})
)

// hasWord reports whether a word of text is in one of sets. It is not inlined, for the same reason as getValue.
//
//go:noinline
func hasWord(text string, sets ...map[string]bool) bool {
	for word := range strings.FieldsFuncSeq(text, func(character rune) bool { return !unicode.IsLetter(character) }) {
		for _, set := range sets {
			if set[word] {
				return true
			}
		}
	}
	return false
}

func mentionsObstacle(text string) bool {
	return hasWord(text, damageWords, obstacleWords) || strings.ContainsAny(text, " _") && containsAny(text, obstaclePhrases)
}

// describesObstacle reports whether a tag describes damage, a closure or a hazard, or has an unknown status.
func describesObstacle(candidate tag) bool {
	key, value := candidate.key, candidate.value
	switch {
	case candidate.isRoutine() || key == "barrier":
		return false
	case usabilityKeys[key]:
		return !trueValues[value]
	case key == "state": // it can also name a province
		return closureWords[normalizeWord(value)] || mentionsObstacle(value)
	case isStatusKey(key) || otherStatusKeys[key]:
		return !openStatuses[normalizeWord(value)] && !dryWords[normalizeWord(value)]
	case warningKeys[key] || mentionsObstacle(key) || closureWords[normalizeWord(key)]:
		return !falseValues[value] && value != "none" && !areAllIn(value, warningHazards) &&
			!containsAny(normalizeWord(key), permanentStems) && !containsAny(key, []string{":animal", ":bicycle", ":wheelchair"})
	case !mentionsObstacle(value) || containsAny(normalizeWord(key), permanentStems) || value == "avalanche_protector":
		return false
	}
	return !containsAny(key, referenceKeys) || strings.Contains(key, "name") && (hasWord(value, damageWords) || containsAny(value, obstaclePhrases))
}

// findObstacle returns the first tag that describes an obstacle, unless another one declares the feature passable.
func (t tagList) findObstacle() (obstacle tag, isFound bool) {
	index := slices.IndexFunc(t, describesObstacle)
	if index < 0 || t.isDeclaredPassable() {
		return tag{}, false
	}
	isSite := t.getRoadClass() == "" && t.hasKeyIn(siteKeys) && t.getValue("hazard") == ""
	return t[index], !isSite || mentionsRoad(t[index]) || hasWord(t[index].key+" "+t[index].value, collapseWords)
}

// mayCloseSite reports whether a tag may close the roads that cross a site. A Point that is "closed" is only out of service.
func mayCloseSite(candidate tag, isPoint bool) bool {
	if !describesObstacle(candidate) {
		return false
	}
	if isPoint {
		key, value := normalizeWord(candidate.key), normalizeWord(candidate.value)
		return closureWords[key] && key != "closed" || closureWords[value] && value != "closed"
	}
	return candidate.key != "official_status" // the legal rank of a settlement
}

func mentionsRoad(candidate tag) bool {
	return !candidate.isRoutine() && hasWord(candidate.key+" "+candidate.value, roadWords)
}

// isDeclaredPassable is false for "flooded": false, because a dry road can be blocked.
// It is not inlined, for the same reason as getValue.
//
//go:noinline
func (t tagList) isDeclaredPassable() bool {
	return slices.ContainsFunc(t, func(candidate tag) bool {
		key := normalizeWord(candidate.key)
		return key == "blocked" && falseValues[candidate.value] || passableWords[key] && trueValues[candidate.value]
	})
}

// isImpassable reports whether tags close a road or a point to every profile.
func (t tagList) isImpassable() bool {
	_, hasObstacle := t.findObstacle()
	return hasObstacle || slices.ContainsFunc(t, isUnusable)
}

// isUnusable reports whether an OpenStreetMap tag closes a road or a point to every profile.
func isUnusable(candidate tag) bool {
	switch candidate.key {
	case "ford", "ice_road", "winter_road", "seasonal", "tidal", "dry_weather_only", "locked", "disused", "abandoned", "ruins":
		return !falseValues[candidate.value] && candidate.value != "rail" && candidate.value != "tram"
	case "construction":
		return !falseValues[candidate.value] && candidate.value != "minor" && candidate.value != "widening"
	case "proposed", "demolished", "razed", "removed":
		return trueValues[candidate.value]
	case "locked:conditional", "ford:conditional":
		return true
	case "route":
		return candidate.value == "ferry"
	case "highway":
		return candidate.value == "ford"
	case "bridge":
		return !trueValues[candidate.value] && !falseValues[candidate.value] && !areAllIn(candidate.value, bridgeKinds)
	}
	prefix, structure, _ := strings.Cut(candidate.key, ":")
	return (structure == "bridge" || structure == "tunnel") && lifecyclePrefixes[prefix] && !falseValues[candidate.value]
}
