package routing

import (
	"container/heap"
	"slices"
)

// A failure raises a cost instead of removing an edge, because an overloaded path is better than none.
const (
	// suspicionCost is for passing through a device that any of its neighbors suspects.
	suspicionCost = 1 << 12
	// failureCost is for a link that either end has reported as failed.
	failureCost = 1 << 20
)

// route is the cheapest way through the overlay to one device. Its zero value means that there is none.
type route struct {
	firstHop       *path
	cost, hopCount int32
}

func (r route) isConnected() bool { return r.firstHop != nil && r.cost < failureCost }

// routeTable is derived from the links and the advertisements when it is next needed.
type routeTable struct {
	isStale     bool
	routes      map[NodeID]route
	isSuspected map[NodeID]bool
}

func (r *Router) findRoute(id NodeID) route {
	if r.routes.isStale {
		r.routes = r.computeRoutes(r.id)
	}
	return r.routes.routes[id]
}

// isConnected reports whether working links lead to id.
func (r *Router) isConnected(id NodeID) bool { return r.findRoute(id).isConnected() }

type candidate struct {
	route
	id NodeID
}

// computeRoutes runs Dijkstra's algorithm without the device excluded.
// Ties depend on the order of the links, so devices spread over equal relays.
func (r *Router) computeRoutes(excluded NodeID) routeTable {
	routes, isSuspected := make(map[NodeID]route, len(r.table.entries)), map[NodeID]bool{}
	routes[r.id], routes[excluded] = route{}, route{}
	edges := make(map[NodeID][]edge, len(r.table.entries))
	for _, e := range r.table.entries {
		for _, uplink := range e.uplinks {
			edges[e.origin] = append(edges[e.origin], uplink)
			edges[uplink.neighbor] = append(edges[uplink.neighbor], edge{e.origin, uplink.cost})
		}
		for _, suspect := range e.suspects {
			isSuspected[suspect] = true
		}
	}
	var queue candidateHeap
	for _, p := range r.links {
		cost := int32(p.link.cost)
		if subject := r.table.find(p.id); p.isFailed || subject != nil && slices.Contains(subject.suspects, r.id) {
			cost += failureCost
			isSuspected[p.id] = true
		}
		heap.Push(&queue, candidate{route{firstHop: p, cost: cost, hopCount: 1}, p.id})
	}
	for len(queue) > 0 {
		nearest := heap.Pop(&queue).(candidate)
		if _, isKnown := routes[nearest.id]; isKnown {
			continue
		}
		routes[nearest.id] = nearest.route
		for _, next := range edges[nearest.id] {
			if _, isKnown := routes[next.neighbor]; isKnown || nearest.hopCount == MaxHopCount {
				continue
			}
			extended := route{nearest.firstHop, nearest.cost + int32(next.cost), nearest.hopCount + 1}
			if isSuspected[nearest.id] {
				extended.cost += suspicionCost
			}
			if (isSuspected[nearest.id] || isSuspected[next.neighbor]) && r.table.isLinkFailed(nearest.id, next.neighbor) {
				extended.cost += failureCost
			}
			heap.Push(&queue, candidate{extended, next.neighbor})
		}
	}
	return routeTable{routes: routes, isSuspected: isSuspected}
}

// candidateHeap implements heap.Interface, ordered by cost.
type candidateHeap []candidate

func (h *candidateHeap) Len() int           { return len(*h) }
func (h *candidateHeap) Less(i, j int) bool { return (*h)[i].cost < (*h)[j].cost }
func (h *candidateHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *candidateHeap) Push(value any)     { *h = append(*h, value.(candidate)) }

func (h *candidateHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
