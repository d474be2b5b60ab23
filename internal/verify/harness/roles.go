package harness

import (
	"math"
	"slices"
)

// isAttachedIndex spreads the members evenly over each site. A site's first node is a member.
func (c *Cluster) isAttachedIndex(index int) bool {
	offset := index / max(1, c.addresses.siteCount)
	return countAttached(offset+1, c.config.AttachedShare) > countAttached(offset, c.config.AttachedShare)
}

// countAttached rounds down, but not below a product that is whole in decimal arithmetic.
func countAttached(nodeCount int, attachedShare float64) int {
	return int(math.Floor(float64(nodeCount)*attachedShare + 1e-9))
}

// CountMembers returns how many of NodeCount nodes in one site are members.
func (c *Config) CountMembers() int { return c.NodeCount - countAttached(c.NodeCount, c.AttachedShare) }

// FilterMembers removes the attached devices from nodes.
func FilterMembers(nodes []*Node) []*Node {
	return slices.DeleteFunc(nodes, func(node *Node) bool { return node.IsAttached })
}

// ListRunningMembers returns the running nodes that are not attached, sorted by index.
func (c *Cluster) ListRunningMembers() []*Node { return FilterMembers(c.ListRunningNodes()) }

// PickMember returns a random running member, or nil.
func (c *Cluster) PickMember() *Node {
	if members := c.ShuffleNodes(c.ListRunningMembers()); len(members) > 0 {
		return members[0]
	}
	return nil
}

// PickShare returns share of the running members, but at least one, and then share of the attached devices.
func (c *Cluster) PickShare(share float64) []*Node {
	nodes := c.PickNodes(MaxNodeCount)
	members := FilterMembers(slices.Clone(nodes))
	attached := slices.DeleteFunc(nodes, func(node *Node) bool { return !node.IsAttached })
	memberCount := min(len(members), max(1, int(share*float64(len(members)))))
	return slices.Concat(members[:memberCount], attached[:int(share*float64(len(attached)))])
}

// CreateReplacements adds one node with an empty disk and the same role for each of victims, without starting them.
func (c *Cluster) CreateReplacements(victims []*Node) ([]*Node, error) {
	return c.createNodes(len(victims), func(offset, _ int) bool { return victims[offset].IsAttached })
}

// ShuffleEndpoints gives the endpoints new ranks. They are otherwise in the order of readiness, which depends on the role.
// Without attached devices it changes nothing.
func (c *Cluster) ShuffleEndpoints() {
	if c.config.AttachedShare == 0 {
		return
	}
	c.endpoints.mutex.Lock()
	defer c.endpoints.mutex.Unlock()
	endpoints := slices.Clone(c.endpoints.List())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.random.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	c.endpoints.endpoints.Store(&endpoints)
}
