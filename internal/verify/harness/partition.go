package harness

import (
	"context"
	"fmt"
	"slices"
)

// Direction selects the traffic that a partition drops.
type Direction uint8

// The values of Direction.
const (
	DropToMajority Direction = 1 << iota
	DropToMinority
	DropBothWays = DropToMajority | DropToMinority
)

func (d Direction) String() string {
	return [...]string{"", "traffic to the majority", "traffic to the minority", "traffic both ways"}[d]
}

// Partition splits the nodes of a cluster in two.
type Partition struct {
	direction  Direction
	isMinority map[int]bool // by node index
	// reservedCount is the number of node indexes that the drop filters cover.
	reservedCount                        int
	minorityAddresses, majorityAddresses []string
}

// PlanPartition returns a partition that puts minority on one side and all other
// existing nodes on the other. Each of the next spareCount nodes to be created is
// assigned a side in the same proportion, so that the filters already name it.
func (c *Cluster) PlanPartition(minority []*Node, direction Direction, spareCount int) *Partition {
	minorityShare := float64(len(minority)) / float64(len(c.ListRunningNodes()))
	existingCount := len(c.ListNodes())
	partition := &Partition{direction: direction, isMinority: map[int]bool{}, reservedCount: min(existingCount+spareCount, MaxNodeCount)}
	for _, node := range minority {
		partition.isMinority[node.Index] = true
	}
	for spare := range spareCount {
		if int(float64(spare+1)*minorityShare) > int(float64(spare)*minorityShare) {
			partition.isMinority[existingCount+spare] = true
		}
	}
	for index := range partition.reservedCount {
		side := &partition.majorityAddresses
		if partition.isMinority[index] {
			side = &partition.minorityAddresses
		}
		*side = append(*side, c.addresses.getMeshAddress(index))
	}
	return partition
}

// IsMinority reports whether node is on the minority side. The partition may be nil.
func (p *Partition) IsMinority(node *Node) bool { return p != nil && p.isMinority[node.Index] }

// ListIndexes returns the node indexes of each side, those of future nodes included.
func (p *Partition) ListIndexes() (minority, majority []int) {
	for index := range p.reservedCount {
		if p.isMinority[index] {
			minority = append(minority, index)
		} else {
			majority = append(majority, index)
		}
	}
	return minority, majority
}

// FilterMajority removes the minority's nodes from nodes.
func (p *Partition) FilterMajority(nodes []*Node) []*Node {
	return slices.DeleteFunc(nodes, p.IsMinority)
}

func (p *Partition) getDestinations(node *Node) []string {
	switch {
	case p == nil:
	case p.IsMinority(node) && p.direction&DropToMajority != 0:
		return p.majorityAddresses
	case !p.IsMinority(node) && p.direction&DropToMinority != 0:
		return p.minorityAddresses
	}
	return nil
}

// SetPartition replaces the drop filter of every running node; nil heals the
// network. The partition is fully in effect when it returns. A node that starts
// later gets its filter as soon as its API listens, and until then knows only
// contacts on its own side and receives nothing from the other.
func (c *Cluster) SetPartition(ctx context.Context, partition *Partition) error {
	c.topologyMutex.Lock()
	defer c.topologyMutex.Unlock()
	c.partition = partition
	return forEachNode(c.ListRunningNodes(), func(node *Node) error {
		return setDropFilter(ctx, node, partition.getDestinations(node))
	})
}

func setDropFilter(ctx context.Context, node *Node, destinations []string) error {
	process := node.process.Load()
	if process == nil || process.endpoint.Load() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := process.endpoint.Load().Client.SetDropFilter(ctx, destinations); err != nil && !process.isStopping.Load() {
		return fmt.Errorf("set the drop filter of %v: %w", node, err)
	}
	return nil
}
