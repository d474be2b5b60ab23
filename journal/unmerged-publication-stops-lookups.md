# An unmerged publication stops all lookups (open)

**Found by** an independent test of [merges onto small disks](merge-fills-small-disks.md).

**Symptom.** The losing side of a fork had published 30 files of 4 MB, and some did not fit on their new groups. No device could then look up any shared file, not even one from before the fork.

**Cause.** After a fork, a lookup needs one complete listing of `ceres/shared/` to find conflicts. The heartbeats' Bloom filter does not say which names the unmerged jobs belong to.

**Tried.** A third prefix in the filter, with listings of the logs alone, so that unmerged contents stop nothing. On 14 real nodes the lookups still failed, because full groups refuse the small log entries too. Accepting the partial listing was rejected on paper: a missing entry may be the only evidence of a conflict, and a lookup would then return one side's version unasked.

**Most promising fix.** Report the names of unmerged publications, and fail only their lookups.

**Test.** `TestKnownBugUnmergedPublicationStopsOtherLookups` is expected to fail.
