package roadmap

import (
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/roadmap/source"
)

// marking is what a feature's properties say about flooding. A higher value overrides a lower one.
type marking uint8

const (
	markingAbsent marking = iota
	markingDry
	// markingOpen is "blocked": false, which settles every question about the feature. A dry road can still be blocked.
	markingOpen
	markingClosed
)

// These lists can only close a road or raise a question, so a word that they lack opens nothing that a key has closed.
var (
	damageWords = makeSet(`closed closure closures blocked blockage collapsed destroyed damaged washed washedout impassable
		unpassable inaccessible unusable unsafe obstructed barricaded roadblock roadblocks mined fechada fechado bloqueada
		bloqueado interditada interditado intransitável intransitavel destruída destruida destruído destruido desabou caiu
		danificada intransitable colapsado derrumbado dañado fermée barrée bloqué bloquée coupée effondré effondrée détruit
		détruite emporté impraticable eingestürzt unpassierbar ditutup`)
	damagePhrases = []string{"bridge out", "bridge down", "bridge gone", "tree down", "swept away", "not passable",
		"do not cross", "do not drive", "under water"}
	// alarmWords may also describe the past, or be part of a name.
	alarmWords = makeSet(`flooded inundated submerged landslide landslip mudslide rockslide sinkhole washout minefield
		landmines uxo`)
	cautionWords = makeSet("avoid beware caution danger dangerous max only warning")
	// collapseWords describe a site whose state may also close the road beside it.
	collapseWords      = makeSet("collapsed destroyed rubble road bridge street")
	restrictionPhrases = []string{
		"4x4 only", "4wd only", "cars only", "foot only", "light vehicles", "no truck", "no lorr", "no heavy", "no vehicle",
		"weak bridge", "too weak", "weight limit", "no-go", "keep out",
	}
	// mappingWords are those of a "fixme" that is only about the map.
	mappingWords = makeSet(`a accuracy add aerial align alignment and approx approximate approximated check classification
		confirm continuation continue continued continues correct estimate estimated exact fixme from geometry gps imagery
		improve inaccurate incomplete is lanes location maxspeed missing name names need needed needs of please position ref
		resurvey road street streetname stub survey tag tagging tags the this verify way yes`)
	// warningHazards are values of "hazard" for a warning sign on an open road.
	warningHazards = makeSet(`animal_crossing bump children contraflow curve curves cyclists dangerous_junction dip
		falling_rocks fog frost_heave horse_riders ice loose_gravel low_flying_aircraft pedestrians queues_likely road_narrows
		school_crossing school_zone side_winds slippery turn turns none`)
	bridgeKinds = makeSet(`aqueduct bailey bascule boardwalk cantilever covered culvert lift movable pontoon simple_brunnel
		suspension swing trestle viaduct yes`)
	// neutralValues are directions, traffic signs and types of elements that restrict no profile.
	neutralValues = makeSet(`both two-way two_way twoway up down clockwise anticlockwise city_limit give_way maxspeed stop
		way node multipolygon boundary highway road street`)
)

// assessment is what the properties of one feature mean, after the answers.
type assessment struct {
	// tags lacks the ignored ones.
	tags    source.Tags
	marking marking
	// closingTag closes a road or a point to every profile, unless its key is empty. It is no rule of a profile.
	closingTag source.Tag
	// isTextClosing is set if closingTag closes by its words or as an unknown key, and not by its documented meaning.
	isTextClosing bool
	// excludesVehicles is set by a note such as "4x4 only".
	excludesVehicles bool
	// isDismissed is set if an answer has named one of the properties with its value.
	isDismissed bool
	doubts      []doubtTag
	notes       []string
}

// subject is the kind of feature that properties describe.
type subject uint8

const (
	// subjectRoad is a road, or a point that belongs to nothing but a road.
	subjectRoad subject = iota
	// subjectSite is a shop, a ward or the like, which can be closed while its roads are open.
	subjectSite
	// subjectScenery is any other map feature, and subjectAddition is what a crew has added.
	subjectScenery
	subjectAddition
)

func (c *checker) getKeyKind(key string) keyKind {
	const maxCachedKeyCount = 5000
	kind, isKnown := c.keyKinds[key]
	if !isKnown {
		if kind = classifyKey(key); len(c.keyKinds) < maxCachedKeyCount {
			c.keyKinds[key] = kind
		}
	}
	return kind
}

