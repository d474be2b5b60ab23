package roadmap

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
)

const (
	maxQuestionCount     = 30
	maxListedValueCount  = 8
	maxDoubtValueSize    = 120
	maxFeatureDoubtCount = 50
	// minMapRoadCount is the number of roads from which a collection without IDs is a map, which may have stray details.
	minMapRoadCount = 100
)

// Keys of the questions that are about no property.
const (
	geometryKey   = "geometry"
	overlapKey    = "overlap"
	collectionKey = "collection"
	boundsKey     = "bbox"
)

// cause is the reason for a question.
type cause uint8

const (
	causeNone cause = iota
	causeKey
	causeValue
	causeText
	// causeRemark is free text without a word that raises an alarm.
	causeRemark
	causeUnknownFeature
	causeHazard
	causeOverlap
	causeBarrier
	causeNoGeometry
	causeIncomplete
	causeSize
	causeCollection
	causeOffRoad
	causeOutside
	causeKind
)

// doubtTag is a property that the check does not understand.
type doubtTag struct {
	key, value string
	cause      cause
}

// reach says which roads a doubt concerns.
type reach uint8

const (
	// reachAll concerns every route.
	reachAll reach = iota
	// reachRoad concerns the road that is its shape.
	reachRoad
	// reachVicinity concerns the roads within the radius of its shape.
	reachVicinity
	// reachOverlap concerns the roads beside its shape, which may be a displaced copy of them.
	reachOverlap
)

// condition is a fact about the whole input without which a doubt does not arise.
type condition uint8

const (
	conditionNone condition = iota
	conditionHasClasses
	conditionLacksClasses
	// conditionLooseWay holds if the way may have been laid over the map.
	conditionLooseWay
	// conditionSmallCollection holds if the collection has fewer than minMapRoadCount roads. conditionStrayPoint
	// holds if the shape is also on no road.
	conditionSmallCollection
	conditionStrayPoint
)

// doubt is a feature whose effect on routes is unknown. It is stored as the text of a graph.Shape,
// because a table with an unknown column has one for each road.
type doubt struct {
	reach     reach
	condition condition
	// access has the directions that the feature certainly leaves open.
	access graph.Access
	// index is that of the way or the collection that condition is about.
	index   int
	feature string
	tags    []doubtTag
}

func (d *doubt) encode() []byte {
	data := binary.AppendUvarint([]byte{byte(d.reach), byte(d.condition), byte(d.access)}, uint64(d.index))
	data = geo.AppendBytes(data, d.feature)
	for _, tag := range d.tags[:min(len(d.tags), maxFeatureDoubtCount)] {
		data = geo.AppendBytes(geo.AppendBytes(append(data, byte(tag.cause)), tag.key),
			truncateText(tag.value, maxDoubtValueSize))
	}
	return data
}

// decodeDoubt returns the fields before the feature's description, and a decoder for readText.
func decodeDoubt(s *graph.Shape) (doubt, geo.Decoder) {
	decoder := geo.Decoder{Data: s.Text}
	d := doubt{reach: reach(decoder.ReadUint()), condition: condition(decoder.ReadUint()),
		access: graph.Access(decoder.ReadUint())}
	d.index = int(decoder.ReadUint())
	return d, decoder
}

func (d *doubt) readText(decoder geo.Decoder) {
	d.feature = string(decoder.ReadBytes())
	for decoder.HasData() {
		tag := doubtTag{cause: cause(decoder.ReadUint())}
		tag.key, tag.value = string(decoder.ReadBytes()), string(decoder.ReadBytes())
		d.tags = append(d.tags, tag)
	}
}

