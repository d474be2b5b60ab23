package roadmap

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

// pixelSize is about 10 m.
const pixelSize = 900

// traceRing returns the outline of the pixels of a random blob around the origin, with a radius of about radius pixels.
func traceRing(random *rand.Rand, radius float64) (ring []geo.Position) {
	phases := [...]float64{random.Float64(), random.Float64(), random.Float64()}
	for step, count := 0, int(200*radius); step <= count; step++ {
		angle := 2 * math.Pi * float64(step%count) / float64(count)
		length := radius*(1+math.Sin(5*angle+6*phases[0])/5) + 2*math.Sin(math.Floor(radius/2)*angle+6*phases[1])
		p := geo.Position{Longitude: int32(length*math.Cos(angle)) * pixelSize,
			Latitude: int32(length*math.Sin(angle)) * pixelSize}
		if len(ring) == 0 || p != ring[len(ring)-1] {
			ring = append(ring, p)
		}
	}
	if phases[2] < 0.5 {
		slices.Reverse(ring)
	}
	return ring
}

// blockRoads returns which of the segments closures block.
func blockRoads(t *testing.T, roads [][]geo.Position, closures graph.Shapes) (*graph.Graph, []graph.SegmentMask) {
	builder := graph.Builder{MaxPositionCount: 2 * len(roads)}
	for _, road := range roads {
		if err := builder.AddWay(road, graph.Way{}, "", ""); err != nil {
			t.Fatal(err)
		}
	}
	g, err := builder.Build(0)
	if err != nil {
		t.Fatal(err)
	}
	matcher := graph.NewMatcher(g, graph.FullAccess)
	matcher.Block([]graph.Shapes{closures}, graph.AllProfiles)
	return g, matcher.Blocked
}

func TestSimplifiedAreaOnlyGrowsAndByAtMostItsLimit(t *testing.T) {
	for seed := range uint64(20) {
		random, limit := rand.New(rand.NewPCG(seed, 0)), growthLimits[seed%uint64(len(growthLimits))]
		outer, hole := traceRing(random, 60), traceRing(random, 20)
		area := graph.Shape{Kind: graph.ShapePolygon, Positions: slices.Concat(outer, hole),
			PartEnds: []int{len(outer), len(outer) + len(hole)}}
		grown := growPolygon(&area, limit)
		var before, after graph.Shapes
		before.AddShape(area)
		after.AddShape(grown)
		roads := make([][]geo.Position, 20_000)
		for index := range roads {
			p := area.Positions[random.IntN(len(area.Positions))]
			p = geo.Position{Longitude: p.Longitude + random.Int32N(12*pixelSize) - 6*pixelSize,
				Latitude: p.Latitude + random.Int32N(12*pixelSize) - 6*pixelSize}
			roads[index] = []geo.Position{p, {Longitude: p.Longitude + 1, Latitude: p.Latitude}}
		}
		g, wasBlocked := blockRoads(t, roads, before)
		_, isBlocked := blockRoads(t, roads, after)
		for edge := range wasBlocked {
			if wasBlocked[edge] == isBlocked[edge] {
				continue
			}
			p, nearest := g.Positions[g.Edges[edge].Nodes[0]], math.Inf(1)
			for index, to := range area.Positions[1:] {
				if _, distance := geo.NewPlane(p).FindNearest(area.Positions[index], to); index+1 != len(outer) {
					nearest = min(nearest, distance)
				}
			}
			if wasBlocked[edge] != 0 || nearest > limit+0.1 {
				t.Fatalf("seed %d: the road at %v, %.1f m from the outline, has changed to blocked = %v", seed, p, nearest,
					isBlocked[edge] != 0)
			}
		}
		if len(grown.Positions) > len(area.Positions)*3/4 {
			t.Errorf("seed %d: %d of %d positions remain at %v m", seed, len(grown.Positions), len(area.Positions), limit)
		}
	}
}

func TestOnlyLargeAreasAreSimplified(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var closures graph.Shapes
	for count := 1; count <= 300; count++ {
		closures.AddShape(graph.Shape{Kind: graph.ShapePolygon, Positions: traceRing(random, 100)})
		if count != 10 && count != 300 {
			continue
		}
		fitted, growth, err := fitClosures(closures)
		originalSize, _ := measureClosures(closures)
		if size, _ := measureClosures(fitted); err != nil || size > closureSizeTarget || growth > 0 != (count == 300) {
			t.Errorf("%d areas of %d bytes gave %d bytes, a growth of %v m and %v", count, originalSize, size, growth, err)
		}
	}
}
