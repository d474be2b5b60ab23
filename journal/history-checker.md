# Checking the promises from client histories

## Problem

A deterministic guest returns the same output from every execution, so a double commit is invisible in the output. A client that retries turns a lost job into a new one, so a loss is invisible too. The checker also has to judge millions of operations from three sources: the simulator, the process harness and the benchmark.

## Options

| Option | Result |
| --- | --- |
| Porcupine alone | It says only "not linearizable", and cannot express receipts, deadlines, the minority rule or the expected output. Its search is exponential in the concurrent operations on one ID, which a retry storm produces. |
| Direct rules alone | One pass per ID, with a message that names the two conflicting operations. A missing rule would go unnoticed. |
| Both (chosen) | 5.1 s for a million operations on 500,000 IDs (`go test ./internal/verify/history -bench .`, one run on a shared AMD EPYC). On 20,000 randomly corrupted histories the two methods reject exactly the same ones. |

A submission is two operations in the Porcupine model: an effect that may land at any later time, and an observation. As one operation it would reject a correct history, in which a read sees "pending" while a waiting submission is still on its way to "committed".

## What the driver does so that the checks can fail

- It compares whole outcomes, `execution_id` included, and races three inputs under one ID.
- 30% of its clients never resubmit.
- It keeps reading a saved job after its client has timed out. Otherwise a late commit and a late reader look the same. Jobs without such evidence are counted as untimed, not as held.
- Every scenario ends by requiring new commits, because a mesh that refuses everything breaks no promise.

## Wrong guesses

- **Finding the stalled worker by executor CPU time.** The first version reported a takeover 0.42 s after the pause, which a 3 s lease excludes. The previous case's worker had woken up and was still finishing its superseded run, so the wrong node was paused. The scenario now waits for that executor to be idle; the same figure was then 2.98 s.
- **250 ms is enough to read a node's counters before killing it.** With 400 node processes on 32 cores, `kill-all` reported 0.685 executions per job. The timeout is now 2 s, and P5 is `not checked` whenever there are fewer executions than commits.
- **A per-second p90 shows recovery.** At 20 jobs/s on 5 nodes a second holds about 8 jobs of the majority side, so its p90 is its maximum, and "recovery" took the whole 40 s of the cut. A second now needs 3 slow jobs to be abnormal.

## Cost of the driver

It uses the public Go client, so that the benchmark measures what users run. Against a mock server, pinned to 3 cores, with 256 clients and 1 KiB inputs, it sent 26,900 jobs/s at 0.093 ms of CPU per job, generating and recording included (one run of 4 s). That is enough for the saturation benchmark, so no special HTTP client was written.