// addDoubt records d for each part of f, with the radius of reachVicinity.
func (c *checker) addDoubt(f *source.Feature, d doubt, radius float64) {
	if len(d.tags) == 0 {
		return
	}
	d.feature = f.Describe()
	if d.reach == reachAll || len(f.Parts) == 0 {
		d.reach = reachAll
		c.doubts.AddShape(graph.Shape{Text: d.encode()})
		return
	}
	text := d.encode()
	for _, part := range f.Parts {
		shape := graph.Shape{Kind: graph.ShapeLine, Radius: radius, Text: text, Positions: f.GetPositions(part)}
		if geo.IsRing(shape.Positions) && d.reach == reachVicinity {
			shape.Kind = graph.ShapePolygon
		}
		if part.Kind != source.Hole || d.reach != reachVicinity {
			c.doubts.AddShape(shape)
		}
	}
}

// doubtList has the doubts of an input, and the facts that their conditions refer to.
type doubtList struct {
	doubts graph.Shapes
	// hasClasses is set if any line has a road class. Lines of unknown kind are then no roads.
	hasClasses bool
	// looseWays has the distance in metres within which a loose way may copy a road.
	looseWays map[int]float64
	// roadCounts has the number of roads of each collection.
	roadCounts []int
	// ignoredKeys has those of "ignore_properties", which may follow the features that it is about.
	ignoredKeys map[string]bool
}

// findQuestions returns nil, or a *QuestionError for the doubts that concern the roads of matcher in the
// directions of access. Without a matcher, no doubt can be excluded. isRoute is set if matcher has only a route.
func (l *doubtList) findQuestions(matcher *graph.Matcher, access graph.Access, isRoute bool) error {
	var questions []Question
	var lastFeatures []string
	l.doubts.VisitShapes(nil, func(s *graph.Shape) {
		d, text := decodeDoubt(s)
		if d.access&access == access || !l.holdsCondition(d) || matcher != nil && !l.concernsRoads(matcher, d, s, isRoute) {
			return
		}
		d.readText(text)
		for _, tag := range d.tags {
			index := slices.IndexFunc(questions, func(question Question) bool { return question.Key == tag.key })
			outerKey, _, _ := strings.Cut(tag.key, ".")
			if l.ignoredKeys[tag.key] || l.ignoredKeys[outerKey] || index < 0 && len(questions) == maxQuestionCount {
				continue
			}
			if index < 0 {
				index, lastFeatures = len(questions), append(lastFeatures, "")
				questions = append(questions, Question{Key: tag.key, Feature: describeDoubt(d, s), Cause: tag.describeCause(),
					Answer: tag.describeAnswer()})
			}
			question := &questions[index]
			if lastFeatures[index] != d.feature {
				question.FeatureCount, lastFeatures[index] = question.FeatureCount+1, d.feature
			}
			if len(question.Values) < maxListedValueCount && !slices.Contains(question.Values, tag.value) {
				question.Values = append(question.Values, tag.value)
			}
		}
	})
	if len(questions) == 0 {
		return nil
	}
	for index := range questions {
		if question := &questions[index]; len(question.Values) > 1 {
			question.Cause += fmt.Sprintf(" (other values include %.40q)", question.Values[1:])
		}
	}
	return &QuestionError{questions}
}

func (l *doubtList) holdsCondition(d doubt) bool {
	switch d.condition {
	case conditionHasClasses:
		return l.hasClasses
	case conditionLacksClasses:
		return !l.hasClasses
	case conditionLooseWay:
		return l.looseWays[d.index] > 0
	case conditionSmallCollection, conditionStrayPoint:
		return l.roadCounts[d.index] < minMapRoadCount
	}
	return true
}

func (l *doubtList) concernsRoads(matcher *graph.Matcher, d doubt, s *graph.Shape, isRoute bool) bool {
	switch d.reach {
	case reachRoad:
		return !isRoute || matcher.UsesLine(s)
	case reachOverlap:
		if d.condition == conditionLooseWay {
			return matcher.FollowsLine(s.Positions, l.looseWays[d.index], true)
		}
		return matcher.FollowsLine(s.Positions, graph.PositionTolerance, false)
	case reachVicinity:
		if d.condition == conditionStrayPoint && len(s.Positions) == 1 &&
			matcher.MeasureRoadDistance(s.Positions[0], graph.BarrierTolerance) <= graph.BarrierTolerance {
			return false
		}
		_, isNear := matcher.ProbeVicinity(s, s.Radius)
		return isNear
	}
	return true
}

