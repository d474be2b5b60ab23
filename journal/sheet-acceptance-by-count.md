# An old `sites accept` covered a sender again

Found by an independent test of the clients.

**Symptom.** An accepted sender returned, sent a sheet and was cut off with a correction in its outbox. Once its first sheet was assigned elsewhere, the sum was complete.

**Cause.** The acceptance named the number of the sender's sheets, which can fall.

**Fix.** It names a hash of their IDs.

**Test.** `TestAcceptanceEndsWithTheNextSheetDespiteAnAssignment`, `TestAcceptanceOfEarlierReleaseHolds`.

**Cost.** The record holds both forms, so that 0.2.0 reads it. An acceptance that 0.2.0 stored has only the number, and still holds by that.
