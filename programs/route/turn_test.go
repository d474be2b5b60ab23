package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// encodeRestriction takes members as "role:type:ref" and tags as "key=value,key=value".
func encodeRestriction(members, tags string) string {
	text := `<relation id="1">`
	for _, member := range strings.Fields(members) {
		parts := strings.Split(member, ":")
		text += fmt.Sprintf(`<member role=%q type=%q ref=%q/>`, parts[0], parts[1], parts[2])
	}
	for pair := range strings.SplitSeq(tags+",type=restriction", ",") {
		key, value, _ := strings.Cut(pair, "=")
		text += fmt.Sprintf(`<tag k=%q v=%q/>`, key, value)
	}
	return text + "</relation>"
}

func encodeWay(id, from, to int) string {
	return fmt.Sprintf(`<way id="%d"><nd ref="%d"/><nd ref="%d"/><tag k="highway" v="primary"/></way>`, id, from, to)
}

func TestTurnRestrictions(t *testing.T) {
	// Ways 1 to 3 lead from west to east. Way 4 is a short dead end at node 2.
	roads := `<osm><node id="1" lon="0" lat="0"/><node id="2" lon="0.001" lat="0"/><node id="3" lon="0.003" lat="0"/>
		<node id="4" lon="0.004" lat="0"/><node id="5" lon="0.001" lat="-0.0002"/>` + encodeWay(1, 1, 2) + encodeWay(2, 3, 2) + encodeWay(3, 3, 4) + encodeWay(4, 2, 5)
	const straight, right = "from:way:1 via:node:2 to:way:2", "from:way:1 via:node:2 to:way:4"
	for _, test := range []struct{ members, tags, restrictedProfiles string }{
		{straight, "restriction=no_straight_on", "truck car"},
		{straight, "restriction=only_straight_on", ""},
		{right, "restriction=no_right_turn", ""},
		{right, "restriction=only_right_turn", "truck car"},
		{right, "restriction=other", "truck car"},
		{straight, "note=no value", "truck car"},
		{straight, "restriction=no_right_turn_on_red", ""},
		{straight, "restriction=no_straight_on,except=psv; hgv", "car"},
		{straight, "restriction=no_straight_on,except=motorcar", "truck"},
		{straight, "restriction=no_straight_on,restriction:hgv=none", "car"},
		{straight, "restriction=no_straight_on,restriction:conditional=none @ Su", "truck car"},
		{straight, "restriction=no_straight_on,type=restriction:hgv", "truck"},
		{straight, "restriction:hgv=no_straight_on", "truck"},
		{straight, "restriction:foot=no_straight_on", "foot"},
		{straight, "restriction:bicycle=no_straight_on", ""},
		{straight, "restriction:conditional=no_straight_on @ (Mo-Fr 07:00-09:00; Sa)", "truck car"},
		{straight, "restriction:conditional=no_straight_on @ (length>6)", "truck"},
		{"from:way:2 via:node:2 to:way:1", "restriction=no_straight_on", ""},
		{"from:way:1 via:node:2 to:way:1", "restriction=no_u_turn", ""},
		{"from:way:4 " + straight, "restriction=no_entry", "truck car"},
		{right + " to:way:2", "restriction=no_exit", "truck car"},
		{"from:way:1 via:way:2 to:way:3", "restriction=no_straight_on", "truck car"},
		{"from:way:4 via:way:2 to:way:3", "restriction=no_straight_on", ""},
		{"from:way:1 to:way:2", "restriction=no_straight_on", "truck car"},
		{"from:way:1 via:node:2", "restriction=no_left_turn", "truck car"},
		{"via:node:2 to:way:2", "restriction=no_left_turn", "truck car"},
		{"from:way:1 via:node:2 to:way:99", "restriction=only_left_turn", "truck car"},
		{"from:way:1 via:node:2 to:way:99", "restriction=no_left_turn", ""},
	} {
		for _, profileName := range []string{"truck", "car", "foot"} {
			expectedSteps := float64(directSteps)
			if strings.Contains(test.restrictedProfiles, profileName) {
				expectedSteps = detourSteps
			}
			input := fmt.Appendf(encodeRequest(west, east, detourRoad), `%s%s</osm>{"profile":%q}`, roads, encodeRestriction(test.members, test.tags), profileName)
			expectSteps(t, fmt.Sprint(test, " by ", profileName), input, expectedSteps)
		}
	}
	export := roads + encodeRestriction(straight, "restriction=no_straight_on") + "</osm>"
	expectSteps(t, "endpoints inside the segments of a repeated export", append(encodeRequest(point{0.0005, 0}, point{0.002, 0}, detourRoad), export+export...), 10.5)
}

