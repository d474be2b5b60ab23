# Time from a kill to full replication

The 99th percentile was 6.5 s at 4,000 simulated devices, against a target of 6 s. About 4 s of it is eviction, so my first plan was a shorter timeout, or counting silence from a member's last reply. Either would evict a paused device after 2.3 s.

I split each sample first, in `ceres-sim run churn --devices 1000 --duration 20m --rate 1 --tune ShardCount=1024`. Eviction ended within 4.9 s unless the leader died. Of the 29 samples above 6 s, 4 followed a leader's death. In the others the copy took 1.4 s or more in place of about 0.2 s, which is the time of three unanswered requests: the chosen source had been killed too, and was not yet evicted.

A catch-up that has received nothing now asks its next source after the first timeout, once. The failure detector is unchanged.

| Run | p50 | p99 before | p99 after | Healthy devices evicted |
| --- | --- | --- | --- | --- |
| The command above | 4.5 s | 6.2 s | 5.4 s | 0 |
| `churn --devices 4000 --duration 10m` | 4.6 s | 6.5 s (in 30 minutes) | 5.4 s | 0 |
| `churn --devices 4000 --duration 15m --rate 1` | 4.7 s | 6.5 s (in 90 minutes) | 5.5 s | 0 |

The "after" runs also contain the changes of [large-view-changes.md](large-view-changes.md), and those at 4,000 devices other commits too.

What remains above 6 s is the leader's death, because its successor counts silence from zero: up to 9.4 s for 0.4% of the kills. Handing over the counts would shorten those to about 7 s by my estimate, which is still above the target, so I did not build it.
