package roadmap

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

// blockingHazards close every road in their area.
var blockingHazards = makeSet("minefield landmine landmines uxo unexploded_ordnance landslide")

var geometryNames = [...]string{source.Point: "point", source.Line: "line", source.Polygon: "polygon",
	source.Hole: "polygon"}

// NeedsRelation implements source.Sink.
func (c *checker) NeedsRelation(tags source.Tags) bool {
	isRestriction := parseTurnKinds(tags) != [len(profiles)]turnKind{}
	if c.role == RoleClosures || isRestriction {
		return isRestriction != (c.role == RoleClosures)
	}
	relation := &source.Feature{Tags: tags}
	a := c.assessTags(relation, classifySubject(tags))
	isArea := tags.GetValue("type") == "multipolygon" || tags.GetValue("type") == "boundary"
	return a.marking == markingClosed || len(a.doubts) > 0 ||
		isArea && (classifyDivider(tags, true) != dividerNone || findHazard(a.tags).Key != "" || !isMapFeature(relation))
}

// AddFeature implements source.Sink.
func (c *checker) AddFeature(f *source.Feature) error {
	if f.Members != nil {
		if kinds := parseTurnKinds(f.Tags); kinds != [len(profiles)]turnKind{} {
			c.addRestriction(f, kinds)
			return nil
		}
		c.addShores(f)
		f.AssembleParts()
	}
	if c.role == RoleClosures {
		a := c.assessTags(f, subjectAddition)
		if a.marking == markingDry || a.marking == markingOpen {
			c.addNotice("dry", f, "closure, although it is marked as dry or open")
		}
		return c.addClosure(f, a.tags)
	}
	class := f.Tags.GetRoadClass()
	switch {
	case isStop(f):
		c.explicitCount++
		if a := c.assessTags(f, subjectSite); a.marking == markingClosed {
			return cmp.Or(c.addStop(f), c.addClosure(f, a.tags))
		}
		return c.addStop(f)
	case len(f.Tags) == 1 && f.Tags[0].Key == "@id": // a part of a relation
		return nil
	case f.Members != nil || f.Tags.GetValue("type") == "route": // a relation repeats roads without their restrictions
		return c.addOtherFeature(f)
	case f.IsPoint():
		return c.addPoint(f)
	case class != "" && classifyDivider(f.Tags, false) == dividerNone || f.Tags.GetValue("highway") != "":
		return c.addRoad(f, class)
	case hasKeyIn(f.Tags, featureKeys) || len(f.Parts) > 0 && f.Parts[0].Kind != source.Line:
		return c.addOtherFeature(f)
	}
	return c.addRoad(f, "")
}

func classifySubject(tags source.Tags) subject {
	switch {
	case hasKeyIn(tags, siteKeys):
		return subjectSite
	case hasKeyIn(tags, featureKeys) || isMapDetail(tags) || placeKinds[tags.GetValue("place")] ||
		len(tags) > 0 && tags[0].IsOSM && tags[len(tags)-1].IsOSM:
		return subjectScenery
	}
	return subjectAddition
}

// addShores adds the members of a relation that is an area of water. An extract may lack those that would close its rings.
func (c *checker) addShores(f *source.Feature) {
	kind := classifyDivider(f.Tags, true)
	for _, member := range f.Members {
		if kind != dividerNone && c.role != RoleClosures && !member.IsNode && len(member.Lines) > 0 {
			c.addDivider(member.Lines[0], kind)
		}
	}
}

