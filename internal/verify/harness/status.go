package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"cepheid.example/ceres/client"
)

const (
	// ReadyTimeout bounds WaitUntilReady in a mesh without history.
	ReadyTimeout = 3 * time.Minute
	// outcomeCopyTime is allowed for each preloaded outcome of a node: 300 bytes at 5 Mbit/s.
	outcomeCopyTime = 500 * time.Microsecond
	// sweepDelayPerNode spaces the status sweeps of a large cluster, to bound their load.
	sweepDelayPerNode = 500 * time.Microsecond
	minSweepDelay     = 25 * time.Millisecond
)

// GetStatus returns the status of the node's process.
func (n *Node) GetStatus(ctx context.Context) (*client.Status, error) {
	endpoint := n.GetEndpoint()
	if endpoint == nil {
		return nil, fmt.Errorf("%v is not listening", n)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return endpoint.Client.GetStatus(ctx)
}

// WaitUntilReady waits until the node's process is ready. It fails if the process exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.WaitForStatus(ctx, ReadyTimeout, func(*client.Status) bool { return true })
}

// WaitForStatus waits until the node's process is ready and condition holds. It fails if the process exits.
func (n *Node) WaitForStatus(ctx context.Context, timeout time.Duration, condition func(*client.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isReady := false
	err := pollUntil(ctx, func() bool {
		status, err := n.GetStatus(ctx)
		isReady = err == nil && status.Ready && condition(status)
		return isReady || !n.IsRunning()
	})
	if !isReady {
		return fmt.Errorf("wait for %v to be ready: %w", n, cmp.Or(err, ErrCrashed))
	}
	return nil
}

// CollectStatuses returns the statuses of those nodes that answer.
func CollectStatuses(ctx context.Context, nodes []*Node) map[*Node]*client.Status {
	var mutex sync.Mutex
	statuses := make(map[*Node]*client.Status, len(nodes))
	_ = forEachNode(nodes, func(node *Node) error {
		if status, err := node.GetStatus(ctx); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			statuses[node] = status
		}
		return nil
	})
	return statuses
}

// WaitForStatuses waits until one sweep finds that condition holds on every running
// node. It fails if a node crashes or timeout elapses.
func (c *Cluster) WaitForStatuses(ctx context.Context, timeout time.Duration, condition func(*Node, *client.Status) bool) error {
	for deadline := time.Now().Add(timeout); ; {
		nodes := c.ListRunningNodes()
		statuses := CollectStatuses(ctx, nodes)
		var failing []*Node
		for _, node := range nodes {
			if status := statuses[node]; status == nil || !condition(node, status) {
				failing = append(failing, node)
			}
		}
		if err := errors.Join(ctx.Err(), c.GetCrashError()); err != nil || len(failing) == 0 {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d of %d nodes still differ after %v; %v has status %+v", len(failing), len(nodes), timeout, failing[0], statuses[failing[0]])
		}
		if err := Sleep(ctx, max(minSweepDelay, time.Duration(len(nodes))*sweepDelayPerNode)); err != nil {
			return err
		}
	}
}

// WaitUntilReady waits until every running node is ready, has a majority and has no
// blocked shard. Unless the cluster joined another mesh, the view must also have
// exactly as many members as are running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	runningCount := len(c.ListRunningNodes())
	memberCount := len(c.ListRunningMembers())
	err := c.WaitForStatuses(ctx, c.GetReadyTimeout(), func(node *Node, status *client.Status) bool {
		process := node.process.Load()
		return process != nil && process.isReady.Load() && status.Ready && status.HasMajority && status.BlockedShards == 0 &&
			(status.MemberCount == memberCount || c.config.InviteFile != "")
	})
	if err != nil {
		return fmt.Errorf("wait for %d nodes to be ready: %w", runningCount, err)
	}
	return nil
}

// WaitUntilReplicated waits until the mesh is ready and every shard is on its whole group.
func (c *Cluster) WaitUntilReplicated(ctx context.Context) error {
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	return c.WaitForStatuses(ctx, c.GetReadyTimeout(), func(_ *Node, status *client.Status) bool { return status.UnsyncedShards == 0 })
}

// GetReadyTimeout returns how long a node may take to be ready, which includes copying its history.
func (c *Cluster) GetReadyTimeout() time.Duration {
	return ReadyTimeout + time.Duration(c.config.History.OutcomesPerNode)*outcomeCopyTime
}
