# An outcome that does not depend on the device

## The problem

The first rule was relative: 5 s of the local CPU clock, with a handoff if the device was below half of the median speed, or offers to up to three much faster workers. Four reproductions broke it.

| Case | Result |
| --- | --- |
| Three interpreters and two compiling devices, 120 jobs of 0.3 to 0.7 s | 15 committed a time limit: the median was an interpreter, and the fast workers were busy |
| A device restarts where it may not map executable memory | It kept its cached score, interpreted, and committed a time limit for a job of 0.3 s |
| One unreadable page in one worker's binary | Exit code 126 or 134 for a valid job, because the crash repeated in a new executor |
| 100 jobs, half of which trap or exceed the time or memory limit, on the first mesh | 129 executions: every such outcome on an interpreter ran again |

The last row shows that more confirmation could not be the whole answer: it trades false outcomes for P5.

## What measures the limit

All figures are the best of three runs on a loaded AMD EPYC virtual machine with a score of about 740. The interpreter is a `GOARCH=386` build on the same machine.

| Guest | Compiled | Interpreted | Ratio | Instructions per ns, compiled | With a fuel counter, compiled and interpreted |
| --- | --- | --- | --- | --- | --- |
| `spin` | 5.4 ms | 415 ms | 77 | | |
| `checksum` | 3.0 ms | 163 ms | 54 | | |
| `triage` | 10 ms | 394 ms | 39 | | |
| `route` | 4.0 ms | 66 ms | 16 | | |
| `tally` | 1.6 ms | 20 ms | 13 | | |
| Loop with 1 addition | 3.5 ms | 316 ms | 89 | 10.2 | 2.7 and 2.3 times as long |
| Loop with 16 additions | 21 ms | 1,882 ms | 89 | 13.0 | 1.0 and 1.5 |
| Dependent divisions | 18 ms | 433 ms | 24 | 2.5 | 1.0 and 1.9 |
| Dependent loads over 16 MiB | 161 ms | 748 ms | 4.6 | 0.47 | 1.0 and 1.7 |

The fuel counter was written by hand into the four kernels, as one subtraction and test in linear memory per loop iteration.

| Option | Verdict |
| --- | --- |
| Fuel: count instructions | The only exact rule, and rejected. An instruction's cost varies 28-fold on one core. Fuel for 5 s of additions lets the loads run for 138 s, against P4; fuel for 5 s of loads stops additions after 0.18 s, which breaks programs that pass today. It also needs a decoder for every instruction, and slows tight loops. |
| Always confirm on a second device | Twice the executions for failing jobs, and two interpreters confirm each other. |
| Scale by the fastest worker of the view | Keeps P4 on a mesh of interpreters, but the outcome then depends on whether the laptop was switched on. |
| Scale by measured speed, against a fixed reference | Chosen. No handoff is needed for correctness. |

`spin` is near the top of the ratios, so scaling by it errs on the generous side for all real programs tried, and by 16% on the other side for pure additions. The reference is 500 and not this machine's 740, so that noise in the score (718 to 754; 7 to 11 for the interpreter) leaves ordinary laptops at exactly 5 s. Faster devices are not scaled down, because jobs that passed before would fail. Not measured: in-order ARM cores, where a loop bound by multiply latency probably flatters the core.

The score is measured at each start, in one executor and without the disk: 18 to 32 ms of wall time for either engine, because the iteration count doubles until a run takes 1 ms. It uses CPU time, so competition for cores hardly moves it. The published score only guides scheduling. The verdict uses a new measurement, taken when a run passes the limit, and so covers throttling. A short job never pays for it.

## P4 and P5 on slow workers

An interpreter may need 250 s to reach the limit, and until then a good job and an endless loop look alike. No design can both commit within 60 s and be right. A late answer is better than a permanent wrong one, so a slow worker runs to the end, but does not save the job first: it makes no promise that it cannot keep. Save permits already bounded the saved work per worker to 20 s; dividing that by the scaled limit gives 4 at the reference, 1 at a score of 125, and 0 below, which is the definition of *slow*.

While a fast worker exists, a slow one should not sit on a long job, and each abandoned run costs P5. Keeping slow devices idle would waste a mesh of phones during a burst. So they earn runs: 25 short jobs of a program pay for one, and a long or failed one clears the credit.

| Workload | Before | After |
| --- | --- | --- |
| The 120 jobs above | 15 false limits, 122 executions | 0, 120 |
| The 100 failing jobs above | 129 executions | 100 |
| 2,000 small jobs, 1 fast device and 4 interpreters | 78% on interpreters, p99 40 ms | 72%, 50 ms |
| Simulated, 2 fast of 10, 1 job in 64 endless | | 1.006 to 1.009 executions per job |
| The same, 1 job in 8 recurses too deeply for an interpreter | | 1.021 to 1.023 |

Each real-process row is one run. The last row was 1.07 to 1.08 at first: only a handoff cleared the credit, and the fast worker's commit of such a job looked short.

## Crashes

A crash of the runtime or compiler, or an executor at its memory cap, can be the module's doing, and must then commit. The cheap local evidence comes first: a death before the executor's first frame, or by SIGBUS, is the device's, and so is any crash after which the speed measurement fails. That matters because two devices can share a fault, such as a shortage of memory. What remains needs the same failure on a second fast device. Ordinary traps and limits need nothing, so P5 holds however many jobs have them. Remembering a confirmed crash per program would save the second run, and was rejected because it lets a damaged device commit alone.

The random search found that a slow worker's report replaced a fast one's, so that two fast workers never met each other's and the job did not commit (1 seed in 25,000).

Reading wazero showed one more path: it chooses its engine per runtime, by mapping a page, and falls back to the interpreter without a word if that fails. An executor near its cap could thus interpret one program on a device that measures as fast. It now probes first.

On macOS and Windows, executors have a second processor for the goroutine that watches the parent. With two on Linux, a deep recursion was charged 1.26 times its wall time. A heap ballast, the first guess, made it 1.78. Switching the collector off during the run, with the memory limit as a backstop, gave 1.04.

Backoff is per job and per device. With only the latter, one job that kills executors would close every worker. With three workers whose executors the kernel kills, 380 kills in 68 s became 29, and other jobs still committed.

## Starved runs

A run used to move once, after 25 s, and the first run was discarded. Changing one random draw exposed two old faults in existing simulator tests. A dispatch that met a takeover lost the "moved once" flag, so the job moved for ever. And the run queues' fair sharing let new jobs overtake a saved one until it missed P4. Now the first run continues and takes the job back if it finishes first, which makes any number of moves safe, and a saved job that has been queued for 10 s goes first.
