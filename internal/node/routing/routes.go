package routing

import (
	"cmp"
	"container/heap"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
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
	routes      map[NodeID]route // nil until getRoutes needs them
	isSuspected map[NodeID]bool
	gateways    map[model.SiteID][]*advertisement // by ID
	// backbone has the gateways to which working links between gateways lead from this device.
	backbone map[NodeID]bool
}

// getIndex returns the table without its routes and its backbone, which a leaf seldom needs.
func (r *Router) getIndex() *routeTable {
	if r.routes.isStale {
		r.routes = r.computeIndex()
	}
	return &r.routes
}

func (r *Router) getRoutes() *routeTable {
	if r.getIndex().routes == nil {
		r.routes = r.computeRoutes(r.id)
	}
	return &r.routes
}

// computeIndex suspects a device on the word of one in its site, or of two others. One device behind a full
// uplink suspects all its neighbors, and each site would then leave the holes that it has punched to them.
func (r *Router) computeIndex() routeTable {
	index, reportCounts := routeTable{isSuspected: map[NodeID]bool{}, gateways: map[model.SiteID][]*advertisement{}}, map[NodeID]int{}
	for _, e := range r.table.entries {
		if e.role == roleGateway {
			index.gateways[e.site] = append(index.gateways[e.site], e.advertisement)
		}
		for _, suspect := range e.suspects {
			reportCounts[suspect]++
			if subject := r.table.find(suspect); subject == nil || subject.site == e.site || reportCounts[suspect] > 1 || !r.isOverlayLarge() {
				index.isSuspected[suspect] = true
			}
		}
	}
	for _, siblings := range index.gateways {
		slices.SortFunc(siblings, func(left, right *advertisement) int { return cmp.Compare(left.origin, right.origin) })
	}
	for _, p := range r.links {
		if !p.link.isToLeaf && r.isOwnLinkFailed(p) {
			index.isSuspected[p.id] = true
		}
	}
	return index
}

func (r *Router) isOwnLinkFailed(p *path) bool {
	subject := r.table.find(p.id)
	return p.isFailed || subject != nil && slices.Contains(subject.suspects, r.id)
}

// findRouteOrGateway returns the route to id or, for a leaf, to the nearest other gateway of its site.
func (r *Router) findRouteOrGateway(id NodeID) route { return r.findRouteIn(r.getRoutes(), id) }

func (r *Router) findRouteIn(routes *routeTable, id NodeID) route {
	best := routes.routes[id]
	site, isKnown := r.findSite(id)
	if !isKnown || r.table.find(id) != nil {
		return best
	}
	for _, gateway := range routes.gateways[site] {
		candidate := routes.routes[gateway.origin]
		if routes.isSuspected[gateway.origin] {
			candidate.cost += suspicionCost
		}
		if candidate.firstHop != nil && (best.firstHop == nil || candidate.cost < best.cost) {
			best = candidate
		}
	}
	return best
}

// isConnected reports whether working links lead to id, or to a gateway that stands for it.
func (r *Router) isConnected(id NodeID) bool {
	p := r.paths[id]
	return p != nil && p.link != nil && !p.isFailed || r.findRouteOrGateway(id).isConnected()
}

type candidate struct {
	route
	id NodeID
}

// computeRoutes runs Dijkstra's algorithm without the device excluded.
// Ties depend on the order of the links, so devices spread over equal relays.
func (r *Router) computeRoutes(excluded NodeID) routeTable {
	routes, isSuspected, gateways := make(map[NodeID]route, len(r.table.entries)), r.getIndex().isSuspected, r.getIndex().gateways
	// isReported holds the devices that any neighbor suspects.
	isReported := map[NodeID]bool{}
	routes[r.id], routes[excluded] = route{}, route{}
	edges := make(map[NodeID][]edge, len(r.table.entries))
	for _, e := range r.table.entries {
		for _, uplink := range e.uplinks {
			edges[e.origin] = append(edges[e.origin], uplink)
			edges[uplink.neighbor] = append(edges[uplink.neighbor], edge{e.origin, uplink.cost})
		}
		for _, suspect := range e.suspects {
			isReported[suspect] = true
		}
	}
	// A first hop must cost what it costs in the others' routes, or two neighbors may each route through the other.
	advertisedCosts := make(map[NodeID]uint8, len(edges[r.id]))
	for _, own := range edges[r.id] {
		advertisedCosts[own.neighbor] = min(cmp.Or(advertisedCosts[own.neighbor], own.cost), own.cost)
	}
	var queue candidateHeap
	for _, p := range r.links {
		if p.link.isToLeaf {
			continue
		}
		if r.role == roleWaiting && r.table.find(p.id) == nil {
			// Its contact may be a leaf.
			for _, gateway := range gateways[p.link.site] {
				edges[p.id] = append(edges[p.id], edge{gateway.origin, 1})
			}
		}
		cost := int32(cmp.Or(advertisedCosts[p.id], p.link.cost))
		if r.isOwnLinkFailed(p) {
			cost += failureCost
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
			if (isReported[nearest.id] || isReported[next.neighbor]) && r.table.isLinkFailed(nearest.id, next.neighbor) {
				extended.cost += failureCost
			}
			heap.Push(&queue, candidate{extended, next.neighbor})
		}
	}
	return routeTable{routes: routes, isSuspected: isSuspected, gateways: gateways, backbone: r.findBackbone(edges, isReported)}
}

// findBackbone starts at this device if it is a gateway, and otherwise at its own gateways.
func (r *Router) findBackbone(edges map[NodeID][]edge, isReported map[NodeID]bool) map[NodeID]bool {
	backbone := map[NodeID]bool{}
	var pending []NodeID
	addGateway := func(id NodeID) {
		if subject := r.table.find(id); !backbone[id] && subject != nil && subject.role == roleGateway {
			backbone[id], pending = true, append(pending, id)
		}
	}
	addGateway(r.id)
	for _, p := range r.links {
		if !p.isFailed && r.isOwnGateway(p.id) {
			addGateway(p.id)
		}
	}
	for index := 0; index < len(pending); index++ {
		id := pending[index]
		for _, next := range edges[id] {
			if !isReported[id] && !isReported[next.neighbor] || !r.table.isLinkFailed(id, next.neighbor) {
				addGateway(next.neighbor)
			}
		}
	}
	return backbone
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
