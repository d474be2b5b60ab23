# A column of numeric pairs exceeded the time limit

**Found by** an independent test of the [fix for warnings in arrays](route-warning-under-a-reference-key.md), which caused it. A 4.3 MB map with 720,000 pairs took over 5 s. No release has this.

**Cause.** Each nested element ran through all rules for floods and obstacles.

**Fix.** Arrays in arrays are skipped again, and the members of an object get a shorter check.

**Test.** `TestNestedArraysAreSkipped`

**Cost and limit.** On a busy machine the pairs take 0.7 s. 4.2 MB of small objects take 1.1 to 2.4 s, against 0.2 to 0.8 s when they were skipped. An object in an array of arrays is not read (`TestKnownBugRestrictionThatResemblesMapDataIsIgnored`).
