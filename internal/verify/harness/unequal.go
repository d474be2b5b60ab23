package harness

import (
	"context"
	"math"
	"sync"
	"time"
)

// The conditions of Config.HasUnequalDevices.
const (
	// slowNodeCount of every slowNodePeriod nodes have slowDisk.
	slowNodeCount, slowNodePeriod = 3, 20
	slowDisk                      = "sync=20ms,sync-jitter=80ms"
	// Every node stalls for stallDuration, once per meanStallInterval.
	stallDuration     = 300 * time.Millisecond
	meanStallInterval = time.Minute
)

// hasSlowDisk depends on the seed, so that the busiest submitters and the founder are slow in their share of the runs.
func (c *Cluster) hasSlowDisk(node *Node) bool {
	return c.config.HasUnequalDevices && (uint64(node.Index)+c.config.Seed)*slowNodeCount%slowNodePeriod < slowNodeCount
}

// RunStalls pauses random nodes briefly until ctx ends. Without Config.HasUnequalDevices it returns at once.
func (c *Cluster) RunStalls(ctx context.Context) {
	var stalls sync.WaitGroup
	defer stalls.Wait()
	meanInterval := float64(meanStallInterval) / float64(c.config.NodeCount)
	for next := time.Now(); c.config.HasUnequalDevices; {
		next = next.Add(time.Duration(-math.Log1p(-c.drawFraction()) * meanInterval))
		if Sleep(ctx, time.Until(next)) != nil {
			return
		}
		if node := c.PickListeningNode(); node != nil {
			stalls.Go(func() { _ = node.Pause(ctx, PauseBoth, stallDuration) }) // It fails only if churn has killed the node.
		}
	}
}
