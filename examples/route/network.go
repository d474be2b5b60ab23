package main

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"slices"
)

// maxSnapDistance is how far, in metres, the start or end may be from a road.
const maxSnapDistance = 1000

// segmentFlags describes the segment from a vertex to the next. It is zero at the end of a line.
type segmentFlags uint8

const (
	segmentForward segmentFlags = 1 << iota
	segmentBackward
	segmentFlooded
)

// network stores the vertices of all lines back to back, which needs no edge list.
type network struct {
	positions []position
	flags     []segmentFlags
}

func (n *network) addLine(line []position, flags segmentFlags) {
	// Growing by copying would fragment a job's memory, so a large network gets its final size at once.
	if len(n.positions) > maxRoadPositions/16 {
		n.positions = slices.Grow(n.positions, maxRoadPositions-len(n.positions))
		n.flags = slices.Grow(n.flags, maxRoadPositions-len(n.flags))
	}
	n.positions = append(n.positions, line...)
	for range line[1:] {
		n.flags = append(n.flags, flags)
	}
	n.flags = append(n.flags, 0)
}

func (n *network) blockArea(area *floodArea) {
	for vertex, flags := range n.flags {
		if flags&^segmentFlooded != 0 && area.touchesSegment(n.positions[vertex], n.positions[vertex+1]) {
			n.flags[vertex] = segmentFlooded
		}
	}
}

func (n *network) countFloodedSegments() (count int) {
	for _, flags := range n.flags {
		if flags == segmentFlooded {
			count++
		}
	}
	return count
}

// snappedPosition is a position on the segment that starts at vertex.
type snappedPosition struct {
	position position
	vertex   int32
	offset   float64 // metres from the requested position
}

// snapPosition finds the nearest position on a road. If that road is flooded, it
// does not choose a farther one, which could lie across the water.
func (n *network) snapPosition(target position, role string) (snappedPosition, error) {
	longitudeScale := math.Cos(float64(target.latitude) * radiansPerUnit)
	nearest, nearestScore := snappedPosition{vertex: -1}, math.Inf(1)
	for vertex, flags := range n.flags {
		if flags == 0 {
			continue
		}
		candidate := projectOntoSegment(target, n.positions[vertex], n.positions[vertex+1], longitudeScale)
		x, y := candidate.subtract(target)
		score := x*x*longitudeScale*longitudeScale + y*y
		if score < nearestScore || score == nearestScore && flags != segmentFlooded {
			nearest, nearestScore = snappedPosition{position: candidate, vertex: int32(vertex)}, score
		}
	}
	nearest.offset = measureDistance(target, nearest.position)
	switch {
	case nearest.vertex < 0:
		return nearest, fmt.Errorf(`"features" has no LineString, so the %s is on no road`, role)
	case nearest.offset > maxSnapDistance:
		return nearest, fmt.Errorf("the %s is %.0f m from the nearest road; the limit is %d m, and positions are [longitude, latitude]", role, nearest.offset, maxSnapDistance)
	case n.flags[nearest.vertex] == segmentFlooded:
		return nearest, fmt.Errorf("%w: the road nearest to the %s is flooded", errNoRoute, role)
	}
	return nearest, nil
}

// linkJunctions returns, for each vertex, the next one in a cycle of all vertices at its position.
func (n *network) linkJunctions(order []int32) []int32 {
	getKey := func(vertex int32) int64 {
		p := n.positions[vertex]
		if p.longitude == 180*unitsPerDegree {
			p.longitude = -p.longitude // GeoJSON cuts lines at the antimeridian
		}
		return int64(p.longitude)<<32 + int64(p.latitude)
	}
	for vertex := range order {
		order[vertex] = int32(vertex)
	}
	slices.SortFunc(order, func(a, b int32) int { return cmp.Compare(getKey(a), getKey(b)) })
	links := make([]int32, len(order))
	for index, vertex := range order {
		links[vertex] = vertex
		if index > 0 && getKey(order[index-1]) == getKey(vertex) {
			links[vertex], links[order[index-1]] = links[order[index-1]], vertex
		}
	}
	return links
}

// canTravel reports whether the segment at vertex may be followed from one of its positions to another.
func (n *network) canTravel(vertex int32, from, to position) bool {
	direction := segmentBackward
	if measureDistance(n.positions[vertex], from) < measureDistance(n.positions[vertex], to) {
		direction = segmentForward
	}
	return from == to || n.flags[vertex]&direction != 0
}

// findShortestPath is Dijkstra's algorithm. The path is nil if there is none.
func (n *network) findShortestPath(start, end snappedPosition) (path []position, distance float64) {
	const noVertex = -1
	predecessors := make([]int32, len(n.positions))
	junctionLinks := n.linkJunctions(predecessors)
	distances := slices.Repeat([]float64{math.Inf(1)}, len(n.positions))
	var queue vertexQueue
	relax := func(vertex, predecessor int32, distance float64) {
		if distance < distances[vertex] {
			distances[vertex], predecessors[vertex] = distance, predecessor
			heap.Push(&queue, queuedVertex{vertex, distance})
		}
	}
	for _, vertex := range []int32{start.vertex, start.vertex + 1} {
		if n.canTravel(start.vertex, start.position, n.positions[vertex]) {
			relax(vertex, noVertex, measureDistance(start.position, n.positions[vertex]))
		}
	}
	lastVertex, distance := int32(noVertex), math.Inf(1)
	if start.vertex == end.vertex && n.canTravel(start.vertex, start.position, end.position) {
		distance = measureDistance(start.position, end.position)
	}
	for len(queue) > 0 && queue[0].distance < distance {
		current := heap.Pop(&queue).(queuedVertex)
		vertex, here := current.vertex, n.positions[current.vertex]
		if current.distance > distances[vertex] {
			continue
		}
		if (vertex == end.vertex || vertex == end.vertex+1) && n.canTravel(end.vertex, here, end.position) {
			if total := current.distance + measureDistance(here, end.position); total < distance {
				lastVertex, distance = vertex, total
			}
		}
		relax(junctionLinks[vertex], vertex, current.distance)
		if n.flags[vertex]&segmentForward != 0 {
			relax(vertex+1, vertex, current.distance+measureDistance(here, n.positions[vertex+1]))
		}
		if vertex > 0 && n.flags[vertex-1]&segmentBackward != 0 {
			relax(vertex-1, vertex, current.distance+measureDistance(here, n.positions[vertex-1]))
		}
	}
	if math.IsInf(distance, 1) {
		return nil, 0
	}
	pathLength := 2
	for vertex := lastVertex; vertex != noVertex; vertex = predecessors[vertex] {
		pathLength++
	}
	path = append(make([]position, 0, pathLength), end.position)
	for vertex := lastVertex; vertex != noVertex; vertex = predecessors[vertex] {
		path = append(path, n.positions[vertex])
	}
	if path = slices.Compact(append(path, start.position)); len(path) == 1 {
		path = append(path, path[0]) // a LineString has two positions at least
	}
	slices.Reverse(path)
	return path, distance
}

type queuedVertex struct {
	vertex   int32
	distance float64
}

// vertexQueue is a heap.Interface, nearest vertex first.
type vertexQueue []queuedVertex

func (q *vertexQueue) Len() int           { return len(*q) }
func (q *vertexQueue) Less(i, j int) bool { return (*q)[i].distance < (*q)[j].distance }
func (q *vertexQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *vertexQueue) Push(element any)   { *q = append(*q, element.(queuedVertex)) }

func (q *vertexQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
