package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// profile is a mode of travel. Its rules follow the meanings of OpenStreetMap's tags.
type profile struct {
	name    string
	aliases []string
	// accessKeys are the access tags that apply, from general to specific.
	accessKeys  []string
	roadClasses map[string]bool
	isVehicle   bool
	// A road's limits must be at least these, in tonnes and metres.
	weight, height, width float64
}

const streetClasses = `trunk trunk_link primary primary_link secondary secondary_link tertiary tertiary_link
	unclassified residential living_street service track track_grade1 track_grade2 track_grade3 `

var vehicleClasses = makeSet(streetClasses + "motorway motorway_link")

// profiles has the default first.
var profiles = [...]profile{
	{
		name: "truck", aliases: []string{"vehicle", "drive", "driving"}, roadClasses: vehicleClasses,
		accessKeys: []string{"access", "vehicle", "motor_vehicle", "motorcar", "goods", "hgv"},
		isVehicle:  true, weight: 7.5, height: 3, width: 2.3,
	},
	{
		name: "car", roadClasses: vehicleClasses,
		accessKeys: []string{"access", "vehicle", "motor_vehicle", "motorcar"},
		isVehicle:  true, weight: 2.5, height: 2, width: 1.9,
	},
	{
		name: "foot", aliases: []string{"walk", "walking", "pedestrian"},
		roadClasses: makeSet(streetClasses + "track_grade4 track_grade5 road path footway pedestrian steps cycleway bridleway corridor platform"),
		accessKeys:  []string{"access", "foot"},
	},
}

var (
	permittedAccess = makeSet("yes true 1 permissive designated destination delivery official public")
	// openBarriers do not stop a vehicle unless an access tag says so.
	openBarriers = makeSet("no gate lift_gate swing_gate sliding_gate entrance cattle_grid toll_booth border_control checkpoint sally_port arch kerb")
	// solidBarriers also stop a person on foot.
	solidBarriers = makeSet("yes wall fence hedge retaining_wall city_wall ditch debris")
	roughSurfaces = makeSet("horrible very_horrible grade4 grade5 mud")
)

func findProfile(name string) (int, error) {
	index := slices.IndexFunc(profiles[:], func(p profile) bool { return p.name == name || slices.Contains(p.aliases, name) })
	if index < 0 {
		return 0, fmt.Errorf(`the property "profile" is %.40q; expected "truck", "car" or "foot"`, name)
	}
	return index, nil
}

// areAllIn reports whether each of the semicolon-separated values is in set.
func areAllIn(values string, set map[string]bool) bool {
	for value := range strings.SplitSeq(values, ";") {
		if !set[strings.TrimSpace(value)] {
			return false
		}
	}
	return true
}

// isUnusable reports whether a tag closes a road or a point to every profile.
func isUnusable(candidate tag) bool {
	switch candidate.key {
	case "ford", "ice_road", "winter_road":
		return !falseValues[candidate.value]
	case "construction":
		return !falseValues[candidate.value] && candidate.value != "minor" && candidate.value != "widening"
	case "disused", "abandoned", "proposed", "destroyed", "collapsed", "locked":
		return trueValues[candidate.value]
	case "highway":
		return candidate.value == "ford"
	case "bridge", "damage", "status", "condition":
		return candidate.value == "collapsed" || candidate.value == "destroyed" || candidate.value == "low_water_crossing"
	case "smoothness":
		return candidate.value == "impassable"
	}
	return false
}

// excludesVehicle reports whether a tag describes a surface or a limit that does not fit p.
func (p *profile) excludesVehicle(candidate tag) bool {
	switch strings.TrimSuffix(candidate.key, ":physical") {
	case "smoothness", "tracktype", "surface":
		return roughSurfaces[candidate.value]
	case "4wd_only", "area":
		return trueValues[candidate.value]
	case "service":
		return candidate.value == "emergency_access"
	case "maxweight", "maxweightrating":
		return isLimitBelow(candidate.value, p.weight)
	case "maxheight":
		return isLimitBelow(candidate.value, p.height)
	case "maxwidth", "width":
		return isLimitBelow(candidate.value, p.width)
	}
	return false
}

// unitFactors converts to tonnes or metres. Other units count as 1.
var unitFactors = map[string]float64{"kg": 0.001, "lbs": 0.00045359, "st": 0.90718, "cm": 0.01, "ft": 0.3048, "'": 0.3048, `\"`: 0.0254, `"`: 0.0254}

// isLimitBelow compares a limit such as "3,5 t" or 9'6" with required. A limit with no number, such as "none", is not below.
func isLimitBelow(text string, required float64) bool {
	const digits = "0123456789.,"
	limit := 0.0
	for text != "" {
		rest := strings.TrimLeft(text, digits)
		number, err := strconv.ParseFloat(strings.Replace(text[:len(text)-len(rest)], ",", ".", 1), 64)
		if err != nil {
			break
		}
		text = strings.TrimLeftFunc(rest, func(character rune) bool { return !strings.ContainsRune(digits, character) })
		unit := strings.TrimSpace(rest[:len(rest)-len(text)])
		limit += number * cmp.Or(unitFactors[unit], 1)
		if unit != "'" {
			break
		}
	}
	return limit > 0 && limit < required
}