// assessTags returns memory that the next call reuses.
func (c *checker) assessTags(f *source.Feature, about subject) *assessment {
	a := &c.assessment
	*a = assessment{tags: a.tags[:0], doubts: a.doubts[:0], notes: a.notes[:0]}
	var answeredTag source.Tag
	for _, candidate := range f.Tags {
		kind := c.getKeyKind(candidate.Key)
		if kind == keyNote || candidate.IsOSM && kind == keyUnknown && about == subjectRoad {
			a.addNote(candidate, kind)
		}
		switch c.answers.judgeTag(candidate) {
		case verdictCloses:
			answeredTag = candidate
		case verdictDismissed:
			a.isDismissed = true
		case verdictNone:
			a.tags = append(a.tags, candidate)
			if a.readMarking(candidate, kind, about) {
				continue
			}
			if about == subjectRoad {
				a.assessRoadTag(candidate, kind, f)
			} else if !candidate.IsOSM {
				a.assessOtherTag(candidate, kind, about, f)
			}
		case verdictIgnored:
			// Whoever ignores a column of remarks has not read them all, so one that names damage still closes its road.
			if about == subjectRoad && (kind == keyNote || kind == keyName) && a.closingTag.Key == "" &&
				describesDamage(candidate.Value) {
				a.closingTag, a.isTextClosing = candidate, true
			}
		}
	}
	if a.marking == markingOpen {
		a.doubts, a.excludesVehicles, a.closingTag = a.doubts[:0], false, source.Tag{}
	}
	if index := slices.IndexFunc(a.tags, func(candidate source.Tag) bool {
		return c.getKeyKind(candidate.Key) == keyCondition && isUnusable(candidate)
	}); index >= 0 {
		a.closingTag, a.isTextClosing, a.doubts = a.tags[index], false, a.doubts[:0]
	}
	if answeredTag.Key != "" {
		a.closingTag, a.isTextClosing, a.doubts = answeredTag, false, a.doubts[:0]
		if about != subjectRoad || f.IsPoint() {
			a.marking = markingClosed
		}
	}
	return a
}

func (a *assessment) addNote(note source.Tag, kind keyKind) {
	const maxNoteSize = 200
	text := note.Value
	if kind != keyNote {
		text = note.Key + "=" + text
	}
	a.notes = append(a.notes, truncateText(text, maxNoteSize))
}

// readMarking reports whether candidate marks the feature as closed or not.
func (a *assessment) readMarking(candidate source.Tag, kind keyKind, about subject) bool {
	// A shop or a camp that is closed, or a lake that has water, blocks no road.
	canBlockRoad := about == subjectRoad || about == subjectAddition
	value, next := candidate.Value, markingAbsent
	choose := func(isClosed, isOpen bool, openMarking marking) {
		if isClosed {
			next = markingClosed
		} else if isOpen {
			next = openMarking
		}
	}
	switch {
	case about != subjectRoad && !candidate.IsOSM && (candidate.Key == "water" || featureKeys[candidate.Key]) &&
		floodWords[normalizeWord(value)]:
		next = markingClosed // the key of a map's feature, with a value that makes it a flood
	case kind == keyFlooded, kind == keyClosed && canBlockRoad, candidate.Key == "water" && canBlockRoad:
		choose(trueValues[value] || floodWords[normalizeWord(value)], falseValues[value] ||
			dryWords[normalizeWord(value)], markingDry)
	case kind == keyBlocked:
		choose(trueValues[value], falseValues[value], markingOpen)
	case kind == keyPassable:
		choose(falseValues[value], trueValues[value], markingOpen)
	case kind == keyClosed:
		return falseValues[value]
	case kind == keyDepth && (canBlockRoad || !candidate.IsOSM):
		depth, err := strconv.ParseFloat(strings.TrimRight(value, " cmft"), 64)
		choose(err == nil && depth > 0, err == nil && depth == 0, markingDry)
	case kind == keyStatus:
		word := normalizeWord(value)
		choose(floodWords[word] || closureWords[word] && canBlockRoad, dryWords[word], markingDry)
	case kind == keyWarning || !candidate.IsOSM && (kind == keyCategory || kind == keyUnknown || kind == keySuspect):
		word := normalizeWord(value)
		choose(floodWords[word], dryWords[word], markingDry)
	}
	a.marking = max(a.marking, next)
	return next != markingAbsent
}

