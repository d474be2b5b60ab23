package roadmap

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/source"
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
var profiles = [graph.ProfileCount]profile{
	{
		name: "truck", aliases: []string{"vehicle", "drive", "driving"}, roadClasses: vehicleClasses,
		modes:        []string{"vehicle", "motor_vehicle", "hgv", "truck", "trucks", "lorry"},
		lighterModes: []string{"motorcar", "goods"},
		isVehicle:    true,
		dimensions: [...]float64{dimensionWeight: 7.5, dimensionAxleLoad: 5, dimensionHeight: 3, dimensionWidth: 2.3,
			dimensionLength: 8, dimensionAxleCount: 2},
	},
	{
		name: "car", roadClasses: vehicleClasses,
		modes:     []string{"vehicle", "motor_vehicle", "motorcar"},
		isVehicle: true,
		dimensions: [...]float64{dimensionWeight: 2.5, dimensionAxleLoad: 1.5, dimensionHeight: 2, dimensionWidth: 1.9,
			dimensionLength: 5, dimensionAxleCount: 2},
	},
	{
		name: "foot", aliases: []string{"walk", "walking", "pedestrian"},
		roadClasses: makeSet(streetClasses + "track_grade4 track_grade5 road path footway pedestrian steps cycleway bridleway corridor platform"),
		modes:       []string{"foot"},
	},
}

var (
	// openBarriers do not stop a vehicle unless an access tag says so.
	openBarriers = makeSet(`no gate lift_gate swing_gate sliding_gate entrance cattle_grid toll_booth border_control
		checkpoint sally_port arch kerb`)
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
	roadblocks = makeSet("yes block debris log roadblock")
)

// FindProfile returns the index of the profile with a name in lowercase.
func FindProfile(name string) (int, error) {
	index := slices.IndexFunc(profiles[:], func(p profile) bool { return p.name == name || slices.Contains(p.aliases, name) })
	if index < 0 {
		return 0, fmt.Errorf(`the profile is %.40q; expected "truck", "car" or "foot"`, name)
	}
	return index, nil
}

// GetProfileName returns the name of the profile with an index.
func GetProfileName(index int) string { return profiles[index].name }

// areAllIn reports whether each of the semicolon-separated values is in set.
func areAllIn(values string, set map[string]bool) bool {
	for value := range strings.SplitSeq(values, ";") {
		if !set[strings.TrimSpace(value)] {
			return false
		}
	}
	return true
}

// isRoughSurface reports whether any value of a key in surfaceKeys fits no vehicle profile, under any condition or in
// any lane.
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
func excludesVehicles(candidate source.Tag) bool {
	if name, suffix, _ := strings.Cut(candidate.Key, ":"); surfaceKeys[name] {
		return !hasWord(suffix, unrelatedQualifiers, roadsideParts) && isRoughSurface(name, candidate.Value)
	}
	switch candidate.Key {
	case "barrier":
		return roadblocks[candidate.Value]
	case "area":
		return trueValues[candidate.Value]
	case "service":
		return candidate.Value == "emergency_access"
	}
	return false
}

// getSuitedProfiles returns the profiles that could use a road of class if no tag restricted it.
func getSuitedProfiles(class string) (mask graph.ProfileMask) {
	for index := range profiles {
		if class == "" || areAllIn(class, profiles[index].roadClasses) {
			mask |= 1 << index
		}
	}
	return mask
}

// getRoadAccess returns the directions that the rules among tags leave open. A line with no class suits every profile.
func getRoadAccess(tags source.Tags, class string) (access graph.Access) {
	rules, isRough, junction := appendRules(make([]rule, 0, 8), tags), slices.ContainsFunc(tags, excludesVehicles),
		tags.GetValue("junction")
	for index := range profiles {
		p, impliedDirections := &profiles[index], graph.BothDirections
		if p.isVehicle && (junction == "roundabout" || junction == "circular" || strings.HasPrefix(class, "motorway")) {
			impliedDirections = graph.Forward
		}
		directions, isExplicit := p.applyRules(rules, impliedDirections)
		isSuitable := (class == "" || areAllIn(class, p.roadClasses)) && (!p.isVehicle || !isRough)
		if !p.isVehicle && (vehicleClasses[class] && !isSuitable || trueValues[tags.GetValue("motorroad")]) {
			isSuitable = isExplicit
		}
		if isSuitable && (isExplicit || roadsideBarriers[tags.GetValue("barrier")] || !p.isStoppedByBarrier(tags)) {
			access |= directions << (2 * index)
		}
	}
	return access
}

// isStoppedByBarrier reports whether the tag "barrier" of a point or a road stops p, unless an access tag permits p.
func (p *profile) isStoppedByBarrier(tags source.Tags) bool {
	kind := tags.GetValue("barrier")
	if kind == "" || !p.isVehicle {
		return solidBarriers[kind]
	}
	height := tags.GetValue("maxheight")
	hasClearance := kind == "height_restrictor" && height != "" && !absentLimits[height]
	return !openBarriers[kind] && !hasClearance || kind == "kerb" && tags.GetValue("kerb") == "raised"
}

// getBlockedProfiles returns the profiles that the rules among tags stop at a point.
func getBlockedProfiles(tags source.Tags) (mask graph.ProfileMask) {
	rules, isRough := appendRules(make([]rule, 0, 8), tags), slices.ContainsFunc(tags, excludesVehicles)
	for index := range profiles {
		p := &profiles[index]
		directions, isExplicit := p.applyRules(rules, graph.BothDirections)
		if directions != graph.BothDirections || p.isStoppedByBarrier(tags) && !isExplicit || p.isVehicle && isRough {
			mask |= 1 << index
		}
	}
	return mask
}

// getLayer returns the layer of a bridge or tunnel, and 0 for a road on the ground.
func getLayer(tags source.Tags) int8 {
	var layer int8
	if bridge := tags.GetValue("bridge"); bridge != "" && !falseValues[bridge] {
		layer = 1
	} else if tunnel := tags.GetValue("tunnel"); tunnel != "" && !falseValues[tunnel] && tunnel != "building_passage" {
		layer = -1
	} else {
		return 0
	}
	explicit, _ := strconv.ParseInt(cmp.Or(tags.GetValue("layer"), "0"), 10, 8) // 0 if malformed
	return cmp.Or(int8(explicit), layer)
}
