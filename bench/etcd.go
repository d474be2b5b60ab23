package main

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

const (
	etcdMaxProcs = 6
	// etcdStartInterval separates the starts of members. One that finds another listening but not
	// yet serving waits a second for it.
	etcdStartInterval = 150 * time.Millisecond
)

func startEtcd(ctx context.Context, servers *cluster, benchmark benchmarkCase, usesQueue bool) (*peer, error) {
	var members []string
	for _, node := range servers.nodes {
		members = append(members, node.name+"=http://"+node.peerAddress)
	}
	for index := range servers.nodes {
		node := &servers.nodes[index]
		err := servers.startServer(node, etcdMaxProcs,
			"--name="+node.name,
			"--data-dir="+servers.getDataDirectory(node),
			"--listen-client-urls=http://"+node.clientAddress,
			"--advertise-client-urls=http://"+node.clientAddress,
			"--listen-peer-urls=http://"+node.peerListenAddress,
			"--initial-advertise-peer-urls=http://"+node.peerAddress,
			"--initial-cluster="+strings.Join(members, ","),
			// Half of the defaults: one and ten round trips of the 50 ms links that Ceres is tuned for.
			"--heartbeat-interval=50",
			"--election-timeout=500",
			"--quota-backend-bytes=8589934592",
			"--log-level=error")
		if err != nil {
			return nil, err
		}
		time.Sleep(etcdStartInterval)
	}

	leaderIndex, err := findEtcdLeader(ctx, servers)
	if err != nil {
		return nil, err
	}
	client, err := connectToEtcd(ctx, selectClientNode(servers, leaderIndex, benchmark))
	if err != nil {
		return nil, err
	}
	store := keyStore{attemptTimeout: getAttemptTimeout(benchmark), tryCreate: func(ctx context.Context, key string, value []byte) ([]byte, error) {
		return createEtcdKey(ctx, client, key, value)
	}}
	started := &peer{store: store, leader: &servers.nodes[leaderIndex], runJob: store.runDirectJob}
	if usesQueue {
		started.runJob = startEtcdQueue(ctx, store, client)
	}
	return started, nil
}

// connectToEtcd returns a client that is closed when ctx ends.
func connectToEtcd(ctx context.Context, node *clusterNode) (*clientv3.Client, error) {
	reconnect := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: retryInterval, MaxDelay: retryInterval}, MinConnectTimeout: startTimeout}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{node.clientAddress}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithConnectParams(reconnect)},
	})
	if err == nil {
		context.AfterFunc(ctx, func() { client.Close() })
	}
	return client, err
}

// findEtcdLeader waits until every member has a leader, and returns the index of that member.
func findEtcdLeader(ctx context.Context, servers *cluster) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, err := connectToEtcd(ctx, &servers.nodes[0])
	if err != nil {
		return 0, err
	}
	return retryOperation(ctx, startTimeout, time.Second, func(ctx context.Context) (int, error) {
		leaderIndex := -1
		for index, node := range servers.nodes {
			status, err := client.Status(ctx, node.clientAddress)
			if err != nil {
				return 0, err
			}
			if status.Leader == 0 {
				return 0, errors.New(node.name + " has no leader")
			}
			if status.Leader == status.Header.MemberId {
				leaderIndex = index
			}
		}
		if leaderIndex < 0 {
			return 0, errors.New("no member reports that it is the leader")
		}
		return leaderIndex, nil
	})
}

func createEtcdKey(ctx context.Context, client *clientv3.Client, key string, value []byte) ([]byte, error) {
	response, err := client.Txn(ctx).
		If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, string(value))).
		Else(clientv3.OpGet(key)).
		Commit()
	if err != nil {
		return nil, err
	}
	if response.Succeeded {
		return value, nil
	}
	return response.Responses[0].GetResponseRange().Kvs[0].Value, nil
}

// startEtcdQueue starts a worker that claims, runs and commits each job that it sees. The returned
// function saves a job and waits for the watch event of its outcome.
func startEtcdQueue(ctx context.Context, store keyStore, watcher clientv3.Watcher) jobFunction {
	const workerName = "worker"
	go watchPrefix(ctx, watcher, jobPrefix, func(id string, input []byte) {
		go func() {
			// After an error the submitter times out, and the job counts as missed.
			if owner, err := store.createKey(ctx, claimPrefix+id, []byte(workerName)); err == nil && string(owner) == workerName {
				_, _ = store.createKey(ctx, outcomePrefix+id, executeJob(input))
			}
		}()
	})

	var waiters sync.Map // Job ID to chan []byte.
	go watchPrefix(ctx, watcher, outcomePrefix, func(id string, outcome []byte) {
		if waiter, exists := waiters.LoadAndDelete(id); exists {
			waiter.(chan []byte) <- outcome
		}
	})
	return func(ctx context.Context, id string, input []byte) ([]byte, error) {
		waiter := make(chan []byte, 1)
		waiters.Store(id, waiter)
		defer waiters.Delete(id)
		if _, err := store.createKey(ctx, jobPrefix+id, input); err != nil {
			return nil, err
		}
		select {
		case outcome := <-waiter:
			return outcome, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// watchPrefix starts at the first revision, so it misses no key created before the watch.
func watchPrefix(ctx context.Context, watcher clientv3.Watcher, prefix string, handleKey func(id string, value []byte)) {
	for response := range watcher.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(1)) {
		for _, event := range response.Events {
			handleKey(string(event.Kv.Key[len(prefix):]), event.Kv.Value)
		}
	}
}
