# Scale-out on separate machines

## Problem

Four times the devices gave 2.5 and 3.2 times the saturated rate, against a target of 3.5. All figures are from 4-core virtual machines with a tunnelled network, one device and 384 clients each, 1 KiB jobs, single runs unless two are given.

## Guesses

| Guess | Test | Result |
| --- | --- | --- |
| The fixed number of clients limits larger meshes, whose latency is higher | 1,024 clients in place of 384 | Wrong. 15,602 / 22,302 / 39,018 / 61,700 jobs/s at 6 / 12 / 24 / 48 devices, against 15,774 / 22,524 / 37,532 / 65,984. The extra clients were refused. |
| The slowest of 48 machines paces the mesh, because writes wait for stragglers | The same 48 machines as four meshes of 12 | Not the main cause. Each of them did 24,000 to 26,000 jobs/s, although one machine lost 28% of its time to its host. |
| Datagrams cost more than jobs | `top` during a run | Partly. The kernel and the tunnel take as much CPU time as Ceres does, and datagrams per job rise from 2.8 at 6 devices to 6.2 at 48, because a batch has fewer messages for each peer. |

## Pacing partly filled datagrams

Commit `c2be1fa` postpones a flush when the device has sent more than a given rate of partly filled datagrams.

| Limit per second | 12 devices, jobs/s | Datagrams per job | 48 devices, jobs/s | Datagrams per job |
| --- | --- | --- | --- | --- |
| none | 23,940, 24,772 | 4.2 | 69,005 | 6.1 |
| 5,000 | 23,636, 25,188 | 4.0 | 75,511 | 4.6 |
| 2,000 | 24,627, 24,361 | 3.7 | 73,892 from the 46 machines that reported | 3.6 |
| 1,000 | 26,161, 25,346 | 3.6 | | |

It gains a tenth at 48 devices, which does not reach the target. It would also pace the barrier runner, which sends a result to about a hundred devices per round under the headline load; I did not measure that cost. It does not ship.

## What is left

The rate per device falls in two steps: from 6 to 12 devices, where a group grows to its seven members and batches thin out, and from 12 to 24, where each job starts to need a barrier. docs/performance.md has the curve.

I expected the ratio to recover above both steps. It did not: from 24 to 95 devices the rate grew 3.0 times, and the datagrams per job rose further, from 5.3 to 8.7.
