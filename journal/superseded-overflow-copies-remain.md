# Overflow copies of a superseded output are never deleted (open)

**Found by** a review of the code during the fix of [merges with overflow copies](merge-lost-overflow-outputs.md). No fix was tried.

**Symptom.** After a merge has replaced an outcome, the overflow copies of its output keep their disk space for good, even once the output is in `superseded/`. Nothing is lost. It was reproduced in the simulator only.

**Cause.** `releaseOverflowCopy` deletes a copy only if the device's own committed record, or those of a majority of the group, have that output. The group's record has the other outcome, so neither ever holds. The holder cannot know whether a device with the disputed record still needs to fetch the copy.

**Most promising fix.** Let a `CopyReply` report that the job has committed with another output. The holder then moves the file to its own `superseded/`, named by the job's ID, and deletes the overflow entry; the operator deletes it like any other superseded output. This needs a new `CopyState`, which older builds read as `CopyAbsent`. The file must not simply be deleted: it can be the only copy, if [its holder started late](superseded-output-of-late-holder.md).

**Test.** `TestKnownBugOverflowCopiesOfSupersededOutputsRemain` is expected to fail.
