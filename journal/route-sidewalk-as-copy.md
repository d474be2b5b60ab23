# A sidewalk was refused as a copy of its street

**Found by** an independent test of the [fix for inexact copies](route-inexact-copy.md), which caused it. On foot, a route beside a street with `foot=use_sidepath` was an error if streets and paths were separate files without IDs. No release has this.

**Cause.** Any smaller collection of under 100 roads is taken for an added layer, and its width of 20 m applied to roads of every class.

**Fix.** Lines of different classes are copies only within 1 m, unless they have the same ID.

**Test.** `TestSidewalkIsNoCopyOfItsStreet`

**Cost.** A restricted line that is over 1 m from its road and has another class is ignored, as in 0.2.0, unless it describes damage (`TestKnownBugRestrictionThatResemblesMapDataIsIgnored`).

**Measurements.** Real extracts without IDs, split into streets and paths, by class and into two tiles, gave the results from before the check for copies on 248 trips each; 13 had differed. Two functions are no longer inlined, so the largest input is 4.509 MB.
