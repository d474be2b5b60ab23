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
	// modes are the modes of travel that include the profile, from general to specific.
	modes []string
	// lighterModes are those whose restrictions apply to the profile, and whose permissions do not.
	lighterModes []string
	roadClasses  map[string]bool
	isVehicle    bool
	// A road's limits must be at least these, in tonnes and metres.
	dimensions [dimensionUnknown]float64
}

const streetClasses = `trunk trunk_link primary primary_link secondary secondary_link tertiary tertiary_link
	unclassified residential living_street service track track_grade1 track_grade2 track_grade3 `

var vehicleClasses = makeSet(streetClasses + "motorway motorway_link")

// profiles has the default first.
var profiles = [...]profile{
	{
		name: "truck", aliases: []string{"vehicle", "drive", "driving"}, roadClasses: vehicleClasses,
		modes: []string{"vehicle", "motor_vehicle", "hgv", "truck", "trucks", "lorry"}, lighterModes: []string{"motorcar", "goods"},
		isVehicle:  true,
		dimensions: [...]float64{dimensionWeight: 7.5, dimensionAxleLoad: 5, dimensionHeight: 3, dimensionWidth: 2.3, dimensionLength: 8, dimensionAxleCount: 2},
	},
	{
		name: "car", roadClasses: vehicleClasses,
		modes:      []string{"vehicle", "motor_vehicle", "motorcar"},
		isVehicle:  true,
		dimensions: [...]float64{dimensionWeight: 2.5, dimensionAxleLoad: 1.5, dimensionHeight: 2, dimensionWidth: 1.9, dimensionLength: 5, dimensionAxleCount: 2},
	},
	{
		name: "foot", aliases: []string{"walk", "walking", "pedestrian"},
		roadClasses: makeSet(streetClasses + "track_grade4 track_grade5 road path footway pedestrian steps cycleway bridleway corridor platform"),
		modes:       []string{"foot"},
	},
}

var (
	// openBarriers do not stop a vehicle unless an access tag says so.
	openBarriers = makeSet("no gate lift_gate swing_gate sliding_gate entrance cattle_grid toll_booth border_control checkpoint sally_port arch kerb")
	// solidBarriers also stop a person on foot.
	solidBarriers      = makeSet("yes wall fence hedge retaining_wall city_wall ditch debris")
	surfaceKeys        = makeSet("4wd_only smoothness surface tracktype")
	roughSurfaces      = []string{"horrible", "grade4", "grade5", "mud", "water"}
	drivableSmoothness = makeSet("excellent very_good good intermediate bad very_bad")
	// roadsideBarriers run along a road that has them as its own tag.
	roadsideBarriers = makeSet("cable_barrier guard_rail guardrail handrail noise_barrier retaining_wall")
	// roadsideParts are suffixes of surfaceKeys that describe no carriageway.
	roadsideParts = makeSet("cycleway foot footway parking shoulder sidewalk verge")
	// roadblocks close a road that has them as its own tag.
	roadblocks         = makeSet("yes block debris log roadblock")
	restrictionPhrases = []string{"4x4 only", "4wd only", "cars only", "foot only", "light vehicles", "no truck", "no lorr", "no heavy", "no vehicle", "weak bridge", "weight limit", "t max"}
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

// isRoughSurface reports whether any value of a key in surfaceKeys fits no vehicle profile, under any condition or in any lane.
func isRoughSurface(name, values string) bool {
	if name == "surface" || name == "tracktype" {
		return containsAny(values, roughSurfaces)
	}
	for _, clause := range splitClauses(strings.ReplaceAll(values, "|", ";")) {
		value, _, _ := strings.Cut(clause, "@")
		if name == "smoothness" && !areAllIn(value, drivableSmoothness) || name == "4wd_only" && !areAllIn(value, falseValues) {
			return true
		}
	}
	return false
}

// excludesVehicles reports whether a tag describes a surface or a use that no vehicle profile fits.
func excludesVehicles(candidate tag) bool {
	if name, suffix, _ := strings.Cut(candidate.key, ":"); surfaceKeys[name] {
		return !hasWord(suffix, unrelatedQualifiers, roadsideParts) && isRoughSurface(name, candidate.value)
	}
	switch candidate.key {
	case "barrier":
		return roadblocks[candidate.value]
	case "note", "notes", "description", "comment":
		return containsAny(candidate.value, restrictionPhrases)
	case "area":
		return trueValues[candidate.value]
	case "service":
		return candidate.value == "emergency_access"
	}
	return false
}

// getRoadDirections returns the open directions of a line for all profiles. A line with no class suits every profile.
func getRoadDirections(tags tagList, class string) (flags vertexFlags) {
	if tags.isImpassable() {
		return 0
	}
	rules, isRough, junction := appendRules(make([]rule, 0, 8), tags), slices.ContainsFunc(tags, excludesVehicles), tags.getValue("junction")
	for index := range profiles {
		p, impliedDirections := &profiles[index], segmentOpen
		if p.isVehicle && (junction == "roundabout" || junction == "circular" || strings.HasPrefix(class, "motorway")) {
			impliedDirections = segmentForward
		}
		directions, isExplicit := p.applyRules(rules, impliedDirections)
		isSuitable := (class == "" || areAllIn(class, p.roadClasses)) && (!p.isVehicle || !isRough)
		if !p.isVehicle && (vehicleClasses[class] && !isSuitable || trueValues[tags.getValue("motorroad")]) {
			isSuitable = isExplicit
		}
		if isSuitable && (isExplicit || roadsideBarriers[tags.getValue("barrier")] || !p.isStoppedByBarrier(tags)) {
			flags |= directions << (2 * index)
		}
	}
	return flags
}

// isStoppedByBarrier reports whether the tag "barrier" of a point or a road stops p, unless an access tag permits p.
func (p *profile) isStoppedByBarrier(tags tagList) bool {
	kind := tags.getValue("barrier")
	if kind == "" || !p.isVehicle {
		return solidBarriers[kind]
	}
	height := tags.getValue("maxheight")
	hasClearance := kind == "height_restrictor" && height != "" && !absentLimits[height]
	return !openBarriers[kind] && !hasClearance || kind == "kerb" && tags.getValue("kerb") == "raised"
}

// getBlockedProfiles returns a bit for each profile that cannot pass a point.
func getBlockedProfiles(tags tagList) (mask uint8) {
	if tags.isImpassable() {
		return 1<<len(profiles) - 1
	}
	rules, isRough := appendRules(make([]rule, 0, 8), tags), slices.ContainsFunc(tags, excludesVehicles)
	for index := range profiles {
		p := &profiles[index]
		directions, isExplicit := p.applyRules(rules, segmentOpen)
		if directions != segmentOpen || p.isStoppedByBarrier(tags) && !isExplicit || p.isVehicle && isRough {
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
