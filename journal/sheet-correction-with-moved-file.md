# A correction took over an equal delivery of another day

**Found by** an independent test of the clients. Friday's delivery was sent on Saturday and assigned to Friday. Saturday's was mistyped, and corrected to the same content. The two became versions of each other, and the printed `assign` removed one from a complete sum.

**Cause.** A day has one log for each content, so the correction found Friday's sheet, and let that replace its target.

**Fix.** If that sheet is in another day than the target and no version of it, the correction becomes a [copy](sheet-equal-after-assignment.md), which is undecided until `confirm`. A withdrawn sheet without versions is still reused, because moving it loses nothing.

**Test.** Three cases of `TestSheetsBesideOneThatHasLeftItsDay`. On three real nodes, the printed command now gives both days their totals.

**Regression,** found by an independent test of this fix. Once the other sheet was withdrawn, repeating the correction reused it as a rival of the copy, and two sums became incomplete. It is now reused only if there is no copy (a fourth case, and three real nodes).
