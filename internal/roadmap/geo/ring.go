package geo

import "slices"

// IsRing reports whether a line is closed and can enclose an area.
func IsRing(line []Position) bool { return len(line) >= 4 && line[0] == line[len(line)-1] }

// MeasureSignedArea returns the area of a ring in square units, which is positive if it runs counterclockwise.
func MeasureSignedArea(ring []Position) (area float64) {
	for index := 2; index < len(ring); index++ {
		x1, y1 := ring[index-1].Subtract(ring[0])
		x2, y2 := ring[index].Subtract(ring[0])
		area += (float64(x1)*float64(y2) - float64(x2)*float64(y1)) / 2
	}
	return area
}

// isInRing applies the even-odd rule. A position on the ring may count as inside or outside.
func isInRing(p Position, ring []Position) (isInside bool) {
	for index, to := range ring[1:] {
		from := ring[index]
		isRising := to.Latitude > p.Latitude
		if isRising != (from.Latitude > p.Latitude) && isRising == (GetSide(p, from, to) > 0) {
			isInside = !isInside
		}
	}
	return isInside
}

// GroupRings returns a polygon for each outer ring, with the holes whose smallest enclosing ring it is.
// A hole that no ring encloses becomes a polygon of its own, so that a wrong orientation loses no area.
func GroupRings(outers, holes [][]Position) (polygons [][][]Position) {
	bounds, areas := make([]Box, len(outers)), make([]float64, len(outers))
	for index, ring := range outers {
		area := MeasureSignedArea(ring)
		polygons, bounds[index], areas[index] = append(polygons, [][]Position{ring}), ComputeBounds(ring), max(area, -area)
	}
	for _, hole := range holes {
		box, best := ComputeBounds(hole), -1
		// A hole may touch its outer ring, but not at the middle of an edge.
		sample := InterpolatePosition(hole[0], hole[1], 0.5)
		for index, ring := range outers {
			if bounds[index].Merge(box) == bounds[index] && (best < 0 || areas[index] < areas[best]) && isInRing(sample, ring) {
				best = index
			}
		}
		if best < 0 {
			polygons = append(polygons, [][]Position{hole})
		} else {
			polygons[best] = append(polygons[best], hole)
		}
	}
	return polygons
}

// JoinLines joins lines end to end, in any order and direction, until they are rings or nothing continues them.
func JoinLines(lines [][]Position) (joined [][]Position) {
	indexesByEnd := map[Position][]int{}
	for index, line := range lines {
		for _, end := range [...]Position{line[0], line[len(line)-1]} {
			indexesByEnd[end] = append(indexesByEnd[end], index)
		}
	}
	isUsed := make([]bool, len(lines))
	for first, line := range lines {
		if isUsed[first] {
			continue
		}
		isUsed[first] = true
		chain := slices.Clone(line)
		for !IsRing(chain) {
			end := chain[len(chain)-1]
			candidates := indexesByEnd[end]
			for len(candidates) > 0 && isUsed[candidates[0]] {
				candidates = candidates[1:]
			}
			indexesByEnd[end] = candidates
			if len(candidates) == 0 {
				break
			}
			isUsed[candidates[0]] = true
			chain = AppendLine(chain, lines[candidates[0]])
		}
		joined = append(joined, chain)
	}
	return joined
}

// AppendLine continues chain along line, which starts or ends at the last position of chain.
func AppendLine(chain, line []Position) []Position {
	last := len(chain) - 1
	isReversed := line[0] != chain[last]
	chain = append(chain[:last], line...)
	if isReversed {
		slices.Reverse(chain[last:])
	}
	return chain
}
