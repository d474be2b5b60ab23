# Attached devices as workers

## Problem

Four devices in five are attached, and ran nothing. A phone's photo was uploaded to a member that was no faster.

## Options

In each the proxy holds the lease and commits, so the ballot fences the device and the register has no new rule.

| Option | Verdict |
| --- | --- |
| The device holds a long call open for each free worker. | Rejected on paper: its polls exceed the idle budget. The offer is a field of the keepalive, and the proxy calls the device. |
| The proxy counts the devices as its own workers, and advertises that capacity. | Rejected on paper. Capacity in the view changes with every phone, and a saved job would wait for one that sleeps. |
| **Work stealing.** A device takes a job that would wait in its proxy's queue and is not yet saved. | Chosen. A saved job is lent only while no member has a worker, so P4 does not depend on a phone. |

## Results

In the simulator, 5 members can run 10 jobs of 500 ms a second, and get 25 a second for 40 s. Two seeds of `TestAttachedWorkersRaiseTheCapacity`:

| Attached workers | Committed |
| --- | --- |
| None | 404 of 1,000 (one seed) |
| 30 | 1,019 of 1,019 and 1,001 of 1,001, at 1.00 executions a job |
| 30, of which 4 stall and 4 die | 1,026 of 1,030 and 977 of 982 |

The mutations `O8-attached-worker-is-fast` and `O8-origin-runs-only-new-job` are caught by seeds 321 and 79.

## Wrong guesses

- A paused proxy still counted as a member with a worker, so its saved jobs were never lent, and hung.
- The state of spot checks was kept in the table of the proxy's workers. A device that runs only its own inputs is not in that table, so its count restarted with each job.
