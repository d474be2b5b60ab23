package roadmap

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

// vehicleProfiles are all but the last.
const vehicleProfiles = graph.AllProfiles >> 1

// record restricts the roads with an ID. It comes from a feature that has no geometry of a road.
type record struct {
	id     uint32
	access graph.Access
	// unmatched is the doubt if no road has the ID, and matched the one otherwise.
	unmatched, matched graph.Shapes
	// collection is set if the record is from an extract, which may lack the nodes of the ways outside its area.
	collection  int
	hasGeometry bool
}

// getOpenAccess returns both directions of the profiles that are not in closedProfiles.
func getOpenAccess(closedProfiles graph.ProfileMask) (access graph.Access) {
	for index := range graph.ProfileCount {
		if closedProfiles>>index&1 == 0 {
			access |= graph.GetProfileAccess(index)
		}
	}
	return access
}

// isClosedByTags reports whether a road is closed to a profile that its class suits.
func isClosedByTags(style graph.Style) bool {
	for index := range graph.ProfileCount {
		if style.Suits>>index&1 != 0 && style.Access&graph.GetProfileAccess(index) == 0 {
			return true
		}
	}
	return false
}

func makeStyle(f *source.Feature, a *assessment, class string) graph.Style {
	style := graph.Style{Suits: getSuitedProfiles(class), Layer: getLayer(a.tags)}
	if a.closingTag.Key == "" {
		style.Access = getRoadAccess(a.tags, class)
	}
	if a.excludesVehicles {
		style.Access &= getOpenAccess(vehicleProfiles)
	}
	switch isArea := len(f.Parts) > 0 && f.Parts[0].Kind == source.Polygon || trueValues[a.tags.GetValue("area")]; {
	case class != "" && isArea: // a square is walked along its outline
		style.Flags, style.Suits, style.Access = graph.HasClass|graph.IsArea, style.Suits&^vehicleProfiles,
			style.Access&getOpenAccess(vehicleProfiles)
	case vehicleClasses[class] || class == "ford":
		style.Flags = graph.HasClass | graph.IsStreet
	case class != "":
		style.Flags = graph.HasClass
	case f.Tags.GetValue("route") == "ferry" || isFormerRoad(f.Tags): // it may be the only access to a stop
		style = graph.Style{Flags: graph.HasClass}
	default:
		style.Flags = graph.IsStreet
		isPlain := !slices.ContainsFunc(f.Tags, func(candidate source.Tag) bool { return !plainKeys[candidate.Key] })
		if f.Tags.GetOSMID() != 0 || a.marking != markingDry && a.tags.GetValue("flooded") == "" && !isPlain {
			style.Flags |= graph.IsTentative
		}
	}
	return style
}

// addRoad adds a line with a class, or one without that may be a road.
func (c *checker) addRoad(f *source.Feature, class string) error {
	a, id := c.assessTags(f, subjectRoad), f.Tags.GetOSMID()
	if a.marking != markingAbsent {
		c.explicitCount++
	}
	if a.marking == markingClosed {
		return c.addClosure(f, a.tags)
	}
	way := graph.Way{Style: makeStyle(f, a, class), ID: uint32(max(id, 0)),
		Document: uint16(min(c.getCollection(f.Location), math.MaxUint16))}
	if len(f.Parts) == 0 {
		c.addRecord(f, a, way)
		return nil
	}
	if class != "" {
		c.hasClasses, c.classCount = true, c.classCount+1
	}
	when := conditionNone
	if way.Flags&graph.IsTentative != 0 {
		when = conditionLacksClasses
		isFinal, err := c.addTentativeRoad(f, a, way)
		if isFinal || err != nil {
			return err
		}
	} else if a.isTextClosing && a.closingTag.Key != "" && len(a.doubts) == 0 {
		c.addNotice(a.closingTag.Key, f, fmt.Sprintf("closed for the property %.40q, and opened by --ignore %s",
			a.closingTag.Key, quoteArgument(a.closingTag.Key+"="+truncateText(a.closingTag.Value, maxDoubtValueSize))))
	}
	if oneway := a.tags.GetValue("oneway"); class == "" && id == 0 && oneway != "" {
		if _, isKnown := parseOneway(oneway); !isKnown {
			a.doubts = append(a.doubts, doubtTag{"oneway", oneway, causeValue})
		}
	}
	if class == "" && c.hasClasses { // it may be no road, and lie across one
		c.addDoubt(f, doubt{reach: reachVicinity, tags: a.doubts}, graph.CopyTolerance)
	} else if way.Access != 0 || a.isTextClosing {
		c.addDoubt(f, doubt{reach: reachRoad, condition: when, tags: a.doubts}, 0)
	}
	return c.addWays(f, a, way)
}

