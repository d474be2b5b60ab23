# Runs with history

These runs of 0.1.0 are behind the summaries in [capacity.md](../docs/capacity.md). Each mesh ran alone on an 8-core virtual machine.

## Latency and faults

History does not slow jobs. Three alternating runs of `ceres bench --nodes 100 --workers 1 --emulate-link field --rate 100 --duration 60s --history N`:

| Outcomes each | p50 | p99 |
| --- | --- | --- |
| 0 | 200, 201, 201 ms | 263, 257, 245 ms |
| 90,000 | 201, 200, 201 ms | 257, 257, 261 ms |

Every fault scenario of [guarantees.md](../docs/guarantees.md) passes with `--nodes 100 --workers 1 --history 90000 --rate 42 --photo-share 0.02 --photo-compute-time 100ms-2s`. But history slows recovery from a large fault, because a shard that lost its majority takes no job until it is copied. After a 60/40 cut, latency on the majority side was normal in 12 s, and all shards were unblocked 22 s after healing. When 50 nodes joined 50, the worst second had a p99 of 1.7 s, and all were ready 14 s after the last start.

## The mixed day

Three runs of about 68,000 small jobs, 7,500 photos and 301 kills each. None had a violation, and every saved job committed. The backlog is the uncommitted records in the mesh, sampled every 2 minutes; it had no trend.

| Cores busy, of 8 | Small jobs' p50, p99 | Missed | Photos' p50, p99 | Missed | Backlog |
| --- | --- | --- | --- | --- | --- |
| 4.4 | 210 ms, 466 ms | 7 | 0.7 s, 5.6 s | 0 | 27 to 92 |
| 4.6 | 211 ms, 476 ms | 5 | 0.8 s, 5.7 s | 3 | 20 to 93 |
| 6.0 | 291 ms, a miss | 1,676 | 2.5 s, 24 s | 328 | 29 to 317 |

The third run's machine was probably slowed by its host: its start-up also took half as long again.
