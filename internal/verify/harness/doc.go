// Package harness runs a mesh of real "ceres node" processes on one machine and
// injects faults into it: kills, pauses, damaged disks, partitions and churn.
//
// Pauses, sites and resource accounting need Linux. There, the kernel also kills
// every node when the harness dies; elsewhere only Cluster.Close does.
//
// # Local meshes
//
// Nodes run with --no-discovery. After a failure the directory keeps logs/, with one log per node and a
// recording that "ceres bench --merge" checks again.
//
//   - Addresses: On Linux each node has its own address in 127.0.0.0/8; elsewhere all use 127.0.0.1.
//   - Cores: GOMAXPROCS and --workers are the node's share of the cores, rounded up. --node-env and
//     --node-flag override them.
//   - Roles: --attached-share attaches that share of each site's nodes, but never its first. Churn replaces
//     a node with one of the same role, and a partition takes the same share of both.
//   - Links: --emulate-link field is delay=25ms,jitter=5ms,loss=1%,rate=20mbit on every node.
//   - Partitions: Each node drops what it would send to the other side. The filters already name the
//     nodes that churn will start.
//   - Camps: With --camps every node and every site's router has a network namespace, and nodes run with
//     discovery and one --peer. Churn kills hotspots' nodes, but not their routing. Drop filters do not apply.
//   - Disks: Use --data-dir /dev/shm above about 100 nodes, which would otherwise queue on one disk's
//     syncs. SIGKILL does not lose unsynced writes; the simulator covers that.
//   - History: --history N stops the new mesh, writes about N outcomes of 300 bytes to each store, and
//     restarts it. bench and chaos read 2,000 of them back at the end. --history-shards concentrates
//     them. --stable makes a quarter of the nodes stable.
//   - Photos: --photo-share adds jobs of 1 to 8 MB to bench and chaos. They get 30 s more, and the
//     latency figures leave them out.
package harness
