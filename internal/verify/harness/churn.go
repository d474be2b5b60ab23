package harness

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// The field conditions that the targets assume.
const (
	// FieldLink has a round trip of 50 ms, with up to 10 ms of jitter on it.
	FieldLink = "delay=25ms,jitter=5ms,loss=1%,rate=20mbit"
	// FieldChurnRate is the share of the nodes that is killed each minute.
	FieldChurnRate = 0.1
	// FieldReturnShare is the share of the starts that reuse a killed node's disk.
	FieldReturnShare = 0.5
)

// maxStoredDiskCount bounds the killed nodes that may return. Older disks are erased.
const maxStoredDiskCount = 32

// Churn describes a steady replacement of nodes.
type Churn struct {
	// RatePerMinute is the share of the nodes that is killed, and started, each minute.
	RatePerMinute float64
	// ReturnShare is the share of the starts that bring back an earlier victim with its disk.
	ReturnShare float64
	// StableLifetimeFactor, if above 1, is how many times less often a stable node is killed than another.
	StableLifetimeFactor float64
}

// RunChurn kills a node and starts another with its role at a constant interval until ctx ends, and
// returns the number of kills. Starts in progress finish first, so that it leaves as
// many nodes running as it found.
func (c *Cluster) RunChurn(ctx context.Context, churn Churn) (int, error) {
	if churn.RatePerMinute <= 0 {
		return 0, nil
	}
	interval := time.Duration(float64(time.Minute) / (churn.RatePerMinute * float64(len(c.ListRunningNodes()))))
	starts, startsContext := errgroup.WithContext(ctx)
	var stored []*Node
	killCount := 0
	// A random phase gives clusters on separate machines independent kill times.
	for next := time.Now().Add(time.Duration(c.drawFraction() * float64(interval))); Sleep(startsContext, time.Until(next)) == nil; next = next.Add(interval) {
		victim := c.PickListeningNode()
		for victim != nil && c.isStableNode(victim) && churn.StableLifetimeFactor > 1 && c.drawFraction()*churn.StableLifetimeFactor > 1 {
			victim = c.PickListeningNode()
		}
		if victim == nil {
			continue
		}
		victim.Kill()
		killCount++
		var replacement *Node
		candidates := slices.DeleteFunc(slices.Clone(stored), func(node *Node) bool { return node.IsAttached != victim.IsAttached })
		if len(candidates) > 0 && c.drawFraction() < churn.ReturnShare {
			replacement = candidates[int(c.drawFraction()*float64(len(candidates)))]
			stored = slices.DeleteFunc(stored, func(node *Node) bool { return node == replacement })
		} else {
			created, err := c.CreateReplacements([]*Node{victim})
			if err != nil {
				return killCount, errors.Join(err, starts.Wait())
			}
			replacement = created[0]
		}
		starts.Go(func() error { return c.StartNode(context.WithoutCancel(ctx), replacement) })
		stored = append(stored, victim)
		if churn.ReturnShare == 0 || len(stored) > maxStoredDiskCount {
			starts.Go(stored[0].EraseDisk)
			stored = stored[1:]
		}
	}
	return killCount, starts.Wait()
}

// PickListeningNode returns a random node whose API listens, or nil.
func (c *Cluster) PickListeningNode() *Node {
	for _, node := range c.PickNodes(MaxNodeCount) {
		if node.GetEndpoint() != nil {
			return node
		}
	}
	return nil
}

func (c *Cluster) drawFraction() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Float64()
}
