# The discovery storm's misses are refusals

**Found by** `ceres chaos discovery-storm --nodes 1000`, where some seconds miss over 1% of their jobs. The report gave no reason, so a patched load generator printed each refusal, in six runs on an idle machine with 32 cores.

| Missed, of about 14,000 | 4 | 176 | 28 | 8 | 146 | 1 |
| --- | --- | --- | --- | --- | --- | --- |
| `concurrency_limit` | 4 | 57 | 28 | 8 | 4 | 1 |
| `rate_limit` | 0 | 119 | 0 | 0 | 142 | 0 |

Every miss was a 429 from congestion control on a node that had been a member before, and each of those jobs committed when its client retried. Of the refusals whose times were printed, up to 14 of each kind and run, all came 4 to 9 s after the first joiner started, and their jobs took at most 1.5 s. No job timed out, and no promise was violated.

**Cause, inferred.** All processes share the machine's cores. The first large view changes delay the replies, and the controller cannot tell that from a queue on a link. The simulator, which gives each device a processor, meets the target.

**Open.** Ignoring delay around a view change would also ignore the backhauls that such a change fills, so I did not try it. `TestKnownBugDiscoveryStormOnSharedProcessorsRefusesJobs` is expected to fail. It models the inferred cause: 100 simulated devices join 100 others, all share one queue, and a load that is accepted before and afterwards is refused meanwhile. Its queue is nearly full, so it refuses far more than the real runs did. `TestSaturatedProcessorsKeepTheGoodputOnEverySeed` shows the related weakness: on shared processors, 3 of 24 seeds commit less in a burst than before it, one of them 4 jobs a second instead of 44.
