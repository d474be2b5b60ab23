# `submit --shared NAME --queue` gave false mismatches, and failed on an older node

**Found** by an independent test of the fixes to the clients. It repeated a batch with the digest in place of the name, and across an upgrade.

**Cause.** The outbox compared names even when both digests were known. The command sent `NAME@DIGEST`, which 43c938f refuses.

**Fix.** Each input is compared by digest if both sides have one, and by name otherwise. After a 400 the command sends the digests alone.

**Test.** `TestRepetitionComparesDigestsBeforeNames`, `TestQueueSendsDigestsToNodeOfEarlierRelease`.
