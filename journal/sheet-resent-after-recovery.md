# Two versions of a sheet counted after a recovery

**Found by** an independent test's script, which resends 60 sites' sheets after the severe step. One site had 1,003 kg for 3, with no question.

**Cause.** A sheet under a wrong site name had two corrections. The recovery lost the original's record of its replacement, and the last correction's record of its target. Sheets were related only through their targets, so the first and last were strangers. Resending the middle one is refused, because it has been replaced, and so restored nothing.

**Fix.** A sheet is also related to the one that counts in its place, so the sum asks.

**Test.** `TestResendingAfterARecoveryCountsNoVersionTwice` loses every subset of the nine entries.
