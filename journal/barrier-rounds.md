# Barrier rounds and stragglers

All figures are from the simulator, seed 1, one run each: `ceres-sim run headline --duration 30s` at commit `d6079e6` with the faster paths on, unless a row says otherwise.

## Shape

A flat round is one round trip, but the runner would send and receive 1,000 datagrams per round. Two levels take two round trips and give no device more than 64. A third level would save nothing that matters at 4,000 devices and cost 55 ms, so I did not build it. At most 64 members per subtree also makes every reply set one integer.

Three details keep 1% loss out of p99:

- A relay replies at 85% of its subtree. With 31 members and two lossy hops, only 54% of subtrees are complete, so waiting for all would put half of them on the timeout.
- Requests and results are sent twice, 3 ms apart. Otherwise 2% of jobs would wait for a 300 ms timeout, which is p99 by itself.
- Requests and rounds are cumulative, so the next one repairs a lost one.

These were in the first version, from that arithmetic, and have no separate measurement.

## Rate and breadth

| Change | p50 | p90 | p99 | Messages per job | Control bytes per device |
| --- | --- | --- | --- | --- | --- |
| a round every 50 ms, to everyone | 204 ms | 267 | 405 | 61.7 | 8.9 KB/s |
| every 25 ms | 190 | 273 | 388 | 79.0 | 14.3 |
| **every 50 ms, to 60% of subtrees plus two** | 205 | 263 | 393 | 56.7 | 7.0 |
| every 80 ms, to 60% plus two | 223 | 274 | 414 | 52.5 | 5.7 |
| 50 ms to everyone, a view every 2 s in place of 1 s | 204 | 294 | 416 | 62.0 | 9.6 |

Fewer views were worse, against my guess: a dead member stays in its groups longer, and each of their jobs takes the slow path.

A second runner at all times would double the rounds. It runs only on demand: a request that times out goes to the next rank, and devices adopt a runner whose rounds they see when their own is silent.

## How long to wait for stragglers

The wait is in retransmission timeouts. Blocked shards are from `ceres-sim run partitions --duration 30s --rate 500` at commit `490f47c`.

| Wait | p50 | p90 | p99 | Control bytes per device | Blocked of 4,096 at 70/30, 60/40, one-way 60/40 |
| --- | --- | --- | --- | --- | --- |
| 0 (mark at the majority) | 565 ms | 1,264 | 1,642 | 118.8 KB/s | 10, 15, 21 |
| 1 | 210 | 319 | 418 | 14.9 | |
| **2.2** | 204 | 267 | 405 | 8.9 | 3, 6, 6 |
| 4 | 204 | 267 | 401 | 8.6 | |
| unlimited (write to all, commit `857fa5d`) | 204 | 242 | 3,606 | 5.4, with 60% polling | |

Not waiting is the slowest, not the fastest. Every write then has marks, which rules out the early barrier, and the marks themselves saturate the runner's link. Beyond one retransmission the wait hardly matters, because a member that ignored both the `Prepare` and the `Accept` is not waited for at all. Waiting for everyone stalls the 4% of jobs that have a dead member until its eviction.

## Group size

| Size | p50 | p99 | Messages per job | Blocked at 70/30, 60/40, one-way 60/40 |
| --- | --- | --- | --- | --- |
| 5 | 204 ms | 469 | 50.8 | 12, 45, 43 |
| **7** | 204 | 405 | 61.7 | 3, 6, 6 |
| 9 | 205 | 426 | 72.7 | 0, 0, 0 |

Five misses T8 (1.1% blocked against 0.5%). Nine blocks nothing here but costs 18% more messages and 29% more disk and repair. Seven is the default, and `ceres init` takes the others.

## Small meshes on fast networks

From 17 devices on, a job waits for a shared round. With a round trip of 0.5 ms the round takes about 1 ms, so the 50 ms pause and the client's 12.5 ms between requests were the latency. The pause is now 0.2 ms per member, at least the round trip and at most 50 ms. That keeps the runner's datagram rate the same at every size up to 256, and changes nothing on field links or at 1,000 devices.

| Run | p50 before | after | p99 before | after |
| --- | --- | --- | --- | --- |
| Simulated, 0.5 ms round trip, 5,000 jobs/s, 12 devices (no barrier) | 4 ms | 4 | 6 | 6 |
| The same, 24 devices | 34 | 5 | 61 | 7 |
| The same, 48 devices | 33 | 7 | 60 | 12 |
| `ceres bench --nodes 24 --rate 100 --duration 5s` on one core, three runs | 33, 32, 30 | 10, 9, 9 | 93, 62, 60 | 127, 29, 40 |

The cost is more rounds: 37 messages per job in place of 34 in the simulated runs, and 4.8 ms of CPU time per job in place of 3.7 ms at 100 jobs/s, where most jobs now get a round of their own. The two real binaries differ in other commits too. The simulator charges no CPU time, so it cannot show whether the runner limits the saturated rate.
