package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	startTimeout = 30 * time.Second
	// faultAttemptTimeout is short because a request forwarded to a failed leader gets no reply.
	faultAttemptTimeout = 200 * time.Millisecond
)

// peer is a started cluster with one client. Its goroutines end with the context that started it.
type peer struct {
	store  keyStore
	leader *clusterNode
	runJob jobFunction
}

// selectClientNode returns the node that the client uses.
func selectClientNode(servers *cluster, leaderIndex int, benchmark benchmarkCase) *clusterNode {
	if benchmark.IsClientAtLeader {
		return &servers.nodes[leaderIndex]
	}
	return &servers.nodes[(leaderIndex+1)%nodeCount]
}

func getAttemptTimeout(benchmark benchmarkCase) time.Duration {
	if benchmark.Fault != "" {
		return faultAttemptTimeout
	}
	return jobTimeout
}

// measurePeer runs benchmark on a new etcd or NATS cluster.
func measurePeer(ctx context.Context, system systemName, benchmark benchmarkCase, binary, dataDirectory string) (measurement, error) {
	servers, err := newCluster(binary, dataDirectory, benchmark.RoundTrip)
	defer servers.stop()
	if err != nil {
		return measurement{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var started *peer
	if system == natsDirect {
		started, err = startNATS(ctx, servers, benchmark)
	} else {
		started, err = startEtcd(ctx, servers, benchmark, system == etcdQueue)
	}
	if err != nil {
		return measurement{}, fmt.Errorf("start %s: %w\n%s", system, err, servers.readLogTail())
	}

	start := time.Now().Add(benchmark.Warmup)
	var fault errgroup.Group
	if benchmark.Fault != "" {
		fault.Go(func() error {
			if err := sleepUntil(ctx, start.Add(benchmark.FaultOffset)); err != nil {
				return err
			}
			return started.leader.injectFault(ctx, benchmark)
		})
	}
	samples := generateLoad(ctx, benchmark, start, started.runJob)
	if err := fault.Wait(); err != nil {
		return measurement{}, fmt.Errorf("inject fault %q: %w", benchmark.Fault, err)
	}
	figures := summarizeSamples(samples, start, benchmark.Duration)
	changedCount, err := countChangedOutcomes(ctx, started.store, samples)
	figures.Violations += changedCount
	return figures, err
}
