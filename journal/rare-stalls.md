# Rare stalls of saved jobs

Five of 600,000 random seeds at b4a6918, and one seed at 1e04281, ended with "saved job has not committed in 1m0s of a stable majority". The traces showed six different causes. The check was right each time, and no exemption changed.

A fix renumbers the seeds, so a seed that passes afterwards proves nothing. Each fix has a scripted test instead, which was run with and without it.

| Seed | Cause | Rule | Test |
| --- | --- | --- | --- |
| 30195798 (1e04281) | Two of three group members had disks that did not sync. A heartbeat needs no sync, so they stayed in the group. | A record's sync that exceeds the eviction timeout sets a fence, which holds all output. | `TestMembersWhoseDisksHangLeaveTheirGroup` |
| 40200170 | The only fast worker's output waited behind its other outputs. After 9 s it took that for a stall and discarded the outcome, and a slow device ran the job again. | The transfer timeout restarts when an earlier output of the device is confirmed. | `TestOutputsThatWaitForTheUplinkAreNoStall` |
| 40035448 | Two of three members had restarted, and fetched the 512 KiB output of every uncommitted `Done` at 4 Mbit/s before they voted. That took 22 s after their last restart. | A catch-up waits for no output of a record that keeps its input. C6 already allowed the merge when that fetch failed. | `TestMemberVotesBeforeTheOutputOfAnUncommittedRecordWithItsInput` |
| 40467548 | After a recovery, the verification (C7) started again in each interval. A minority kept restarting, and with two records per batch no member finished. | Each batch is confirmed like a write, and the next verification continues after it. Merging an earlier committed record resets the cursor. | `TestVerificationFinishesAlthoughEachIntervalIsShorter`, `TestResumedVerificationChecksRecordsMergedBeforeItsCursor` |
| 40444674 | Two of three members ran from old backups, and the mild recovery step trusted them. The third was admitted 0.3 s later, outside the group, and its handover dropped the only `Saved` record before the takeover. | A former holder keeps its copy while it has an uncommitted record from before the recovery. | `TestFormerHolderKeepsASavedJobThatARecoveryLeftOnlyThere` |
| 40598219 | The only fast worker had 16 slots and a 4 Mbit/s uplink, on which an output took 2.1 s. Over 40 jobs were saved, most of them before it knew the size of an output. | None here: admission has to bound the outputs of saved jobs. | |

## Rejected

- **Queueing the outputs of takeovers** (40200170). Takeovers bypass the upload queue, which looked like the cause. With the production limit on active uploads the queue admits all outputs of the test at once: 12 jobs ran 17 times with and without that change, and 12 times with the new timeout.
- **Adding the size of the other outputs to the timeout** (not tried). A worker whose uplink has failed would keep its leases longer with every job.
- **Keeping only the batches that the whole group answered** (not tried). That needs no further barriers, but makes no progress while some member is always down.

## Left

A verification batch that a member does not answer waits for one reply timeout. Intervals that are all shorter than that make no progress: the scripted test fails with intervals of 0.5 s and passes with 1.5 s. Production views are normally at least a second apart, and its batches hold 257 records.

## Repeated choices at f2f47ce

In two seeds a retry made the same useless choice each time. Both tests fail without their rule.

| Seed | Cause | Rule | Test |
| --- | --- | --- | --- |
| 50082507 | A job crashed the runtime on two workers. Each holder knew one witness (O2) and sent the job back to that very device, its nearest worker, so the two reports never met. | The witness ranks behind other workers. It is not excluded, since a second run on the only worker may succeed. | `TestCrashedJobReturnsToItsWitnessOnlyIfNoOtherWorkerAccepts` |
| 50011967 | The only verified member of a group answered comparisons but received no `VerifyRequest`. Each timeout started a new pass of the catch-up, which selected it again. | The pass continues with the next source. | `TestCatchUpSkipsSourcesThatAnswerNoVerifyRequest` |

**50059343 and 60084960.** After a power loss, the group had merged six of the seven copies of an epoch. The seventh device lost every message above 1,000 bytes, so it stayed in the view and could not send a record with a 2,000-byte input. C3 waited for every restarted member in the view, and the shard stayed blocked. The check is right: P4 exempts only a shard whose holders are all cut off.

The real transport splits datagrams on such a path, which the simulator does not model. But any member that answers heartbeats and never delivers its copy has the same effect. C3 now skips a minority of such members [after a timeout](majority.md#marks-that-survive-a-restart) (`TestMemberThatDeliversNoCopyBlocksNoShard`).

**700004948 and 700027588.** Two members of a group of three kept restarting, and each admission made them non-voters again. A restart had reset the backoff, which was the joiner's own. The leader now keeps it, and evicts the device meanwhile (`TestRestartingMinorityDoesNotOccupyAGroup`). Keyed by device alone, it kept two clones from ever replacing each other in 2 of 5,000 seeds, so it applies only to requests from the admitted address.