func describeDoubt(d doubt, s *graph.Shape) string {
	if len(s.Positions) == 0 || d.tags[0].cause == causeSize { // whose shape is a box around the feature
		return d.feature
	}
	return d.feature + " at " + s.Positions[0].String()
}

func (t doubtTag) describeCause() string {
	const shapefileKeySize = 10
	property := fmt.Sprintf("the property %.40q is %.60q", t.key, t.value)
	switch t.cause {
	case causeKey:
		if len(t.key) == shapefileKeySize && !strings.ContainsAny(t.key, ".:") {
			return property + ", and that key is unknown, perhaps because a shapefile has truncated it"
		}
		return property + ", and that key is unknown"
	case causeUnknownFeature:
		return "this " + t.value + " is neither part of a map nor marked, so it may be an obstacle"
	case causeOffRoad:
		return fmt.Sprintf("this Point has no radius and is more than %d m from every road, so it blocks none", graph.MaxPointOffset)
	case causeOutside:
		return "it is over 10 km outside the roads, which are within " + t.value + " (west, south, east, north), so it blocks none"
	case causeKind:
		return property + ", and that kind of feature is unknown, so it may be an obstacle"
	case causeHazard:
		return property + ", and roads lead through this hazard"
	case causeOverlap:
		return "this line runs beside a road with other restrictions, so it may be an inexact copy of that road"
	case causeBarrier:
		return property + ", and the feature is near a road but on none of its positions"
	case causeNoGeometry:
		return "it closes or restricts a road, but has no geometry and no ID of a road in the same input"
	case causeIncomplete:
		return property + ", and the input lacks some of the feature's nodes or members"
	case causeSize:
		return property + `, which may be the size of the closure or its unit; only a Point has a size, in metres under "radius_m"`
	case causeCollection:
		return fmt.Sprintf("the collection is marked or named as a flood or an obstacle by %.60q, and its features are not",
			t.value)
	}
	return property + ", which may close a road"
}

// quoteArgument quotes text for a POSIX shell if it needs that.
func quoteArgument(text string) string {
	if strings.Trim(text, "abcdefghijklmnopqrstuvwxyz0123456789_-.:=/@") == "" {
		return text
	}
	return "'" + strings.ReplaceAll(strings.Map(replaceControl, text), "'", `'\''`) + "'"
}

func replaceControl(character rune) rune {
	if character < ' ' || character >= 0x7f && character < 0xa0 {
		return ' '
	}
	return character
}

func (t doubtTag) describeAnswer() string {
	key, pair := quoteArgument(t.key), quoteArgument(t.key+"="+t.value)
	switch t.cause {
	case causeUnknownFeature:
		return fmt.Sprintf(`answer with --role closures if all geometries block, --closes %s if all such features do, or --ignore %[1]s; or give each "blocked": true or false`, pair)
	case causeOverlap:
		return `give it that road's positions or "blocked": true, or answer with --ignore ` + key
	case causeBarrier:
		return `move it onto the road, give it "blocked": true or false, or answer with --ignore ` + key
	case causeNoGeometry:
		return "draw it, or answer with --ignore " + pair
	case causeOffRoad:
		return `move it onto the road, give it "radius_m", or answer with --ignore ` + pair
	case causeOutside:
		return "check the signs and the order of its coordinates, or answer with --ignore " + key
	case causeIncomplete:
		return "export it whole, or answer with --ignore " + pair
	case causeSize:
		return "draw the whole area, or answer with --ignore " + key
	case causeCollection:
		return "answer with --role closures if all geometries block, or with --role roads"
	}
	return fmt.Sprintf("answer with --closes %s for each value that closes a road, and --ignore %s for the others", pair, key)
}
