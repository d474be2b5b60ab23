# Overflow copies of a superseded output were never deleted

**Found by** a review of the code during the fix of [merges with overflow copies](merge-lost-overflow-outputs.md).

**Symptom.** After a merge had replaced an outcome, the overflow copies of its output kept their disk space for good, even once the operator had deleted `superseded/`. It was reproduced in the simulator only.

**Cause.** `releaseOverflowCopy` deletes a copy only if the device's own committed record, or those of a majority of the group, have that output. The group's record has the other outcome, so neither ever held.

**Fix.** The holder first [saves the copy in its own `superseded/`](superseded-output-of-late-holder.md). It deletes the copy in an audit at least 5 minutes later, if a majority of the group still has the other output. Until then a device with the record can fetch it. A departing holder does not wait. No audit adds copies of such an output, or the holders would pass it back and forth.

**Test.** `TestOverflowCopiesOfSupersededOutputsAreDeleted`.

**Cost.** The time of the save is not stored, so a holder that restarts before the deletion saves the output again.
