# Admission by deadline, and fair shares

## How I knew

In `ceres chaos retry-storm` with 1,000 processes on 32 cores, the workers stayed busy and no outcome reached its client within 4 s. A job of 100 ms took 3.1 s there, and admission let a second one queue. In a saturated mesh on separate machines, one device got 32 jobs/s where the mean was 2,000.

The simulator's `retry-storm` showed neither, because its clients wait 20 s and its devices are equal. I added three scenarios:

- `shared-cores`: all workers share a pool of cores, as on one test machine.
- `unequal-workers`: a quarter of the devices is three times slower, and a quarter has no worker.
- `unequal-processors`: messages cost CPU time, three times as much on one device.

## What a deadline is

The API has only `wait`, and a client with `wait=2s` may be content with "saved". So the wait is a deadline only on a device that has refused a job for lack of workers in the last 2 s, and only if it is at least 500 ms and the job's CPU time. A new parameter would have helped no existing client. A strict deadline would have refused the second of two long jobs on an idle mesh.

## Each change's gain

Outcomes within 4 s in % of the capacity, and after the slash the least served device in % of the mean. Seed 1, `--tune ShardCount=64`. Each row lacks one change. `shared-cores` has 100 devices for 90 s, at `--rate 32` (runs of 3.1 s) and 25 (4.0 s). `unequal-workers` has 48 devices at `--rate 48` for 60 s.

| Version | Runs of 3.1 s | Runs of 4.0 s | Unequal workers |
| --- | --- | --- | --- |
| None of the changes | 8.6 / 0 | 0.1 / 0 | 43 / 0 |
| **All** | **99 / 69** | **93 / 22** | **93 / 89** |
| No refusal of a job that would be late (and no pause) | 75 / 56 | 6 / 0 | 90 / 44 |
| No dropping of a queued job that has become late | 97 / 70 | 76 / 26 | 73 / 37 |
| A queued job is saved at once, so it cannot be dropped | 93 / 56 | 76 / 44 | 73 / 51 |
| No pause of a worker whose runs are late | 99 / 52 | 35 / 19 | 93 / 89 |
| No comparison of the devices' shares | 99 / 58 | 93 / 43 | 94 / 0 |
| No room at the end of the queue for less served devices | 99 / 68 | 92 / 43 | 91 / 82 |
| A disconnection is ignored | 99 / 63 | 94 / 43 | 93 / 89 |
| As many probes and dispatches as without overload | 99 / 69 | 92 / 36 | 94 / 88 |

With 14 to 19 outcomes per device, the minimum in the first two columns is mostly chance. The last two changes gain nothing here: these clients disconnect only after their wait, and simulated messages cost no CPU time. I did not measure the last one alone on real processes.

One change came later. Once another overloaded device has declined a job, the queue is 1.5 s and not six run times. That raised `unequal-workers` to 100 / 82. In `retry-storm` (60 devices, jobs of 1 s), the p99 from 5 s after the storm is now 1.5 s, against 5.0 s before all changes and 1.7 s before the storm. Without this change, the p90 of the 20 s after the storm had stayed near 6 s; it is now 1.4 s.

On real processes (`retry-storm --workers 1 --rate 50`, five cores of a machine at a load average of 100 to 1,300, only the third run at 60 has that last change):

| Processes | Before | After | Peak rate before and after, jobs/s |
| --- | --- | --- | --- |
| 60, `--duration 30s` | 17% | 105, 72 and 81%; least served 81, 14 and 49% | 31; 28, 30 and 38 |
| 100 | 0.3% | 79% (without the shorter probing) | 37, 31 |
| 100, while other load took a third to a half of the cores | not run | 26% and 57% | 25, 21 |
| 150, likewise (runs of 9 s at full concurrency) | not run | 62% | 16 |

The other load varied between the phases of a run, so these ratios are rough.

## Wrong guesses

