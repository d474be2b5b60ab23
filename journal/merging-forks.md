# Merging two histories

## Problem

[V7](one-history.md) stopped the history with the lower count. Its devices set their stores aside and listed job IDs for a person to send again. Three results showed that this was wrong:

- Eight survivors took the severe step, revoked a key and committed 50 jobs. The other twelve were found, and ran out of range for 15 s without a request. All 50 jobs then read as not found, and the key was a member again, in 5 of 5 seeds.
- Twelve undetected backups replaced a running mesh that had shrunk to eight, because a backup keeps its count.
- Of 725 ties, 24 failed, and in 18 both sides discarded stores. A clone gave up its ID and rejoined its own side, which raised that side's count. The Spin model had assumed fixed ranks.

## Who goes on

| Option | Verdict |
| --- | --- |
| An operator chooses | Both sides go on committing until somebody reads `status`. |
| A rank that is fixed at the branch | A founder's first image and the mesh both have a branch in epoch 2 with one member, so 4,000 devices would lose by a hash. |
| Current ranks, with "has confirmed a write" first | That bit changes while the sides meet, as the count did. Spin finds both stopping. |
| The loser decides a last view | It needs a rank that never falls, and another view to refresh it. |
| Each side fixes its rank for this fork in a view | Chosen. The winner needs a view anyway, for the revocations. |

Only the last was built. The epoch of the latest confirmed write travels up and down with the heartbeats, so no write needs a view.

A device without a quorum gets no such view, and must still be able to move. It uses a rank that it has accepted, without which Spin finds both sides stopping, or else current ranks. My first version fixed a rank on meeting any device. A search showed one stray image fixing "idle" long before the real meeting, so a rank is now fixed only against a side that could win.

Clones in different histories no longer exchange priorities. The tie test passes 1,500 seeds.

Images of the mesh's current view made no fork at all: their branch looked like its successor, so the originals followed it, and the jobs since the images were lost. A member with a quorum now answers a branch that it has not voted for with a view of its own. One that has only missed the vote follows up to 6 s later.

"An idle side never wins" is no total order, because three histories fork at different epochs. With histories of 5, 3 and 4 devices that meet at once, 15 of 100 seeds did not merge. In the one that I traced, each lost to the next and no quorum remained. A cycle needs a history that wins with one rank and loses with a lower one. One rank for all its forks would let an idle side win, so a history now waits 15 s before it fixes a different rank. That left 4 of 300.

Those had another cause, as did 2 of 300 seeds in which two sides lose their quorums while they meet. One device held a rank above the other side's, while the rest of its side had moved, so it waited for good with its jobs. It now moves once half of its view has answered from another history under new IDs. Both tests pass 300 seeds.

Two sides could still both give way, because each could record the fork without a rank while the other lacked a quorum. `crossed-moves` shows it with delayed snapshots, and Spin once both sides may lose their quorums. Fixing a rank in every record would bring back the stray image's "idle". So a device that has accepted its side's record now moves only to a fixed rank, and asks for one. The cycle of three still rests on the 15 s. Ranking by the epoch of the latest write is a total order, but would let three restarted devices beat 4,000.

The first two forms of that scenario passed without the rule. They let the larger side's rank rise between the meetings, but a device compares again when the snapshot arrives, so one rank has to fall. The larger side now shrinks, and 20 of 20 seeds catch the removal.

## A second run of an earlier job

One seed in 150,000 set aside an outcome from before the fork: a lone recovered device held the saved record, ran the job again, and won. Two outcomes are then committed, and either may have been read. None of these options was built:

| Option | Verdict |
| --- | --- |
| The side that gave nothing up wins | It was idle. Every ID that crews had sent again after the recovery would then change its outcome. |
| A takeover adds nothing to the rank | The lone device wins with its first new job instead. |
| After a severe step, run an earlier saved job only when a client asks | It breaks P4 in every recovery that has no fork, and a single read restores the conflict. |
| The earlier outcome replaces the later one in the winner | Any holder may serve a committed record, so reads would alternate until another verification. The winner's clients would see the change in place of the loser's, whenever an old disk returns. |

Guests are deterministic, so the second run has the same result and differs in worker, CPU time and execution ID. The checker counts the case as `forked-rerun`, and requires that result and a listed conflict. `TestResultFromBeforeAForkSurvivesASecondRun` scripts it. A run near the time limit, or an unconfirmed record of another spec, can still change the result.

## Forks without a branch

A severe recovery had to decide a change that its side had accepted, which started no branch, and then timed out (1 of about 265,000 seeds). Its devices had another view than the majority, with the same branch hash, and neither followed nor moved.