func (c *checker) addPoint(f *source.Feature) error {
	// A shop or a tree may stand on a road's node, and its opening hours or its state are not the road's.
	isRoadNode := f.Tags.GetValue("barrier")+f.Tags.GetRoadClass()+f.Tags.GetValue("ford") != "" ||
		!hasKeyIn(f.Tags, featureKeys) && f.Tags.GetOSMID() > 0
	isRoadNode = isRoadNode && (!hasKeyIn(f.Tags, siteKeys) || f.Tags.GetValue("barrier") != "") &&
		f.Tags.GetValue("place") == ""
	var blockedProfiles graph.ProfileMask
	var a *assessment
	if isRoadNode {
		a = c.assessTags(f, subjectRoad)
		if a.excludesVehicles {
			blockedProfiles = vehicleProfiles
		}
		if a.closingTag.Key != "" {
			blockedProfiles = graph.AllProfiles
		}
	} else {
		a = c.assessTags(f, classifySubject(f.Tags))
		if a.closingTag.Key != "opening_hours" && a.closingTag.Key != "" && !hasKeyIn(f.Tags, siteKeys) {
			blockedProfiles = graph.AllProfiles
		}
	}
	blockedProfiles |= getBlockedProfiles(a.tags)
	for _, part := range f.Parts {
		if p := f.GetPositions(part)[0]; part.Kind == source.Point && blockedProfiles != 0 && a.marking != markingClosed {
			c.builder.Barriers = append(c.builder.Barriers, graph.Barrier{Position: p, Profiles: blockedProfiles})
		}
	}
	if len(c.builder.Barriers) > c.limits.maxPositionCount/5 {
		return fmt.Errorf("the input has more than %d barriers; import a smaller area with `ceres map import --bbox`",
			c.limits.maxPositionCount/5)
	}
	if isMapFeature(f) || isMapDetail(f.Tags) {
		// A map has remarks and odd keys on many of its points. They matter only on one that a crew may have drawn.
		var minorDoubts []doubtTag
		a.doubts = slices.DeleteFunc(a.doubts, func(tag doubtTag) bool {
			kind := c.getKeyKind(tag.key)
			isMinor := tag.cause == causeRemark || (kind == keySign || kind == keyCategory ||
				kind == keyUnknown && f.Tags.GetValue("barrier") == "") && !describesDamage(tag.value)
			if tag.cause == causeKind {
				isMinor = siteKeys[tag.key]
			}
			if isMinor {
				minorDoubts = append(minorDoubts, tag)
			}
			return isMinor
		})
		if name := a.tags.GetValue("name"); name != "" && a.tags.GetValue("barrier") != "" {
			minorDoubts = append(minorDoubts, doubtTag{"name", name, causeRemark})
		}
		if f.Tags.GetOSMID() <= 0 && a.marking < markingOpen {
			c.addDoubt(f, doubt{reach: reachVicinity, condition: conditionSmallCollection, index: c.getCollection(f.Location),
				tags: minorDoubts}, graph.AmbiguousDistance)
		}
	}
	if blockedProfiles != 0 && !hasKeyIn(f.Tags, siteKeys) {
		c.addBarrierDoubt(f, a, blockedProfiles, graph.AmbiguousDistance)
	}
	return c.addAssessedFeature(f, a)
}

// addBarrierDoubt asks about a barrier that a crew may have drawn beside its road.
func (c *checker) addBarrierDoubt(f *source.Feature, a *assessment, blockedProfiles graph.ProfileMask, radius float64) {
	if f.Tags.GetOSMID() > 0 || a.marking >= markingOpen || a.isDismissed || a.tags.GetValue("barrier") == "" {
		return
	}
	d := doubt{reach: reachVicinity, condition: conditionStrayPoint, index: c.getCollection(f.Location)}
	d.access, d.tags = getOpenAccess(blockedProfiles), []doubtTag{{"barrier", a.tags.GetValue("barrier"), causeBarrier}}
	c.addDoubt(f, d, radius)
}

// addOtherFeature adds a line or an area that is no road.
func (c *checker) addOtherFeature(f *source.Feature) error {
	a := c.assessTags(f, classifySubject(f.Tags))
	for _, part := range f.Parts {
		line := f.GetPositions(part)
		if kind := classifyDivider(a.tags, geo.IsRing(line)); kind != dividerNone && f.Members == nil &&
			a.marking != markingClosed {
			c.addDivider(line, kind)
		}
	}
	if kind := a.tags.GetValue("barrier"); len(f.Parts) > 0 && geo.IsRing(f.GetPositions(f.Parts[0])) {
		if roadblocks[kind] && kind != "yes" && !f.IsOSM {
			a.doubts = append(a.doubts, doubtTag{"barrier", kind, causeValue})
		}
	} else if len(f.Parts) > 0 && kind != "" {
		c.addBarrierDoubt(f, a, getBlockedProfiles(a.tags),
			graph.BarrierTolerance/2.0) // a fence along a road does not close it
	}
	return c.addAssessedFeature(f, a)
}

// findHazard returns the tag that makes an area dangerous, if there is one.
func findHazard(tags source.Tags) source.Tag {
	for _, candidate := range tags {
		switch key, value := candidate.Key, candidate.Value; {
		case key == "hazard" && !falseValues[value] && !areAllIn(value, warningHazards), key == "military" &&
			value == "danger_area",
			(key == "natural" || key == "landuse" || key == "military" || key == "geological") && blockingHazards[value]:
			return candidate
		}
	}
	return source.Tag{}
}

