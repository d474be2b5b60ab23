package main

import "fmt"

// crossesAntimeridian reports whether the short way from a to b does. GeoJSON draws the long way (RFC 7946, 3.1.9).
func crossesAntimeridian(a, b position) bool {
	x, _ := b.subtract(a)
	return max(x, -x) > 180*unitsPerDegree
}

// checkAntimeridianCuts refuses an uncut segment, whose length would be that of the short way and whose floods those of the long way.
func (n *network) checkAntimeridianCuts() error {
	for vertex, flags := range n.flags {
		if flags&(segmentRoad|segmentFloodLine|segmentFloodEdge) == 0 {
			continue
		}
		if a, b := n.positions[vertex], n.positions[vertex+1]; crossesAntimeridian(a, b) {
			return fmt.Errorf("the segment from %s to %s spans more than 180 degrees of longitude; cut its line or polygon in two at the antimeridian", a.appendJSON(nil), b.appendJSON(nil))
		}
	}
	return nil
}

// cutAtAntimeridian splits path where it passes between the longitudes 180 and -180. Each line has two positions at least.
func cutAtAntimeridian(path []position) (lines [][]position) {
	first := 0
	for end := 1; end <= len(path); end++ {
		if end < len(path) && !crossesAntimeridian(path[end-1], path[end]) {
			continue
		}
		if end-first > 1 {
			lines = append(lines, path[first:end])
		}
		first = end
	}
	if lines == nil {
		return [][]position{{path[0], path[0]}}
	}
	return lines
}