// addTentativeRoad prepares for a line without a class to turn out to be no road. isFinal is set if that is already
// certain.
func (c *checker) addTentativeRoad(f *source.Feature, a *assessment, way graph.Way) (isFinal bool, err error) {
	isFinal = c.hasClasses
	switch {
	case findHazard(a.tags).Key != "" || a.closingTag.Key != "" && c.answers.judgeTag(a.closingTag) == verdictCloses &&
		isFinal:
		return true, c.addOtherFeature(f)
	case f.IsOSM:
		return true, nil
	case parseTurnKinds(a.tags) != [len(profiles)]turnKind{}: // ogr2ogr omits the roles of a restriction's members
		c.addDoubt(f, doubt{reach: reachVicinity, tags: c.answers.makeDoubtTags("type", "restriction", causeIncomplete)},
			graph.BarrierTolerance)
		return true, nil
	case way.ID != 0:
		c.addRecord(f, a, way)
	case a.marking == markingAbsent && !isMapFeature(f) && !isMapDetail(f.Tags):
		closureCount := c.closureCount
		err = c.addUnknownFeature(f, a, conditionHasClasses)
		isFinal = isFinal || c.closureCount > closureCount
	}
	return isFinal, err
}

// addWays adds the parts of a road, and asks about each that is restricted and may have been laid over another road.
func (c *checker) addWays(f *source.Feature, a *assessment, way graph.Way) (err error) {
	name, note := truncateText(f.Name, maxNameSize), strings.Join(a.notes, " | ")
	overlap := doubt{reach: reachOverlap, condition: conditionLooseWay, tags: a.doubts}
	if way.Access != getOpenAccess(^way.Suits) && len(a.doubts) == 0 && a.marking != markingOpen {
		overlap.access, overlap.tags = way.Access|getOpenAccess(way.Suits), c.answers.makeDoubtTags(overlapKey, "yes", causeOverlap)
	} else if c.hasClasses && way.Flags&graph.HasClass == 0 &&
		len(a.doubts) == 0 { // it would open a footway under it to trucks
		overlap.reach, overlap.tags = reachRoad, c.answers.makeDoubtTags(overlapKey, "yes", causeOverlap)
	}
	for _, part := range f.Parts {
		line := f.GetPositions(part)
		if len(line) > 1 || way.Flags&graph.HasClass == 0 && way.ID == 0 { // clipped exports have single positions
			err = cmp.Or(err, checkPart(min(part.Kind, source.Line), line))
		}
		c.visitStretches(line, func(stretch []geo.Position) {
			overlap.index = len(c.builder.Ways)
			err = cmp.Or(err, c.builder.AddWay(stretch, way, name, note))
			if len(c.builder.Ways) == overlap.index {
				return
			}
			c.roadCounts[c.getCollection(f.Location)]++
			if len(overlap.tags) > 0 && !f.IsOSM && way.Flags&graph.IsArea == 0 {
				overlap.feature = f.Describe()
				c.doubts.AddShape(graph.Shape{Kind: graph.ShapeLine, Text: overlap.encode(), Positions: stretch})
			}
		})
	}
	return err
}

// visitStretches calls visit for each run of the segments of line that lack no node and reach into c.bounds.
func (c *checker) visitStretches(line []geo.Position, visit func([]geo.Position)) {
	first := 0
	for end := 1; end <= len(line); end++ {
		if end < len(line) && line[end-1] != source.Missing && line[end] != source.Missing &&
			c.keepsSegment(line[end-1], line[end]) {
			continue
		}
		if end-first > 1 {
			visit(line[first:end])
		}
		first = end
	}
}

func (c *checker) keepsSegment(from, to geo.Position) bool {
	if c.bounds == nil {
		return true
	}
	box, limit := geo.ComputeSegmentBounds(from, to), c.bounds.Widen(segmentMargin)
	return c.bounds.Overlaps(box) && limit.Merge(box) == limit
}

