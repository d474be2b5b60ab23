# "Observation date" was no date

**Found by** an independent test of the fixes to the built-in programs. Counts of 500 and 480 on two dates gave 980, and an expired row counted. No release had this.

**Cause.** The fix for statuses let a remark word outrank every other word of a title.

**Fix.** A date or expiry word outranks it. Cells that are no dates are still read as remarks.

**Test.** `TestDateTitleMayHaveARemarkWord`