func describesDamage(text string) bool {
	return len(text) > 3 && (hasWord(text, damageWords) || containsAny(text, damagePhrases))
}

func isAlarming(text string) bool {
	return hasWord(text, alarmWords) && !strings.Contains(text, "not flooded") || containsAny(text, restrictionPhrases)
}

// assessRoadTag asks about a tag that may restrict a road. Nobody can answer for a tag of the OpenStreetMap
// database, so that closes the road if it resembles a closure, and is otherwise taken to restrict nothing.
func (a *assessment) assessRoadTag(candidate source.Tag, kind keyKind, f *source.Feature) {
	value, isOSM, tags := candidate.Value, candidate.IsOSM, f.Tags
	closes, cause := false, causeNone
	switch kind {
	case keyRule, keyImported:
	case keyReference, keyNeutral, keyRisk, keyCondition, keyForeign:
		closes = !isOSM && describesDamage(value)
		if !isOSM && (isAlarming(value) && !containsAny(candidate.Key, []string{"flood", "histor"}) ||
			kind != keyRisk && kind != keyForeign && isProse(candidate)) {
			cause = causeText
		} else if candidate.Key == "fclass" && !isCoveredByClass(value, tags.GetRoadClass()) {
			cause = causeValue
		}
	case keyName:
		if closes = describesDamage(value); !isOSM &&
			(isAlarming(value) || hasWord(value, cautionWords) || isProse(candidate)) {
			cause = causeText
		}
	case keyNote:
		closes = describesDamage(value) || isOSM && hasWord(value, alarmWords)
		if containsAny(value, restrictionPhrases) {
			a.excludesVehicles = true
		} else if closes || isAlarming(value) {
			cause = causeText
		} else if !isMappingNote(candidate) {
			cause = causeRemark
		}
	case keyCategory:
		if closes = !isOSM && describesDamage(value); len(splitWords(value)) > 0 && !neutralValues[value] &&
			!vehicleClasses[value] && value != tags.GetRoadClass() {
			cause = causeValue
		}
	case keySign:
		// OpenStreetMap repeats the effect of a sign as a rule.
		if !neutralValues[value] && (candidate.Key == "direction" ||
			tags.GetValue("maxspeed") == "" && !slices.ContainsFunc(tags, isAccessOrLimit)) {
			cause = causeValue
		}
	case keyStatus:
		if !openStatuses[normalizeWord(value)] { // a state can also be a province
			closes, cause = !strings.HasSuffix(candidate.Key, "state") || describesDamage(value) ||
				isOSM && candidate.Key == "bridge:state", causeValue
		}
	case keyUsable:
		closes = !trueValues[value]
	case keyWarning:
		closes = !falseValues[value] && !areAllIn(value, warningHazards)
	case keyFlooded, keyBlocked, keyClosed, keyPassable, keyDepth:
		closes, cause = isOSM, causeValue
	case keySuspect, keyMeasure:
		closes, cause = isOSM && resemblesClosure(candidate), causeKey
	case keyUnknown:
		closes, cause = !isOSM && !strings.Contains(candidate.Key, ".") && describesDamage(value), causeKey
	}
	if closes && a.closingTag.Key == "" {
		a.closingTag, a.isTextClosing = candidate, true
	}
	if closes && cause == causeNone && kind != keyUsable && kind != keyWarning {
		cause = causeText
	}
	if cause != causeNone && !isOSM {
		a.doubts = append(a.doubts, doubtTag{candidate.Key, value, cause})
	}
}

// isCoveredByClass reports whether a value of "fclass" restricts no profile more than the road's class does.
func isCoveredByClass(value, class string) bool {
	return value == class || vehicleClasses[value] && !strings.HasPrefix(value, "motorway")
}

// resemblesClosure is false if the value of a keySuspect denies what its key resembles.
func resemblesClosure(candidate source.Tag) bool {
	if strings.Contains(candidate.Key, "passab") && !containsAny(candidate.Key, []string{"impassab", "unpassab"}) {
		return !trueValues[candidate.Value]
	}
	return !falseValues[candidate.Value]
}

func isAccessOrLimit(candidate source.Tag) bool {
	parsed, isRule := parseRule(candidate)
	return isRule && parsed.kind != ruleOneway
}

