# The audit at 40 nodes fails on a busy machine

**Found by** `python3 -m audit local --nodes 40 --seed 2701`, on 32 cores that other work kept busy. The audit's nodes run at a lower priority.

| Commit | Faults | Load | Result |
| --- | --- | --- | --- |
| `91846f0` | All | 40 to 80 | `ceres leave` [refused beside saved sheets](leave-beside-a-saved-sheet.md), which is fixed. Seven joiners and queued sheets waited over 60 s. |
| `8470540` | All | 35 to 90 | P1 to P3 and the totals held for 95,408 saved jobs. Two of those took 69 and 281 s. Departures, readiness and queued sheets missed their times. `fork report`, `fork read` (ten 404s) and `fork list` failed. This build had [two extensions with one tag](two-extensions-with-one-tag.md). |
| `a6efdfc` | Both forks | 20 to 60 | No check failed. |
| `a6efdfc` | `kill-holders`, `leave`, `evening` | 20 to 60 | One of 1,213 cases of `sum outbox` failed: a sum lacked a sheet that had been queued for 65 s. |
| `cacca95` | All | 40 to 125 | P1 to P3, the forks and the totals held for 86,515 saved jobs. Two took 67 and 88 s. 145 of 21,858 cases of `sum outbox` and 6 of 352 of `health` failed. |
| `228e3ec` | All | 16 cores of its own | One check of `health` failed: 60 s after `leave`, a restarted node was still copying 34 of its 1,006 shards. All others held, for 56,562 saved jobs; the slowest took 27 s. |

The job of `fork list` was set aside in `superseded/` 78 s after the sides met, probably after the audit had looked. The other failures are not traced, and no test shows them. No run with all faults has had a wholly idle machine. At 1,000 nodes, `228e3ec` passed every check that `--seed 2702 --rate 60 --faults churn partition pause kill-holders` tests, for 4,289 saved jobs.

On two cores that other work shared, `TestCorruptBlobsAreRestoredAndInputsAreDeleted` timed out in 16 of 24 runs of its package, and in 2 of 8 at `31a1dc3`. It passed 3 of 3 with two cores of its own, and 293 of 293 by itself. With two cores of its own, a fresh clone of `107eddf` passed the demo, and all tests in 21 minutes.

## What was the machine, and what was not

Blaming the load was mostly a wrong guess. Four causes were mixed. They came apart by lowering the rate of sheets (`--crew-rate 0.1`), by reading the bytes of each message type from a slow node's `/metrics`, and by giving the nodes normal priority instead of `nice 15`. Runs at 20 nodes are `--attached 4 --sites 3 --rate 15 --seed 21`, and those at 40 are `--seed 1`. P1 to P5 held in each run that finished.

| Commit | Nodes | Priority, load | Saved jobs | Failed | Cause |
| --- | --- | --- | --- | --- | --- |
| `c613940` | 20 | Low, 1 to 50 | 13,379 | `sum outbox`, `closures`, readiness; none in the first 10 minutes | Each resent sheet listed its day. A node with 4 Mbit/s spent 1.6 on listings, and 95% of what it received on the repair channel was no repair. Queued closures waited behind the sheets. |
| `127aa33` | 40, few sheets | Normal, 30 to 40 | Interrupted | `ceres leave`, 9 times | Two jobs that were never saved had lost their inputs. After `kill-all`, their groups waited for takeovers that could not succeed. |
| `1af480d` | 40, without `leave` | Normal, 40 to 50 | 49,132 | Nothing | The first cause is fixed. |
| `2022b3d` | 40 | Normal, 20 to 70 | 76,887 | The last merge, and 6 sheets behind it | The second is fixed. The merge refused new jobs for 78 s. |
| `b663583` | 20 | Low, 45 to 256 | 10,934 | Readiness while the load was above 150; `sum outbox`; the last merge | The machine |
| `71834df` | 20 | Normal, 45 to 90 | 6,842 | The last merge | It refused new jobs for 81 s. Two devices that had moved were still copying shards. |

The merge remains. After a short history it refuses new jobs for 15 to 35 s, at 12 and at 40 nodes, and on an idle mesh of ten for 13 s. No run with all faults has had an idle machine.
