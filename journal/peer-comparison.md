# What to compare Ceres with

## Problem

T2 to T4 are stated against etcd and NATS JetStream. Neither is a job system, so the result depends on the job protocol that we write on top of them. A weak protocol would flatter Ceres.

The first reference figures came from queue designs: on etcd a save, a claim and a commit with two watches (7,800 jobs/s, 322 ms at a 50 ms round trip), and on NATS a work-queue stream with a pull consumer (2,109 jobs/s). But Ceres runs a job on the submitting node when it can, and a peer may do the same: two create-if-absent writes, with no watch and no consumer.

## Trials

Single 3 s runs on 16 cores of a 32-core virtual machine with other work on it, one ext4 disk. Repeats of one setting differed by up to 30%, so only large gaps mean anything.

| System | Setting | Jobs in flight | Jobs/s |
| --- | --- | --- | --- |
| etcd, queue | `GOMAXPROCS=6` | 3,000 | 8,979 |
| | | 6,000 | 6,148 |
| etcd, two writes | `GOMAXPROCS=6` | 3,000 | **16,101** |
| | | 6,000 | 14,724 |
| | | 12,000 | 12,295 |
| | `GOMAXPROCS=8` | 6,000 | 14,851 |
| | 4 client connections, `GOMAXPROCS=6` | 1,000 | 12,711 |
| | | 3,000 | 15,243 |
| | 4 connections, `GOMAXPROCS=4` | 3,000 | 14,501 |
| | 4 connections, `GOMAXPROCS=16` | 3,000 | 12,237 |
| NATS, two writes | 1 bucket, `GOMAXPROCS=4` | 1,000 | 11,021 |
| | | 3,000 | 10,994 |
| | 5 buckets | 3,000 | 27,162 |
| | | 8,000 | **39,611** |
| | | 16,000 | 37,554 |
| | 10 buckets | 3,000 | 24,411 |
| | | 16,000 | 29,488 |
| | 20 buckets | 3,000 | 26,404 |
| | 5 buckets, `GOMAXPROCS=8` | 3,000 | 29,956 |
| | 5 buckets, `GOMAXPROCS=6` | 8,000 | 35,687 |

The wrong guesses were that etcd needs several client connections, and that NATS with sync is the slow peer. Without a consumer it is five times faster than its reference, and with five Raft groups it is the fastest system here. That looked like missing syncs, so it was traced: for about 21 sequential jobs, one server synced its Raft log 43 times, once per write.

| One job at a time, 50 ms round trip | p50 |
| --- | --- |
| etcd, queue, client on a follower | 319 ms |
| etcd or NATS, two writes, client on a follower | 214 ms |
| etcd or NATS, two writes, client on the leader | 109 ms |

A Ceres client talks to its own device with no link delay, so the peers' clients do too; only links between nodes are delayed. With an election timeout of 500 ms (ten round trips of a field link), etcd's p99 after a leader failure was 0.6 to 0.8 s, against the reference of 1.1 to 1.6 s. A shorter timeout would do better on loopback, but would not suit the links that Ceres's defaults are for.

## Choice

`bench/` runs the two-write design on both peers with the bold settings, and keeps the queue design on etcd, because T2's reference is that design. The table shows all of them, so a ratio must name its row.
