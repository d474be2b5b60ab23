package main

import (
	"container/heap"
	"math"
	"slices"
)

// findShortestPath is Dijkstra's algorithm between two vertices. The path is nil if there is none.
func (n *network) findShortestPath(start, end int32, junctionLinks []int32) (path []position, distance float64) {
	predecessors := make([]int32, len(n.positions))
	distances := slices.Repeat([]float64{math.Inf(1)}, len(n.positions))
	var queue vertexQueue
	relaxVertex := func(vertex, predecessor int32, distance float64) {
		if distance < distances[vertex] {
			distances[vertex], predecessors[vertex] = distance, predecessor
			heap.Push(&queue, queuedVertex{vertex, distance})
		}
	}
	// The search runs from end to start, so that the predecessors are in the order of travel.
	relaxVertex(end, end, 0)
	for len(queue) > 0 && queue[0].distance < distances[start] {
		current := heap.Pop(&queue).(queuedVertex)
		vertex, here := current.vertex, n.positions[current.vertex]
		if current.distance > distances[vertex] {
			continue
		}
		relaxVertex(junctionLinks[vertex], vertex, current.distance)
		if n.flags[vertex]&vertexBarrier != 0 && here != n.positions[end] {
			continue
		}
		if n.flags[vertex]&(segmentBackward|segmentFlooded) == segmentBackward {
			relaxVertex(vertex+1, vertex, current.distance+measureDistance(here, n.positions[vertex+1]))
		}
		if vertex > 0 && n.flags[vertex-1]&(segmentForward|segmentFlooded) == segmentForward {
			relaxVertex(vertex-1, vertex, current.distance+measureDistance(here, n.positions[vertex-1]))
		}
	}
	if math.IsInf(distances[start], 1) {
		return nil, 0
	}
	distance = distances[start]
	pathLength := 2
	for vertex := start; vertex != end; vertex = predecessors[vertex] {
		pathLength++
	}
	path = make([]position, 0, pathLength)
	for vertex := start; vertex != end; vertex = predecessors[vertex] {
		path = append(path, n.positions[vertex])
	}
	return slices.Compact(append(path, n.positions[end])), distance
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
