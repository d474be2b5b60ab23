# A merge reported the markers of a repair as superseded

**Found by** an independent test of the core. Release 0.2.0 does not have it.

**Symptom.** Both halves of a mesh took the severe step and looked up a shared file. After the merge, `ceres/shared/repair/EPOCH/1` was reported as superseded, so exports exited with 6 and `ceres leave` was refused, although nothing conflicted.

**Cause.** The marker's ID contains only the epoch of the recovery, which both sides share. The two executions have different IDs, and `checkDisputes` set the loser's aside like a user's job. The `?` entries that fill the gaps of a log collide in the same way.

**Fix.** The dispute of such a record (`Job.IsPlaceholder`) ends once any outcome has committed under its ID. It holds no user data. A real entry that loses against a `?` is still kept and reported.

**Test.** `TestPlaceholderOfASharedFileIsNotSuperseded`. On six real nodes, the merge now reports no problem, and export and leave exit with 0.
