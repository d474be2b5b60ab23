# A closure that occurred twice was ignored

**Found by** an independent test of the [fix for inexact copies](route-inexact-copy.md). A truck took a road although a line 5 m from it said `access=no`, if the input had that line twice, or also as a dry survey line. 0.2.0 has this.

**Cause.** Any duplicate counted as the road that the closure refers to, which narrowed the width from 20 m to 1 m.

**Fix.** A duplicate counts only if it is an open road with a class, or belongs to a larger collection. One without a class must belong to the largest.

**Test.** `TestRepeatedInexactCopyIsRefused`

**Limit.** An open duplicate with `highway` still counts, because the same bytes describe a parallel road that a later layer closes (`TestKnownBugRestrictionThatResemblesMapDataIsIgnored`).
