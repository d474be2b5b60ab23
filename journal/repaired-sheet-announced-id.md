# A repaired sheet was announced under the withdrawn sheet's ID

**Found** by an independent test of the fixes. A sheet was rejected for an empty line, withdrawn, repaired and sent again. `withdraw` and `assign` with the printed `job ID:` succeeded, and the repaired sheet stayed in the sum.

**Cause.** `run` and `submit` printed a prediction before they sent the file. The node chooses another ID for a repair, and for content that it has under another name.

**Fix.** They print the ID from the node's answer.

**Test.** `TestRepairedSheetIsAnnouncedUnderItsOwnID`.

**Cost.** The line appears later, and not at all if the request fails. Repeating the command needs no ID.

**Open.** A queued repair still shows the prediction (`TestKnownBugQueuedRepairIsAnnouncedUnderWithdrawnID`).
