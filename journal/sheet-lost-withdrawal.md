# The severe step lost a withdrawal, and the sum was complete

**Found by** an independent test of the operator's tools. All holders of one `withdraw` entry were destroyed. After the recovery the sum exited with 0 at 200 l instead of 100.

**Cause.** A lost last entry of a log looks like no entry, and a sum did not know of the recovery.

**Fix.** Nothing can restore the entry, so the sum asks. Each sheet and each acceptance records the epoch of the latest severe step. A day with a sheet from before it is incomplete until an acceptance from after it, and the message says what to check first.

**Cost.** One `ceres sites accept` for each earlier day. A job with its own ID has no such record, so each later day that has one needs it too.

**Test.** `TestLostWithdrawalIsAskedAbout`.