func TestTurnRestrictionFormats(t *testing.T) {
	encodeMember := func(geometryType, coordinates, properties, role string) string {
		return encodeFeature(geometryType, coordinates, properties+`,"@relations":[{"role":"`+role+`","rel":9,"reltags":{"type":"restriction","restriction":"no_straight_on"}}]`)
	}
	for name, export := range map[string]string{
		"Overpass out geom": `{"elements":[{"type":"relation","id":9,"tags":{"type":"restriction","restriction":"no_straight_on"},"members":[
			{"type":"way","ref":1,"role":"from","geometry":[]},{"type":"node","ref":2,"role":"via","lat":0,"lon":0.002},{"type":"way","ref":2,"role":"to"}]},
			{"type":"way","id":1,"geometry":[{"lat":0,"lon":0},{"lat":0,"lon":0.002}],"tags":{"highway":"primary"}},
			{"type":"way","id":2,"geometry":[{"lat":0,"lon":0.002},{"lat":0,"lon":0.004}],"tags":{"highway":"primary"}}]}`,
		"overpass-turbo": encodeCollection(encodeMember("LineString", "[[0,0],[0.002,0]]", `"@id":"way/1","highway":"primary"`, "from"),
			encodeMember("LineString", "[[0.002,0],[0.002,0],[0.004,0]]", `"@id":"way/2","highway":"primary"`, "to"), encodeMember("Point", "[0.002,0]", `"@id":"node/2"`, "via")),
	} {
		expectSteps(t, name+" to the east", append(encodeRequest(west, east, detourRoad), export...), detourSteps)
		expectSteps(t, name+" to the west", append(encodeRequest(east, west, detourRoad), export...), directSteps)
	}
}

type gridRestriction struct {
	nodes       []int
	isMandatory bool
}

// isViolatedBy examines the last step of walk.
func (r gridRestriction) isViolatedBy(walk []int) bool {
	last := len(walk) - 1
	for length := 2; length < len(r.nodes); length++ {
		isFollowed := walk[last] == r.nodes[length]
		if slices.Equal(walk[last-length:last], r.nodes[:length]) && (r.isMandatory && !isFollowed || !r.isMandatory && isFollowed && length == len(r.nodes)-1) {
			return true
		}
	}
	return false
}

// checkRestrictedGrid compares a route across a grid with a breadth-first search whose states are the last five nodes.
func checkRestrictedGrid(t *testing.T, seed uint64, side, restrictionCount int) (hasRoute bool) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	input, neighbours := []byte("<osm>"), make([][]int, side*side)
	getWayID := func(a, b int) int { return min(a, b)*side*side + max(a, b) }
	for node := range neighbours {
		input = fmt.Appendf(input, `<node id="%d" lon="%v" lat="%v"/>`, node, float64(node%side)/1000, float64(node/side)/1000)
		for _, next := range []int{node + 1, node + side} {
			if next < side*side && (next%side > 0 || next == node+side) {
				neighbours[node], neighbours[next] = append(neighbours[node], next), append(neighbours[next], node)
				input = append(input, encodeWay(getWayID(node, next), node, next)...)
			}
		}
	}
	restrictionsByNode := map[int][]gridRestriction{}
	for range restrictionCount {
		nodes, members := []int{random.IntN(side * side)}, []string{}
		for length := 3 + random.IntN(3); len(nodes) < length; {
			last := nodes[len(nodes)-1]
			candidates := slices.DeleteFunc(slices.Clone(neighbours[last]), func(node int) bool { return slices.Contains(nodes, node) })
			if len(candidates) == 0 {
				break
			}
			next := candidates[random.IntN(len(candidates))]
			nodes, members = append(nodes, next), append(members, fmt.Sprint("way:", getWayID(last, next)))
		}
		restriction, tags := gridRestriction{nodes, random.IntN(4) == 0}, "restriction=no_left_turn"
		if restriction.isMandatory {
			tags = "restriction=only_left_turn"
		}
		for _, node := range nodes {
			restrictionsByNode[node] = append(restrictionsByNode[node], restriction)
		}
		input = append(input, encodeRestriction("from:"+strings.Join(members[:len(members)-1], " via:")+" to:"+members[len(members)-1], tags)...)
	}
	queue, expectedSteps := [][5]int{{-1, -1, -1, -1, 0}}, noRoute
	for stepCounts := map[[5]int]int{}; len(queue) > 0 && expectedSteps == noRoute; queue = queue[1:] {
		walk := queue[0]
		if walk[4] == side*side-1 {
			expectedSteps = stepCounts[walk]
		}
		for _, node := range neighbours[walk[4]] {
			next := [5]int{walk[1], walk[2], walk[3], walk[4], node}
			if node != walk[3] && stepCounts[next] == 0 && !slices.ContainsFunc(restrictionsByNode[walk[4]], func(r gridRestriction) bool { return r.isViolatedBy(next[:]) }) {
				stepCounts[next], queue = stepCounts[walk]+1, append(queue, next)
			}
		}
	}
	corner := float64(side-1) / 1000
	expectSteps(t, fmt.Sprint("seed ", seed), slices.Concat(input, []byte("</osm>"), encodeRequest(west, point{corner, corner})), float64(expectedSteps))
	return expectedSteps != noRoute
}

func TestRandomTurnRestrictions(t *testing.T) {
	for seed := range 300 {
		checkRestrictedGrid(t, uint64(seed), 3+seed%3, seed/4)
	}
}

func TestManyTurnRestrictions(t *testing.T) {
	if !checkRestrictedGrid(t, 1, 70, 5000) {
		t.Error("the network has no route, so the search ended early")
	}
}
