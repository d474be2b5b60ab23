package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	natsMaxProcs = 4
	// natsSaturatedBucketCount spreads saturating load over several Raft groups, which sync in parallel.
	natsSaturatedBucketCount = 5
)

// sync_interval "always" makes each replica sync its Raft log before it acknowledges.
const natsConfigFormat = `server_name: %s
listen: "%s"
jetstream { store_dir: %q, sync_interval: always }
cluster { name: comparison, listen: "%s", advertise: "%s", routes: [%s] }
`

func startNATS(ctx context.Context, servers *cluster, benchmark benchmarkCase) (*peer, error) {
	var routes []string
	for _, node := range servers.nodes {
		routes = append(routes, `"nats://`+node.peerAddress+`"`)
	}
	for index := range servers.nodes {
		node := &servers.nodes[index]
		directory := servers.getDataDirectory(node)
		config := fmt.Sprintf(natsConfigFormat, node.name, node.clientAddress, directory, node.peerListenAddress, node.peerAddress, strings.Join(routes, ", "))
		if err := os.WriteFile(directory+".conf", []byte(config), 0o600); err != nil {
			return nil, err
		}
		if err := servers.startServer(node, natsMaxProcs, "--config", directory+".conf"); err != nil {
			return nil, err
		}
	}

	administrator, err := connectToNATS(ctx, &servers.nodes[0])
	if err != nil {
		return nil, err
	}
	bucketCount := 1
	if benchmark.IsSaturated {
		bucketCount = natsSaturatedBucketCount
	}
	// Each bucket has its own client connection. Only cases with one bucket inject a fault.
	buckets := make([]jetstream.KeyValue, bucketCount)
	var leaderIndex int
	for index := range buckets {
		name := fmt.Sprintf("jobs%d", index)
		leaderIndex, err = retryOperation(ctx, startTimeout, 500*time.Millisecond, func(ctx context.Context) (int, error) {
			return createBucket(ctx, administrator, name, servers)
		})
		if err != nil {
			return nil, err
		}
		client, err := connectToNATS(ctx, selectClientNode(servers, leaderIndex, benchmark))
		if err != nil {
			return nil, err
		}
		buckets[index], err = client.KeyValue(ctx, name)
		if err != nil {
			return nil, err
		}
	}
	store := keyStore{attemptTimeout: getAttemptTimeout(benchmark), tryCreate: func(ctx context.Context, key string, value []byte) ([]byte, error) {
		return createNATSKey(ctx, buckets[crc32.ChecksumIEEE([]byte(key))%uint32(bucketCount)], key, value)
	}}
	return &peer{store: store, leader: &servers.nodes[leaderIndex], runJob: store.runDirectJob}, nil
}

// connectToNATS returns a client that is closed when ctx ends.
func connectToNATS(ctx context.Context, node *clusterNode) (jetstream.JetStream, error) {
	connection, err := retryOperation(ctx, startTimeout, startTimeout, func(context.Context) (*nats.Conn, error) {
		return nats.Connect("nats://"+node.clientAddress, nats.NoReconnect())
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, connection.Close)
	return jetstream.New(connection)
}

// createBucket creates a bucket with a replica on every node, if it does not exist, and returns
// the index of its leader once all replicas are current.
func createBucket(ctx context.Context, client jetstream.JetStream, name string, servers *cluster) (int, error) {
	stream, err := client.Stream(ctx, "KV_"+name)
	if err != nil {
		_, createErr := client.CreateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: name, Storage: jetstream.FileStorage, Replicas: nodeCount})
		return 0, errors.Join(err, createErr)
	}
	group := stream.CachedInfo().Cluster
	leaderIndex := slices.IndexFunc(servers.nodes[:], func(node clusterNode) bool { return node.name == group.Leader })
	if leaderIndex < 0 || slices.ContainsFunc(group.Replicas, func(replica *jetstream.PeerInfo) bool { return !replica.Current }) {
		return 0, fmt.Errorf("bucket %q has no leader, or a replica that is not current", name)
	}
	return leaderIndex, nil
}

func createNATSKey(ctx context.Context, bucket jetstream.KeyValue, key string, value []byte) ([]byte, error) {
	// Expected revision 0 means that key must not exist.
	_, err := bucket.Update(ctx, key, value, 0)
	if !errors.Is(err, jetstream.ErrKeyExists) {
		return value, err
	}
	entry, err := bucket.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	return entry.Value(), nil
}
