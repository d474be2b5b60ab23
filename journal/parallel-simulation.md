# Six simulated hours of 4,000 devices

`ceres-sim run churn --devices 4000 --duration 6h --rate 1` projected to 175 minutes and more than 12 GB. The goal was 50 minutes and 28 GiB on 8 cores, with the same result on any number of cores.

The steady state has 50,000 events per simulated second, and its profile is flat: checkpoint encoding 18%, the simulated disk 14%, the scan for blocked shards 7%, and the rest is cache misses in state that each device touches a few times a second. Removing every item above 3% would have given a factor of two at best.

## Options

Each row adds to the one above. The run is `--duration 4m`, which includes 57 simulated seconds of mesh formation. Each figure is one run on a shared 32-core AMD EPYC machine with a load average of 14 to 60, so differences under 10% are uncertain.

| Change | Cores | Wall time | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| None | 2 | 226 s | 239 s | 15.0 GB |
| 32 parallel lanes | 5 | 60 s | 225 s | 11.8 GB |
| Disks share equal values of 512 bytes or more, and ledgers share their encode buffers | 7 | 50 s | 222 s | 1.6 GB |
| No scan for blocked shards without a catch-up, and one hash per decision instead of one per device | 7 | 41 s | 182 s | 1.5 GB |
| A group keeps the first byte of each member's ID | 7 | 36 s | 164 s | 1.4 GB |
| Not kept: transparent huge pages, through `madvise` on a freed 4 GiB slice | 7 | 34 s | 145 s | 1.4 GB |

The rows from the second on have the same trace hash. With a load average of 13, `--duration 30m` then took 164 s and 2.0 GB on 7 cores, or 11.6 simulated seconds a second. That projects to 31 minutes. With a load average of 22 to 30, and without the last kept row, it projected to 47.

I first dropped the first-byte filter, because it saved 2% of the CPU time. It came back because a third of the *serial* time was the repair monitor looking for a victim in 4,096 groups.

Huge pages depend on how the Go runtime reuses addresses, which is too fragile for 6%. Sharing encoded checkpoints between devices would save up to 19% of the CPU time, but needs a cache in the wire codec that no real node benefits from; I did not build it.

## Lanes

No message takes less than 25 ms on field links, so devices cannot affect each other within 25 ms. Each slot belongs to one of 32 lanes, each with its own queue, clock and generator. The lanes run concurrently to the end of a window, and then exchange their messages in lane order.

The scenario, the clients, the checks and the blob transfers read many devices, so they stay on the main lane. Each of its events ends a window, and therefore happens at its exact time. A step that needs shared state defers that work to the end of the window, where it runs in time order. Two things differ from a single lane:

- A client's next request, after an answer inside a window, can reach its device up to 25 ms late. Its latency is still measured at the time of the answer.
- A failed check ends the run after the window instead of after the event.

Without parallel lanes the main lane runs everything. 1,000 random seeds had the same 15,664,440 events before and after the change, and took 7.8 s before and 7.3 to 7.8 s after. In the 4-minute run, the single lane and the parallel lanes agree on the views (188), the repair time (p99 6.4 and 6.3 s) and the latency (p50 177 and 185 ms).

Running only the cores in parallel and transmitting serially would have been a smaller change, but transmission and the queue are about 15% of the time, which caps the gain near four.

About 4.3 of 7 cores are busy. The rest is the serial main lane and the wait for the slowest lane of each window. At 2,000 jobs a second the main lane's events would cut the windows to a fraction of a millisecond, so only `churn` uses lanes.

## The scenarios at 4,000 devices, in 0.1.0

`churn` and `history-repair` use all cores; other runs use one. These runs are of 0.1.0. All used seed 1 and `--devices 4000` on 8-core virtual machines with 32 GiB, and none violated a promise. Latencies are simulated time.

| `ceres-sim run ...` | Result | Wall time |
| --- | --- | --- |
| `churn --duration 10m` | 25,545 jobs; p99 543 ms; 5.7 KB/s of control traffic per device; repair p99 5.4 s; no blocked shard | 2.3 min |
| `churn --duration 6h --rate 1` | 16,954 views; 21,978 jobs; p99 622 ms; repair p99 5.7 s; no blocked shard | 35 min |
| `partitions --rate 20` | On the majority side, from 10 s after the cut: p99 0.6 s, or 2.8 s if the minority can still receive and 13 s if it can still send. At most 12 shards blocked; all ready 6 to 20 s after each heal. | 11 min |
| `discovery-storm` | p99 825 ms; all ready 2.3 s after the last start; no healthy device evicted | 1.5 min |
| `stalled-worker` | Another worker starts within 3.2 s of the pause | 1.4 min |
| `retry-storm --duration 10s` | All 65,536 saved jobs committed; 21% of the jobs in the 10 s after the storm missed | 6 min |
| `mid-step-crashes` | 80 crashes; slowest job 11.7 s | 2.3 min |
| `restarts --duration 10s --rate 10` | All ready 57 s after the last start that follows a total power loss | 5 min |

`ceres-sim search --seed 960000000 --seeds 150000` takes about 3 core-hours. Two seeds fail. In 960020897 and 960121719 a job misses its 60 s. Searches [have found](simulator-findings.md) faults as rare as one in a million seeds.