// assessOtherTag asks about a tag that may make a feature other than a road an obstacle. It is not from the
// OpenStreetMap database.
func (a *assessment) assessOtherTag(candidate source.Tag, kind keyKind, about subject, f *source.Feature) {
	value, isSitePoint := candidate.Value, about == subjectSite && f.IsPoint()
	isReported := (describesDamage(value) || isAlarming(value)) && (!isSitePoint || hasWord(value, collapseWords))
	isDoubtful, cause := false, causeValue
	switch kind {
	case keyImported, keyRisk, keyRule:
	case keyFlooded, keyBlocked, keyPassable, keyDepth:
		isDoubtful = true
	case keyClosed:
		isDoubtful = !isSitePoint || normalizeWord(candidate.Key) != "closed"
	case keyStatus:
		isProvince := candidate.Key == "state" && !f.IsPoint() || candidate.Key == "official_status"
		isDoubtful = isReported || !isSitePoint && !isProvince && !openStatuses[normalizeWord(value)]
	case keyWarning:
		isDoubtful = !falseValues[value] && !areAllIn(value, warningHazards) && (!isSitePoint || isReported)
	case keySuspect:
		isDoubtful, cause = resemblesClosure(candidate) && !isSitePoint, causeKey
	case keyNote:
		isDrawn := f.Tags.GetOSMID() <= 0 && (about == subjectAddition || about == subjectScenery && f.IsPoint())
		if isDoubtful, cause = isReported || isDrawn && !isMappingNote(candidate), causeText; !isReported &&
			about == subjectScenery {
			cause = causeRemark
		}
	case keyName, keyCategory:
		isDoubtful, cause = isReported && about != subjectSite ||
			about == subjectAddition && (f.IsPoint() || kind == keyName && isProse(candidate)) && f.Tags.GetOSMID() <= 0, causeText
	default:
		isDoubtful, cause = isReported, causeText
	}
	if !isDoubtful && hasUnknownKind(candidate) && f.Tags.GetOSMID() <= 0 {
		isDoubtful, cause = true, causeKind
	}
	if isDoubtful {
		a.doubts = append(a.doubts, doubtTag{candidate.Key, value, cause})
	}
}

// isMappingNote reports whether a note says nothing about the road: it has no word, is a link or is about a name,
// or it is a "fixme" of mappingWords.
func isMappingNote(note source.Tag) bool {
	prefix, suffix, _ := strings.Cut(note.Key, ":")
	return strings.Trim(note.Value, "0123456789_-./:+tz*? ") == "" ||
		prefix == "fixme" && hasOnlyWords(note.Value, mappingWords) && len(splitWords(note.Value)) > 0 ||
		suffix == "name" || suffix == "ref" || suffix == "source" ||
		strings.HasPrefix(note.Value, "http") && !strings.Contains(note.Value, " ") ||
		dryWords[note.Value] || note.Value == "fixme"
}

// isUnusable reports whether a tag of the kind keyCondition closes a road or a point to every profile.
// A condition, such as a season or opening hours, is taken to apply.
func isUnusable(candidate source.Tag) bool {
	prefix, suffix, _ := strings.Cut(candidate.Key, ":")
	value := candidate.Value
	if falseValues[value] {
		return false
	}
	switch prefix {
	case "ford", "ice_road", "winter_road", "seasonal", "tidal", "dry_weather_only", "locked":
		return !hasWord(suffix, unrelatedQualifiers, unrelatedKeys)
	case "barrier":
		return suffix != "" && !hasWord(suffix, unrelatedQualifiers, unrelatedKeys, neutralKeys) && suffix != "height" &&
			suffix != "personnel"
	case "opening_hours":
		return suffix == "" && value != "24/7" && value != "00:00-24:00" && value != "mo-su 00:00-24:00"
	case "construction":
		return suffix == "" && value != "minor" && value != "widening"
	case "route":
		return value == "ferry"
	case "highway":
		return value == "ford"
	case "bridge":
		return suffix == "" && !trueValues[value] && !areAllIn(value, bridgeKinds)
	case "disused", "abandoned", "ruins":
		return suffix == "" && value != "rail" && value != "tram" || suffix == "bridge" || suffix == "tunnel"
	}
	return suffix == "" && trueValues[value] || prefix != "proposed" && (suffix == "bridge" || suffix == "tunnel")
}
