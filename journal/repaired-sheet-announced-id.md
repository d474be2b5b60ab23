# A repaired sheet was announced under the withdrawn sheet's ID

**Found** by an independent test of the fixes. A sheet was rejected for an empty line, withdrawn, repaired and sent again. `withdraw` and `assign` with the printed `job ID:` succeeded, and the repaired sheet stayed in the sum.

**Cause.** `run` and `submit` printed a prediction before they sent the file. The node chooses another ID for a repair, and for content that it has under another name.

**Fix.** They print the ID from the node's answer.

**Test.** `TestRepairedSheetIsAnnouncedUnderItsOwnID`.

**Cost.** The line appears later, and not at all if the request fails. Repeating the command needs no ID.

## A queued repair

A device that is cut off cannot know of the withdrawal, so it can only print the prediction. Another ID for every queued sheet would break the programs that rely on the predicted one.

**Fix.** A repair is linked to the withdrawn sheet before it runs. While it is not withdrawn too, `withdraw`, `assign` and `replace` refuse the old ID and name the new one. Following the link instead was rejected: a late repetition of the first `withdraw` would remove the repair.

**Test.** `TestQueuedRepairIsFoundByItsAnnouncedID` replaces the test that expected another ID. `TestCommandsWithTheWithdrawnIDDoNotMissItsRepair`.

**Cost.** Repeating the first `withdraw` after the repair fails.
