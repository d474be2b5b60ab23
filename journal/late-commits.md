# Late commits of large outputs

Two of 300,000 random seeds at f2f47ce ended with "saved job has not committed in 1m0s of a stable majority". Both had outputs of 512 KiB and backhauls of 4 Mbit/s. The check was right each time, and no exemption changed.

A fix changes the course of a seed, so each has a scripted test, which fails on all of its ten seeds without the fix.

| Seed | Cause | Rule | Test |
| --- | --- | --- | --- |
| 50066546 | A run finished 70 ms before its `Saved` was confirmed, so its output was queued as that of an unsaved job. It kept that priority, and the outputs of later saved jobs overtook it for 60 s. | A waiting output is queued again when its job is saved. | `TestOutputQueuedBeforeItsJobIsSavedPrecedesLaterOutputs` |
| 50151329 | All six fast workers were in one site. The transfer timeout assumed 2.7 Mbit/s for each, so they discarded their transfers after about 8 s, and the jobs ran again behind the same backhaul: about 90 runs for 33 jobs. | A saved job's output is timed at 256 kbit/s like any other, but for at most the 25 s that the largest output already had. | `TestOutputsThatShareABackhaulAreNoStall` |

With the longer timeout alone, the second seed completed 53 transfers over that backhaul in 66 s instead of 33, and passed.

## Cost

A worker whose own uplink is slow but works now keeps a job with a 512 KiB output for 26 s instead of 11 s. A transfer that fails is reported by the members, and its timeout is unchanged.

## Rejected

- **No limit for saved jobs** (used only to confirm the cause). A slow worker would keep an 8 MiB output for over four minutes.
- **Restarting the timeout while bytes arrive** (not tried). It needs progress reports from package `blob`, and a worker with a slow uplink would never release its lease.

## Left

The second seed's outputs need most of a minute on that backhaul even when no transfer is discarded. Admission estimates each device's uplink, and does not bound the sum over a site. A slightly larger burst would still miss P4, as 40598219 in [rare-stalls.md](rare-stalls.md) does.
