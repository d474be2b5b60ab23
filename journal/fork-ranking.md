# A minority could win a fork and replace the majority's outcomes

Found by a review of the project's own records. One cut-off device that took the severe step and committed one job outranked four idle devices that had never stopped. So did a set of disk images. A job that the majority had committed then got a second `execution_id`.

## Cause

Histories ranked first by whether they had written since the fork, which any device can do.

## Fix

They rank first by the quorum with which they left the last shared view: running processes, restarted disks, or a minority's severe step. Paxos lets only one history have the first kind, so a majority that kept running never moves. An extension of the policy records the kind of each recovery. That also keeps a running majority first when it takes a recovery step itself, which starts a branch as images do.

A new field in the rank would have needed new wire and store formats. As an extension, an earlier release would have ignored it, and two sides that order the same ranks differently can each move to the other. The class is therefore folded into the three existing fields, in a way that keeps the order under the old comparison. Until a side's leader is upgraded, that side ranks as restarted disks.

Ranking by `Policy.AbandonedBefore` was tried and is wrong: a founder's image then beats a mesh that once abandoned one device.

## Cost

If an abandoned majority is found and started out of range, the survivors lose the merge, however much they have committed. Their jobs commit again, and IDs that both used return to the majority's outcome. That also holds if the majority had gone on without the survivors, and only one of its devices is found and takes the severe step.

## What no design can fix

- Images that start out of range have the disks and messages of a mesh after a power cut, which must go on. They can commit a used ID again. Counting every start as a restored copy on file systems without birth times only moves that decision to the mild step, which the operator would then need after every power cut. A search of 15 s instead of 3 s delays every morning, and does nothing for images out of range.
- Destroyed and cut-off devices are equally silent, so a mistaken severe step can do the same. Removing `--force` would leave that to every remnant of a third or more.

`TestImagesOutOfRangeCommitNoSecondOutcome` and `TestSevereStepBesideAWorkingMajorityCommitsNoSecondOutcome` are expected to fail.

## Tests

`TestResultFromBeforeAForkSurvivesASecondRun` and `fork_rank_test.go` in `internal/verify/sim`. Random forks now fail if the majority moves.