My first fix flagged the decision, so that the next view started a branch. A scripted test showed that this is too late: with both sides in the same epoch, the majority gave up its history for the remnant's. The minority of a severe recovery now ignores such a change, since its quorum never promised to meet the others'. Images cannot do that, because they look like a power cut. A device that gets a decision with another parent therefore presents its view as a branch. Clones among those devices displaced their originals and then left, which stopped 7 of 100 seeds, so a clone must now install the views before it is admitted.

One case remained. Nine originals commit 20 jobs and stop, images of their last view start, and the originals return: 0 to 8 of the jobs were missing from their groups in five seeds, and no fork was reported. The views equal those of a power cut, so only the records differ. [C7 now follows every branch](restored-snapshots.md).

## The loser's records

| Option | Verdict |
| --- | --- |
| Submit the listed jobs again | A committed record has no input, and a new run has another execution ID. |
| Propose every record again | One ballot for each job of the shared past too. |
| Flag a shard's copy as foreign | Voting, serving, transfers and handover would each need a second condition beside C7's. |
| Start C7 with the view that records the fork, and dispute the later records at once | Chosen. It also finds the jobs that a winner made of old images lacks from before the fork. |

The store is converted in place, which removed the second store, its copy and the list. Later ballots mean nothing in the other history, and become zero. A ballot just above the shared ones would keep more order, but could override a write that only the winner knows. Delays of 10 and 20 s for uncommitted records stand in for the lost order. If they do not suffice, the result is a listed conflict.

Zero alone was wrong for a job from before the fork (1 of about 265,000 seeds): the later ballot had replaced a confirmed `Saved`, so the coverage that the device regained was false. Each branch now stores the ballots of the uncommitted records. Restoring the whole records would pin their blobs and discard the loser's outcome. A `Done` at the `Saved`'s own ballot could tie with the winner's, so it takes the one below. An unconfirmed ballot of the one epoch in which the views may differ still becomes zero, as does every later ballot of a loser that has no branch.

In the simulator, with field links and 256 shards, 8 of 20 devices committed 20,000 jobs again within 40 and 50 s (two seeds, sampled every 10 s). A new job at each sample took at most 0.5 s. The price is one verification of all copies for each fork, as after a recovery.

That verification outlasted 60 s in 2 of 7,271 seeds that all had a fork episode, both with batches of one record. A marked member's replies did not count while it caught up, so it was marked again for every batch. Such a member now needs no mark if it has the records, which ended one of the two stalls. The other has 15% loss.

A wrong guess: I let only a verified record end a dispute. A former holder's copy is never verified, so it listed no conflict, in 10 of the first 545 random seeds.

## Records that cannot commit

A dispute ended only with a commit. The audit damages outputs that were never acknowledged, and such a `Done` has no input, so its job never commits. A fork disputes every uncommitted record of the loser, which then reported `merging` for good, with the advice not to send the job again.

| Option | Verdict |
| --- | --- |
| Delete an unflagged record without its payload | A `Saved` loses its flag with its history, and a flag may never have reached the disk. |
| Move it to `superseded/` | No other outcome exists, and the blob may return with another device. |
| End `merging` after a timeout | A device with a complete record of a blocked shard must still stay. |
| Keep the dispute, and leave it out of `merging` once the register has the record | Chosen. Only the status changes. |

The device reports `payload_lost` instead, unless the record is a `Done` that it never held as saved or committed. A complete record still counts as `merging` for as long as the winner holds a higher one of another spec whose payload is lost.

## Shards that only the loser held

I first left those to the severe step. With real processes, a camp of 10 then lost to a convoy of 20, and 4 of the camp's 50 jobs stayed in blocked shards. Although the convoy had no client, it could outrank the camp: taking over jobs that were under way at its switch-off confirms writes too.

| Option | Verdict |
| --- | --- |
| Abandon the former IDs automatically | It gives up the epochs of unknown holders without an operator. |
| Keep the coverage of the shared epochs | The loser's severe step has made it false, and the winner would read "not found" for jobs on devices that are only switched off. |
| Store the coverage at each branch, and keep the one from before the fork | Chosen. The few epochs from there on are covered by C3, with the new device counting as a restarted disk of its former ID. |

Three histories with slow moves still lost in a cycle in 4 of 1,200 seeds. A member paced its notices to the leader with one timer for all histories, so one could hide the other for 15 s, and the leader then fixed a second rank. The timers are now per history: 0 of 1,200.
