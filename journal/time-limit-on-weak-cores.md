# The time limit on weak and throttled cores

**Problem.** Two cases committed `time` for a job that is within the limit.

1. The [margin of 2](false-time-limit.md) ended at 20 s on every fast worker, to protect P4. At a score of 150 a guest was stopped after four times the reference time, while a core at half of that score needs 6.7 times. Raspberry Pis score about 150.
2. The speed was measured only when a run reached its limit. A core that was throttled for the first seconds and had recovered by then was judged at its full speed.

**Options for the first.** The figures are from `TestUnequalWorkersKeepThePromises`: 10 devices, three seeds, a load with endless jobs and stack overflows, no faults. "Mixed" has two cores of score 125 for each of 500, and is overloaded.

| Option | Mixed: jobs committed | Only weak cores: committed, executions | Verdict |
| --- | --- | --- | --- |
| Class scores below 250 as slow | 61 of 134, 55 of 112, 55 of 115 | 24 of 31 in 31, 27 of 34 in 35, 21 of 24 in 25 | A mesh of Pis never commits a stack overflow (O3), and breaks P5. The Pis take no long job beside a fast worker. |
| No cap, and one save permit per weak core | 88 of 116, 91 of 120, 92 of 129 | All, once each | With the urgent permit, two saved endless jobs take 80 s on one core (calculated). |
| **No cap, and only the urgent permit** | 92 of 125, 81 of 125, 87 of 141 | All, once each | Chosen. One saved job takes at most 40 s. |
| Commit `time` only after a second worker agrees | Not built | | Every endless job runs twice, against P5, and a mesh with one worker never ends one. |
| Count instructions | Not built again | | A prototype cost 3 to 33%. Instructions per second differ 170 times between programs (5.4 against 0.03 × 10⁹), so a budget that admits today's jobs lets pointer chasing run for 9 minutes. |

**Wrong guess.** Removing the cap alone looked sufficient. But a run counts as starved after the nominal limit plus 15 s, which is 35 s at a score of 125, so each endless job was offered to a second worker 5 s before it ended: 95 executions for 87 jobs. The timeout is now at least the full limit plus 3 s.

**The second.** The watchdog measures the speed whenever a run has used another 40% of its limit, and keeps the longest limit. A slowdown between two measurements costs at most those 40%, and the margin has 50% to spare. A job of under 2 s pays nothing. A longer one pays a measurement of about 170 ms, in another process, for each 2 s or more. A failed measurement no longer stops a run that has time left.

**Cost.** A worker with a score of 125 to 249 answers `submit` with the outcome instead of an early receipt. A device that is throttled after it has announced its score holds an endless job for longer than its permits assume; the job is then offered to another worker, as a starved one is.

**Left.** The measurement runs in its own process. If the system keeps the guest on a core that is under half as fast as the one that measures, no clock shows it.

**Tests.** `TestWeakCoreAtHalfItsScoreGetsEnoughTime`, `TestCoreThatWasThrottledDuringTheRunGetsEnoughTime`, and weak cores among the simulator's random faults.
