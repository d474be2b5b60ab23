# A merge that fills small disks hides confirmed jobs (open)

**Found by** an independent test of [merges with overflow copies](merge-lost-overflow-outputs.md), too late to retest a change of the protocol. No fix was tried.

**Symptom.** The losing side of a fork had 60 outputs of 1.5 MB, five small disks and two large ones. After the merge, 5 or 6 of its confirmed jobs read 404 and `ceres list` exited with 0 without them, although their holders were members (3 of 3 runs). The small devices reported `disk_full`, and 24 and 28 of 60 new small jobs were refused. Another input under a missing ID got a 503. Freeing space brought every job back within 20 s. The bug is older than overflow copies.

**Cause.** An outcome commits again through `handleAccept`, so a majority of its new group must store the output; overflow copies do not count. That fetch fills a disk down to the reserve, whereas repair stops at 1.5 reserves. A full member then refuses every new record (`lacksSpaceFor`), but still tells a read that it has none. The record stays disputed on its former holders, and after `disputeStallTimeout` `findMergeStage` reports the merge as finished, so reads and listings trust the group.

**Most promising fix.** Two parts:

1. For the wrong answer: while a member has a disputed, confirmed record whose payload is not lost and whose job has not committed, `findMergeStage` should fall to `MergeStalled` instead of `MergeFinished`, beyond the merge's 5 minutes too. That stage refuses listings and reads of unknown IDs, and admits new jobs. One full or blocked group would then refuse those requests for the whole mesh, unless the stage names its shards.
2. For the full disks: a member that is low on space should accept a disputed Done without its output, once an audit has confirmed as many copies as C9 requires. This changes what an Accepted guarantees, so it needs the full simulator search and a test beside 0.2.0.

**Test.** `TestKnownBugMergeOntoSmallDisksHidesConfirmedJobs` is expected to fail. It also requires that all jobs return once there is space.