- **A free slot can always take a job.** Where workers share cores, fewer runs at once are each faster at the same total rate. So a worker whose runs are late pauses. Equal pauses failed, because all workers then start together again: with runs of 4.5 s, random pauses raised 59% to 78% at the same mean. An integrating controller (last pause plus lateness) gave 69 to 81% and needs more state. Runs of 6 s reach only 35 to 50% with either. If other programs cause the slowdown, the pause gives them the cores and gains nothing.
- **Deadlines alone are fair.** They left a device without workers 3 to 5% of the mean, since a worker's own clients fill each free position first. Comparing shares alone gave it 0%, because the worker's own queue exceeded the 2 s that a dispatched job may join. An overloaded worker then reported the wait of the dispatched queue, until [that stopped mattering](admission-policy.md#the-parts-of-each-control).
- **A queued unsaved job can stay where it is.** Saved ones move to a worker that becomes free. Without that, one busy submitter at 70% utilization, with jobs of 50 ms to 4 s and `wait=10s`, had 8.4% refused in place of 3.8%. Now it is 5.0% (6.0% against 3.9% with `wait=5s`), over 40 seeds. That is what the deadline costs below the capacity.

## A slow processor

A slow device gets its full share of the groups' requests, and its own replies and heartbeats waited behind them. I let the event loop take at most 1,024 such requests per batch, after everything else, from a queue of their own. A device that keeps up never has that many.

| `unequal-processors` | Least served, % of the mean | Jobs/s in all | Healthy devices evicted |
| --- | --- | --- | --- |
| 24 devices, one queue, two seeds | 2, 2 | 795, 907 | 1, 0 |
| **24 devices, two queues** | **68, 71** | 1,049, 998 | 0, 0 |
| 12 devices at `--rate 2000` and 600, one queue | 1, 3 | 1,705, 487 | 2, 2 |
| 12 devices, two queues | 21, 5 | 1,708, 484 | 0, 0 |

Strict priority gave 73 to 75% at 24 devices. At 12 it starved a healthy device instead (1%).

### Flat views

In a view of up to 16 devices every proposer runs its own barrier rounds, and I blamed those alone. A count of the slow device's messages at 8 devices showed a second cause: over half were `Committed`, which a proposer sends in place of `Confirm` to a member that has not accepted. It kept its priority because the same message answers requests, so it now has a flag.

`unequal-processors --rate 1000 --duration 12s --tune ShardCount=64`, least served device in % of the mean:

| Version | Seeds | 8 devices | 12 | 16 | 20 |
| --- | --- | --- | --- | --- | --- |
| As above | 1 | 26 | not run | 3 | 80 |
| Other devices' barrier rounds wait with the groups' requests | 3 | 33–46 | 44–46 | 45–51 | 78–84 |
| That, with batches of 512 | 3 | 34–46 | 38–46 | 57–63 | 40–68 |
| That, with batches of 256 | 3 | 33–41 | 39–46 | 13–30 | 34–67 |
| Rounds and unrequested `Committed` wait; batches of 1,024 | 5 | 35–55 | 44–60 | 52–57 | 81–91 |
| **The same with batches of 512** | 10 | **57–87** | **64–71** | **51–83** | **68–87** |
| That, and flat rounds are not pipelined through queues | 3 | 56–86 | 66–74 | 70–80 | 82–83 |

With batches of 256, a device of normal speed is often the least served one, and the total rate falls. The last row gains too little to keep.

The simulator only models the loop. Eight real nodes, one of them at a lower priority, varied too much on the loaded machine to show a difference.

## 1,000 processes

`ceres chaos retry-storm --nodes 1000 --data-dir /dev/shm` at `df20524`, on an otherwise idle 32-core virtual machine:

| | Three runs |
| --- | --- |
| Peak capacity, jobs/s | 156, 147, 185 |
| Executions under overload, % of those at the peak | 75, 25, 51 |
| Outcomes within 4 s, % of the peak | 12, 0, 5 |
| Time to drain the saved jobs, s | 3.6, 1.4, 3.5 |

No healthy device was evicted, latency was normal as soon as the overload ended, and the checker found no violation. In the first run it could not check P4 for 18 jobs, which were first seen committed after their deadline. With fewer than 0.2 outcomes per device, the least served one got none.

### Pacing by the host's run queue

A worker learnt of competition only when a run ended, and by then all 1,000 had started. It now reads the number of runnable threads per core. From 6 to 12 of them, its pause after a long run grows from 0 to 16 s. All nodes of a host compute the same pause, so they take turns.

The same command, alternated with `2cf60da` on an idle machine, in two series:

| Version | Outcomes within 4 s, % of the peak | Least served device, % of the mean |
| --- | --- | --- |
| `2cf60da` | 0, 0, 29 and 0, 2, 17 | 0 in all |
| The run queue (`aa77278`), with a sampler of CPU time beside it | 98, 106, 93 | 0, 62, 60 |
| Also: the pause after a run whose client has gone counts from the run's start | 105, 92, 113 | 60, 58, 54 |

The run queue stayed near 9 per core, and most outcomes took 1 to 2 s. In the run that missed, 2 devices had no outcome and 19 jobs timed out. I took the timeouts for the cause and added the last rule. Three runs cannot prove its gain, and the simulator, whose runs are never that uneven, shows none.

The fairness figure is coarse: the mean is 1.4 to 1.8 outcomes per device, and the least served device has one. Above 200 jobs/s every device would need two. Values above 100% mean that the closed loop which measures the peak is itself up to 13% below the capacity.

Other programs' threads hurt. On a machine with heavy and changing other load, single runs gave 32 and 68%. There, a pause that starts at 3 threads per core, and ignores the runs' own slowdown, gave 93 and 140% of an earlier peak. I left it at 6, because a device that merely has other work would then refuse jobs.