// getAccess returns the directions that the tags leave open to p, and whether a tag permits p by name.
// The most specific access tag decides. A conditional restriction always applies, since the time is unknown.
func (p *profile) getAccess(tags tagList) (directions vertexFlags, isExplicit bool) {
	var ranks [2]int // of the deciding tag, forward and backward
	directions, closed := segmentOpen, vertexFlags(0)
	for _, candidate := range tags {
		if isUnusable(candidate) || p.isVehicle && p.excludesVehicle(candidate) {
			return 0, false
		}
		mode, suffix, _ := strings.Cut(candidate.key, ":")
		modeIndex := slices.Index(p.accessKeys, mode)
		if modeIndex < 0 {
			continue
		}
		suffix, isConditional := strings.CutSuffix(suffix, "conditional")
		suffix = strings.TrimSuffix(suffix, ":")
		value, _, _ := strings.Cut(candidate.value, "@")
		isPermitted, rank := areAllIn(value, permittedAccess), 2*modeIndex+1+min(1, len(suffix))
		for side, name := range [...]string{"forward", "backward"} {
			direction := segmentForward << side
			switch {
			case suffix != "" && suffix != name:
			case isConditional && !isPermitted:
				closed |= direction
			case isConditional || rank < ranks[side]:
			case isPermitted:
				directions, ranks[side], isExplicit = directions|direction, rank, isExplicit || modeIndex > 0
			default:
				directions, ranks[side] = directions&^direction, rank
			}
		}
	}
	return directions &^ closed, isExplicit
}

// parseOneway returns the open directions for a value of "oneway".
func parseOneway(value string) (directions vertexFlags, isKnown bool) {
	switch {
	case trueValues[value]:
		return segmentForward, true
	case falseValues[value] || value == "alternating":
		return segmentOpen, true
	case value == "-1" || value == "-1.0" || value == "reverse":
		return segmentBackward, true
	}
	return 0, value == "reversible"
}

var geofabrikOnewayValues = map[string]string{"b": "no", "f": "yes", "t": "-1"}

// getOnewayDirections applies the explicit and implied one-way rules. An unknown value closes the road.
func (p *profile) getOnewayDirections(tags tagList, class string) vertexFlags {
	value, rank, directions := "no", -1, segmentOpen
	if junction := tags.getValue("junction"); p.isVehicle && (junction == "roundabout" || junction == "circular" || strings.HasPrefix(class, "motorway")) {
		value = "yes"
	}
	for _, candidate := range tags {
		mode, isOneway := strings.CutPrefix(candidate.key, "oneway")
		if !isOneway {
			continue
		}
		switch modeIndex := slices.Index(p.accessKeys, strings.TrimPrefix(mode, ":")); {
		case mode == ":conditional" && p.isVehicle:
			condition, _, _ := strings.Cut(candidate.value, "@")
			directions, _ = parseOneway(strings.TrimSpace(condition))
		case (modeIndex > 0 || mode == "" && p.isVehicle) && modeIndex >= rank:
			value, rank = candidate.value, modeIndex
		}
	}
	if rank < 0 && tags.getValue("fclass") != "" {
		value = cmp.Or(geofabrikOnewayValues[value], value)
	}
	explicit, _ := parseOneway(value)
	return directions & explicit
}

// getRoadDirections returns the open directions of a line for all profiles. A line with no class suits every profile.
func getRoadDirections(tags tagList, class string) (flags vertexFlags) {
	for index := range profiles {
		p := &profiles[index]
		directions, isExplicit := p.getAccess(tags)
		isSuitable := class == "" || areAllIn(class, p.roadClasses)
		if !p.isVehicle && (vehicleClasses[class] && !isSuitable || trueValues[tags.getValue("motorroad")]) {
			isSuitable = isExplicit
		}
		if isSuitable {
			flags |= directions & p.getOnewayDirections(tags, class) << (2 * index)
		}
	}
	return flags
}

// getBlockedProfiles returns a bit for each profile that cannot pass a point.
func getBlockedProfiles(tags tagList) (mask uint8) {
	kind := tags.getValue("barrier")
	for index := range profiles {
		p := &profiles[index]
		directions, isExplicit := p.getAccess(tags)
		isObstacle := solidBarriers[kind]
		if p.isVehicle {
			hasClearance := kind == "height_restrictor" && tags.getValue("maxheight") != ""
			isObstacle = kind != "" && !openBarriers[kind] && !hasClearance || kind == "kerb" && tags.getValue("kerb") == "raised"
		}
		if directions != segmentOpen || isObstacle && !isExplicit {
			mask |= 1 << index
		}
	}
	return mask
}

// getLayer returns the layer of a bridge or tunnel, and 0 for a road on the ground.
func getLayer(tags tagList) int8 {
	var layer int8
	if bridge := tags.getValue("bridge"); bridge != "" && !falseValues[bridge] {
		layer = 1
	} else if tunnel := tags.getValue("tunnel"); tunnel != "" && !falseValues[tunnel] && tunnel != "building_passage" {
		layer = -1
	} else {
		return 0
	}
	explicit, _ := strconv.ParseInt(cmp.Or(tags.getValue("layer"), "0"), 10, 8) // 0 if malformed
	return cmp.Or(int8(explicit), layer)
}
