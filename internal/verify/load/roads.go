package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

const earthRadius = 6371008.8 // mean, in metres

// junction is a position in units of 10⁻⁵ degrees.
type junction struct{ longitude, latitude int }

func (j junction) String() string {
	return "[" + strconv.FormatFloat(float64(j.longitude)/1e5, 'f', -1, 64) + "," + strconv.FormatFloat(float64(j.latitude)/1e5, 'f', -1, 64) + "]"
}

// measureDistance returns metres, by the haversine formula.
func measureDistance(from, to junction) float64 {
	const radiansPerUnit = math.Pi / 180 / 1e5
	sinX, sinY := math.Sin(float64(to.longitude-from.longitude)*radiansPerUnit/2), math.Sin(float64(to.latitude-from.latitude)*radiansPerUnit/2)
	cosines := math.Cos(float64(from.latitude)*radiansPerUnit) * math.Cos(float64(to.latitude)*radiansPerUnit)
	return 2 * earthRadius * math.Asin(math.Sqrt(sinY*sinY+cosines*sinX*sinX))
}

// generateRoads returns GeoJSON of about size bytes and route's output for it. Two parallel roads are
// connected every 500 m, and between two connections one of them is flooded, so only one route exists.
// closuresVersion is empty if the job gets no closures.
func generateRoads(size int, closuresVersion string) (input, expectedOutput []byte) {
	drawJunctions := func(index int) (junctions [2]junction) {
		for side := range junctions {
			junctions[side] = junction{3470000 + 500*index + rand.IntN(100), -1960000 + 500*side + rand.IntN(100)}
		}
		return junctions
	}
	addRoad := func(from, to junction, isFlooded bool) {
		input = fmt.Appendf(input, `{"type":"Feature","properties":{"flooded":%t},"geometry":{"type":"LineString","coordinates":[%v,%v]}},`, isFlooded, from, to)
	}
	input = []byte(`{"type":"FeatureCollection","features":[`)
	previous, side, floodedCount := drawJunctions(0), 0, 0
	path := []junction{previous[side]}
	for floodedCount == 0 || len(input) < size {
		floodedCount++
		next, openSide := drawJunctions(floodedCount), rand.IntN(2)
		addRoad(previous[0], previous[1], false)
		addRoad(previous[0], next[0], openSide != 0)
		addRoad(previous[1], next[1], openSide != 1)
		if openSide != side {
			path = append(path, previous[openSide])
		}
		path, previous, side = append(path, next[openSide]), next, openSide
	}
	const pointFormat = `{"type":"Feature","properties":{"role":%q},"geometry":{"type":"Point","coordinates":%v}}`
	input = fmt.Appendf(input, pointFormat+","+pointFormat+"]}", "start", path[0], "end", path[len(path)-1])

	distance, positions := 0.0, []string{path[0].String()}
	for index, position := range path[1:] {
		distance, positions = distance+measureDistance(path[index], position), append(positions, position.String())
	}
	if closuresVersion != "" {
		closuresVersion = `,"closures_version":"` + closuresVersion + `"`
	}
	return input, fmt.Appendf(nil, `{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"distance_m":%v,"start_offset_m":0,"end_offset_m":0,`+
		`"flooded_segment_count":%d,"profile":"truck"%s},"geometry":{"type":"LineString","coordinates":[%s]}}]}`+"\n", math.Round(distance*10)/10, floodedCount, closuresVersion, strings.Join(positions, ","))
}
