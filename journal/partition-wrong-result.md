# The wrong result in the 60/40 partition

Two [release measurements](release-measurements.md#a-reported-violation-of-p2) reported a violation of P2. Their details were not kept, and the scenario's long job was shortened on a guess.

## Reproduction

`ceres chaos partition-60-40 --nodes 20` ran on four cores, with the original long job of 2.625 billion iterations. It takes 3.9 s of CPU time there without that load. Busy loops do not raise a guest's CPU time, but wake-ups do: one process per core slept for 15 µs at a time during 90 of every 100 ms, and the mesh ran at niceness 10.

| Build | Seeds | Runs that violated P2 | Long jobs |
| --- | --- | --- | --- |
| `43c938f`, busy loops | 1, 2 | 0 of 2 | |
| `43c938f`, other wake-up loads, niceness 0 | 1 to 8 | 1 of 8 | One stopped at 5.2 s |
| `43c938f` | 11 to 13 | 3 of 3 | All six stopped at 5.2 s |
| With a margin of 2 | 11, 12 | 1 of 2 | One stopped at 7.3 s |
| Also with the sustained score | 11 to 13 | 0 of 3 | All six right, after 5.8 to 8.2 s |

Seed 6 gave the original report, one violation of P2 and none of another check:

```
wrong-result: job "load/rqxrufedd6/594": read on node 10 [24.162284587s, 24.162667293s] = committed outcome bd2f64a1 result 2276f7a6; expected result c64f6df8 of spec fa61dd6f
```

A print in the load driver showed that `2276f7a6` is the limit `time`, here after 5,199 ms. The job had one outcome. The two original runs had 1,000 nodes and cannot be examined any more.

## Fix

The cause is the [false time limit](false-time-limit.md). The long job has its original size again. That is 105% of the nominal limit, so the scenario is slightly stricter than the promise.

The error of a run now quotes its first violation, a failed outcome is described with its limit, exit code, CPU time and worker, and `ceres chaos` writes its report beside the logs that it keeps. `TestErrorDescribesTheViolation` checks the first two.
