package harness

import (
	"context"
	"encoding/hex"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/verify/history"
)

// processLifetime is the period in which a process ran as one device.
type processLifetime struct {
	nodeIndex  int
	deviceID   string
	start, end time.Time // end is zero while the process runs
}

func (l *processLifetime) convert(origin time.Time) history.Process {
	converted := history.Process{Node: l.nodeIndex, Interval: history.Interval{Start: l.start.Sub(origin), End: history.Forever}}
	if !l.end.IsZero() {
		converted.End = l.end.Sub(origin)
	}
	decoded, _ := hex.DecodeString(l.deviceID) // A malformed ID matches no receipt, and so confirms no absence.
	copy(converted.Device[:], decoded)
	return converted
}

// recordLifetime notes that running, a process of node, is the device deviceID until it exits.
func (c *Cluster) recordLifetime(node *Node, running *process, deviceID string) {
	lifetime := &processLifetime{nodeIndex: node.Index, deviceID: deviceID, start: running.startTime}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lifetimes = append(c.lifetimes, lifetime)
	context.AfterFunc(running.lifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		lifetime.end = time.Now()
	})
}

// ListProcesses returns every process that has reported its device ID, with times that count from origin.
func (c *Cluster) ListProcesses(origin time.Time) []history.Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	processes := make([]history.Process, len(c.lifetimes))
	for index, lifetime := range c.lifetimes {
		processes[index] = lifetime.convert(origin)
	}
	return processes
}

// ListProcesses returns one process for each endpoint, which counts as running from origin on.
func (s *EndpointSet) ListProcesses(ctx context.Context, origin time.Time) []history.Process {
	endpoints := s.List()
	processes := make([]history.Process, len(endpoints))
	var group errgroup.Group
	group.SetLimit(maxParallelism)
	for index, endpoint := range endpoints {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			status, err := endpoint.Client.GetStatus(ctx)
			if err == nil {
				processes[index] = (&processLifetime{nodeIndex: endpoint.NodeIndex, deviceID: status.DeviceID, start: origin}).convert(origin)
			}
			return err
		})
	}
	_ = group.Wait() // An unreachable node keeps the zero device ID, which matches no receipt.
	return processes
}
