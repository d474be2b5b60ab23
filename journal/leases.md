# Lease length, and racing proposers

## Length against takeover time

Simulator, one run each at commit `490f47c`: `ceres-sim run stalled-worker --devices 200 --tune LeaseDuration=...`. Jobs run for 300 to 600 ms, and 60 workers pause.

| Lease | From the pause to the next execution, worst | Register messages per job | p99 of all jobs |
| --- | --- | --- | --- |
| 0.3 s | 0.46 s | 153.5 | 1.09 s |
| 1 s | 1.09 s | 88.2 | 1.40 s |
| **3 s** | 3.07 s | 68.4 | 3.76 s |
| 6 s | 6.09 s | 68.2 | 4.23 s |

Takeover is the lease plus a round trip. Executions per job were 1.005 to 1.006 in all four, so on the simulator's steady links 1 s looks attractive at 29% more messages. I kept 3 s, which meets T6: real devices stall for a second on an SD card or a busy CPU, a lapse then runs a job twice, and renewals are what an overloaded mesh can least afford (overload.md).

## Split leases

With real processes, IDs that three devices submitted within 30 ms took 3.2 or 6.4 s with no fault at all. Each proposer won a few voters and was refused by a majority. Each released its share, as intended, and then waited for the *remaining lease time* in the refusals, which by then nobody held.

A refusal now names the holder's ballot. A proposer waits only if one ballot holds a majority, and otherwise retries within three timeouts. p99 of `ceres chaos discovery-storm` went from 3,283 ms (5 nodes) to 431 ms (10 nodes). The simulator had not shown it, because it judges promises and 3 s breaks none.

## Takeovers that collide forever

Seed 7162600 at commit `ce198eb`, one in a million, left a saved job uncommitted. Two holders needed each other's promise, and sent their Prepares within one network delay of each other 17 times in a row. The stagger by rank assumes that holders agree on the round trip and on the clock rate. Here the difference cancelled it, and the jitter of a quarter stagger was too small to escape.

The jitter now grows four times with each lapse on a holder, up to half a lease. A first takeover is as fast as before. `TestCollidingTakeoversSeparate` builds the collision: 9 of 10 seeds had no commit after 30 s before, and all commit within 18 s now.