// addRecord keeps what a feature says about the roads with its ID.
func (c *checker) addRecord(f *source.Feature, a *assessment, way graph.Way) {
	isRestricted := isClosedByTags(way.Style) || way.Flags&graph.HasClass == 0 && way.Access != graph.FullAccess
	if !isRestricted && (way.ID == 0 || way.Access == graph.FullAccess && len(a.doubts) == 0) ||
		isMapFeature(f) && way.ID == 0 {
		return
	}
	added, doubts := record{id: way.ID, access: way.Access, collection: -1, hasGeometry: len(f.Parts) > 0}, c.doubts
	if id := f.Tags.GetValue("@id"); strings.HasPrefix(id, "n") || strings.HasPrefix(id, "r") { // the ID of no way
		added.id = 0
	}
	if f.IsOSM {
		added.collection = c.getCollection(f.Location)
	}
	c.doubts = nil
	if len(f.Parts) == 0 && isRestricted {
		c.addDoubt(f, doubt{access: way.Access, tags: c.answers.makeDoubtTags(geometryKey, "none", causeNoGeometry)}, 0)
	} else if isRestricted {
		c.addDoubt(f, doubt{reach: reachOverlap, condition: conditionHasClasses, access: way.Access,
			tags: c.answers.makeDoubtTags(overlapKey, "yes", causeOverlap)}, 0)
	}
	added.unmatched, c.doubts = c.doubts, nil
	if !isRestricted {
		c.addDoubt(f, doubt{reach: reachVicinity, condition: conditionHasClasses, tags: a.doubts}, graph.BarrierTolerance)
	}
	added.matched, c.doubts = c.doubts, doubts
	c.records = append(c.records, added)
}

// applyRecords restricts the ways that have the ID of a record.
func (c *checker) applyRecords(hasCompiledRoads bool) {
	accessByID, isMatched := map[uint32]graph.Access{}, map[uint32]bool{}
	for _, next := range c.records {
		access, isKnown := accessByID[next.id]
		if !isKnown {
			access = graph.FullAccess
		}
		accessByID[next.id] = access & next.access
	}
	for index := 0; index < len(c.builder.Ways) && len(c.records) > 0; index++ {
		way := &c.builder.Ways[index]
		if access, hasRecord := accessByID[way.ID]; hasRecord && way.ID != 0 && way.Flags&graph.IsTentative == 0 {
			way.Access, isMatched[way.ID] = way.Access&access, true
		}
	}
	// A line with another ID is another road, unless some roads have no ID.
	hasAllIDs := !hasCompiledRoads && !slices.ContainsFunc(c.builder.Ways, func(way graph.Way) bool { return way.ID == 0 })
	for _, next := range c.records {
		if isMatched[next.id] {
			c.doubts = append(c.doubts, next.matched...)
		} else if (next.collection < 0 || c.roadCounts[next.collection] == 0) && (!next.hasGeometry || !hasAllIDs) {
			c.doubts = append(c.doubts, next.unmatched...)
		}
	}
}

// findLooseWays sets c.looseWays for the ways that may have been laid over the map: those that join no road
// at either end, and the closed ones of any collection but the largest. Different IDs mean different roads.
func (c *checker) findLooseWays(matcher *graph.Matcher) {
	var mainIDs map[uint32]bool
	c.doubts.VisitShapes(func(kind graph.ShapeKind, _ geo.Box) bool { return kind == graph.ShapeLine }, func(s *graph.Shape) {
		d, _ := decodeDoubt(s)
		if d.condition != conditionLooseWay {
			return
		}
		way := c.builder.Ways[d.index]
		isAdded := way.Document != c.builder.MainDocument
		if isAdded && way.ID != 0 && mainIDs == nil {
			mainIDs = map[uint32]bool{}
			for _, other := range c.builder.Ways {
				if other.Document == c.builder.MainDocument {
					mainIDs[other.ID] = true
				}
			}
		}
		if way.Flags&graph.IsTentative != 0 && c.hasClasses || way.ID != 0 && (!isAdded || !mainIDs[way.ID] && !mainIDs[0]) ||
			c.builder.IsExactCopy(d.index) {
			return
		}
		isDetached := matcher.CountSegmentsAt(s.Positions[0]) <= 1 &&
			matcher.CountSegmentsAt(s.Positions[len(s.Positions)-1]) <= 1
		switch {
		case d.reach == reachRoad:
			if matcher.CopiesRestrictedRoad(s.Positions) {
				c.looseWays[d.index] = graph.CopyTolerance
			}
		case !isDetached && (!isAdded || !isClosedByTags(way.Style) && d.access != 0):
		case !isAdded && c.roadCounts[way.Document] >= minMapRoadCount,
			matcher.FollowsLine(s.Positions, graph.CopyTolerance, true):
			// A map has parallel roads, and the rounded copy of one road is no copy of its neighbour.
			c.looseWays[d.index] = graph.CopyTolerance
		default:
			c.looseWays[d.index] = graph.PositionTolerance
		}
	})
}
