package harness

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheus "github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
)

// finalSampleTimeout bounds how long the last sample of a process delays its kill.
const finalSampleTimeout = 2 * time.Second

// Keys of Usage.Counters: the nodes' metric names without "ceres_" and "_total". A metric with one label also has a key NAME/VALUE for each value.
const (
	CounterExecutions          = "executions"
	CounterSpotChecks          = "reruns/spot_check"
	CounterDatagramsSent       = "datagrams_sent"
	CounterDatagramsForwarded  = "datagrams_sent_by_content/forwarded"
	CounterBytesSent           = "bytes_sent"
	CounterBlobBytesSent       = "blob_bytes_sent"
	CounterBlobBytesReceived   = "blob_bytes_received"
	CounterRepairBytesReceived = "repair_bytes_received"
	CounterPollResultsSent     = "messages_sent/PresenceResult"
	CounterRepairedBytes       = "repaired_bytes"
	CounterStoreSyncSeconds    = "store_sync_seconds"
)

// Usage is what a set of nodes has consumed.
type Usage struct {
	// Totals since the start, exited processes included.
	NodeCPUTime, ExecutorCPUTime time.Duration
	// NodeKernelTime is a part of NodeCPUTime. For RunQueueTime, a node's threads were runnable without a core.
	NodeKernelTime, RunQueueTime time.Duration
	Counters                     map[string]float64

	// Present values, in bytes, of the ProcessCount running node processes.
	NodeRSS, MaxNodeRSS, ExecutorRSS int64
	ProcessCount                     int
	// PeakNodeRSS is the most that any node process, exited ones included, has held.
	PeakNodeRSS int64
}

func (u *Usage) addTotals(other *Usage) {
	u.PeakNodeRSS = max(u.PeakNodeRSS, other.PeakNodeRSS)
	u.NodeCPUTime += other.NodeCPUTime
	u.ExecutorCPUTime += other.ExecutorCPUTime
	u.NodeKernelTime += other.NodeKernelTime
	u.RunQueueTime += other.RunQueueTime
	if u.Counters == nil {
		u.Counters = map[string]float64{}
	}
	for name, value := range other.Counters {
		u.Counters[name] += value
	}
}

// Add adds the usage of another set of nodes.
func (u *Usage) Add(other *Usage) {
	u.addTotals(other)
	u.NodeRSS += other.NodeRSS
	u.ExecutorRSS += other.ExecutorRSS
	u.MaxNodeRSS = max(u.MaxNodeRSS, other.MaxNodeRSS)
	u.ProcessCount += other.ProcessCount
}

// Subtract returns u with the totals of earlier removed.
func (u *Usage) Subtract(earlier *Usage) *Usage {
	difference := *u
	difference.NodeCPUTime -= earlier.NodeCPUTime
	difference.ExecutorCPUTime -= earlier.ExecutorCPUTime
	difference.NodeKernelTime -= earlier.NodeKernelTime
	difference.RunQueueTime -= earlier.RunQueueTime
	difference.Counters = maps.Clone(u.Counters)
	for name, value := range difference.Counters {
		difference.Counters[name] = max(value-earlier.Counters[name], 0)
	}
	return &difference
}

// MeasureUsage samples all running nodes and returns the cluster's usage.
func (c *Cluster) MeasureUsage(ctx context.Context) *Usage {
	sampleNodes(ctx, c.ListRunningNodes(), requestTimeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	total := &Usage{}
	total.addTotals(&c.retiredUsage)
	for _, node := range c.nodes {
		if process := node.process.Load(); process != nil && process.usage.Load() != nil {
			total.Add(process.usage.Load())
		}
	}
	return total
}

// ReadCounterByNode samples all running nodes, and returns each one's value of the counter name.
func (c *Cluster) ReadCounterByNode(ctx context.Context, name string) map[*Node]float64 {
	nodes, values := c.ListRunningNodes(), map[*Node]float64{}
	sampleNodes(ctx, nodes, requestTimeout)
	for _, node := range nodes {
		if process := node.process.Load(); process != nil && process.usage.Load() != nil {
			values[node] = process.usage.Load().Counters[name]
		}
	}
	return values
}

// CountExecutions returns the sandbox runs that all processes of the cluster have started.
func (c *Cluster) CountExecutions(ctx context.Context) uint64 {
	return uint64(c.MeasureUsage(ctx).Counters[CounterExecutions])
}

// MeasureUsage returns the summed counters of the endpoints that answer.
func (s *EndpointSet) MeasureUsage(ctx context.Context) *Usage {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxParallelism)
	total := &Usage{}
	for _, endpoint := range s.List() {
		group.Go(func() error {
			counters, err := endpoint.readCounters(ctx, requestTimeout)
			mutex.Lock()
			defer mutex.Unlock()
			total.addTotals(&Usage{Counters: counters})
			return err
		})
	}
	_ = group.Wait() // An unreachable node contributes nothing.
	return total
}

// MeasureExecutorCPUTime returns the CPU time of the executors of the node's process.
func (n *Node) MeasureExecutorCPUTime() time.Duration {
	process := n.process.Load()
	if process == nil {
		return 0
	}
	usage, _ := readResources(process.command.Process.Pid)
	return usage.ExecutorCPUTime
}

// ReadCounters returns the counters of the node's process.
func (n *Node) ReadCounters(ctx context.Context) (map[string]float64, error) {
	endpoint := n.GetEndpoint()
	if endpoint == nil {
		return nil, fmt.Errorf("%v is not listening", n)
	}
	return endpoint.readCounters(ctx, requestTimeout)
}

func sampleNodes(ctx context.Context, nodes []*Node, timeout time.Duration) {
	_ = forEachNode(nodes, func(node *Node) error {
		if process := node.process.Load(); process != nil {
			process.sampleUsage(ctx, timeout)
		}
		return nil
	})
}

// sampleUsage updates p.usage. It keeps the previous counters if the node does not answer.
func (p *process) sampleUsage(ctx context.Context, timeout time.Duration) {
	usage, err := readResources(p.command.Process.Pid)
	if err != nil {
		return
	}
	if previous := p.usage.Load(); previous != nil {
		usage.Counters = previous.Counters
	}
	if endpoint := p.endpoint.Load(); endpoint != nil && !p.isPaused.Load() {
		if counters, err := endpoint.readCounters(ctx, timeout); err == nil {
			usage.Counters = counters
		}
	}
	p.usage.Store(&usage)
}

func (e *Endpoint) readCounters(ctx context.Context, timeout time.Duration) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	metrics, err := e.Client.GetMetrics(ctx)
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(prometheus.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	if err != nil {
		return nil, err
	}
	counters := map[string]float64{}
	for name, family := range families {
		name, isOwn := strings.CutPrefix(name, "ceres_")
		name, isCounter := strings.CutSuffix(name, "_total")
		if isOwn && isCounter {
			for _, metric := range family.GetMetric() {
				counters[name] += metric.GetCounter().GetValue()
				if labels := metric.GetLabel(); len(labels) == 1 {
					counters[name+"/"+labels[0].GetValue()] = metric.GetCounter().GetValue()
				}
			}
		}
	}
	return counters, nil
}