// addAssessedFeature adds a feature that is no road as a closure, as a doubt, or not at all.
func (c *checker) addAssessedFeature(f *source.Feature, a *assessment) error {
	if a.marking != markingAbsent {
		c.explicitCount++
	}
	if a.marking == markingClosed {
		return c.addClosure(f, a.tags)
	}
	if a.marking == markingOpen || len(f.Parts) == 0 && f.Members == nil {
		return nil
	}
	d, hazard := doubt{reach: reachVicinity, tags: a.doubts}, findHazard(a.tags)
	isArea := f.Members != nil || geo.IsRing(f.GetPositions(f.Parts[0]))
	switch {
	case hazard.Key != "" && f.IsIncomplete && len(f.Parts) > 0:
		// The missing part may enclose any road near the known one.
		box := geo.ComputeBounds(f.GetPositions(f.Parts[0]))
		for _, part := range f.Parts {
			box = box.Merge(geo.ComputeBounds(f.GetPositions(part)))
		}
		f.Parts = nil
		f.AddPart(source.Polygon, makeRing(box.Expand(geo.NewPlane(box.Low).ConvertMargin(LargestMaxOffset)))...)
		d.tags = []doubtTag{{hazard.Key, hazard.Value, causeIncomplete}}
	case hazard.Key != "" && len(f.Parts) == 0:
		d.tags = []doubtTag{{hazard.Key, hazard.Value, causeIncomplete}}
	case len(f.Parts) == 0:
		return nil
	case blockingHazards[hazard.Value] && (isArea || hazard.IsOSM):
		c.addNotice(hazard.Key+"="+hazard.Value, f,
			"closure for "+hazard.Key+"="+hazard.Value+"; --ignore "+hazard.Key+"="+hazard.Value+" opens it")
		return c.addClosure(f, a.tags)
	case hazard.Key != "" && (isArea || !hazard.IsOSM):
		d.tags = []doubtTag{{hazard.Key, hazard.Value, causeHazard}}
	case a.marking == markingDry && !isMapFeature(f):
		if index := slices.IndexFunc(a.tags, isAccessOrLimit); index >= 0 && getBlockedProfiles(a.tags) != 0 {
			d.tags = append(d.tags, doubtTag{a.tags[index].Key, a.tags[index].Value, causeValue})
		}
	case a.marking == markingAbsent && !isMapFeature(f) && findHazard(f.Tags).Key == "":
		return c.addUnknownFeature(f, a, conditionNone)
	}
	if a.marking == markingAbsent && len(c.builder.Ways) == 0 && !a.isDismissed &&
		(!f.IsPoint() || a.tags.GetValue("barrier") == "") {
		c.noteUnmarkedFeature(f)
	}
	radius := float64(graph.PositionTolerance)
	if f.IsPoint() && f.Tags.GetOSMID() <= 0 && !hasKeyIn(f.Tags, siteKeys) {
		radius = graph.AmbiguousDistance
	} else if f.IsPoint() && f.Tags.GetOSMID() > 0 && f.Tags.GetValue("barrier")+f.Tags.GetRoadClass() != "" {
		radius = graph.BarrierTolerance // a mapped gate closes only its own road
	}
	c.addDoubt(f, d, radius)
	return nil
}

// noteUnmarkedFeature keeps the first feature that may turn out to be an open one in a layer without roads.
func (c *checker) noteUnmarkedFeature(f *source.Feature) {
	if c.unmarked.FeatureCount == 0 {
		c.unmarked.Feature = f.Describe()
	}
	c.unmarked.FeatureCount++
}

// addUnknownFeature asks about a feature that is neither part of a map nor marked.
func (c *checker) addUnknownFeature(f *source.Feature, a *assessment, when condition) error {
	name := geometryNames[f.Parts[0].Kind]
	if a.isDismissed {
		return nil
	}
	if c.answers.judgeTag(source.Tag{Key: geometryKey, Value: name}) == verdictCloses {
		return c.addClosure(f, a.tags)
	}
	d := doubt{reach: reachVicinity, condition: when, tags: c.answers.makeDoubtTags(geometryKey, name, causeUnknownFeature)}
	if when == conditionNone && isMapDetail(f.Tags) && (f.IsPoint() || f.Tags.GetValue("created_by") == "") {
		d.condition, d.index = conditionSmallCollection, c.getCollection(f.Location)
		c.addDoubt(f, doubt{reach: reachVicinity, tags: a.doubts}, graph.PositionTolerance)
	}
	radius := parseSize(a.tags).maxRadius
	if f.IsPoint() {
		radius = max(radius, graph.AmbiguousDistance)
	}
	c.addDoubt(f, d, max(radius, graph.PositionTolerance))
	return nil
}

// FinishCollection implements source.Sink.
func (c *checker) FinishCollection(members *source.Feature) error {
	classCount, explicitCount := c.classCount, c.explicitCount
	c.classCount, c.explicitCount = 0, 0
	if c.role == RoleClosures {
		return nil
	}
	// A road export may be named after the disaster, as in "beira_flood_roads".
	name := members.Tags.GetValue("name")
	isNamed := describesDamage(name) || hasWord(name, alarmWords) || classCount == 0 && strings.Contains(name, "flood")
	index := slices.IndexFunc(members.Tags, func(member source.Tag) bool {
		var a assessment
		return member.Key != "name" && a.readMarking(member, c.getKeyKind(member.Key), subjectAddition) &&
			a.marking == markingClosed
	})
	if index >= 0 {
		name = members.Tags[index].Key
	}
	if c.role == RoleUndeclared && (index >= 0 ||
		isNamed && explicitCount == 0 && c.countRoads(source.Location{Document: members.Location.Document}) > 0) {
		c.addDoubt(members, doubt{tags: c.answers.makeDoubtTags(collectionKey, name, causeCollection)}, 0)
	}
	return c.setOptions(members.Tags)
}
