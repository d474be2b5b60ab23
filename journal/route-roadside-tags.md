# A guard rail or a muddy sidewalk closed a road

**Found by** an independent test of the fixes to the built-in programs. Trucks made a silent detour around `barrier=guard_rail` and `surface:sidewalk=mud`. No release had this.

**Cause.** Every barrier on a road was taken to cross it, and every surface to be the carriageway.

**Fix.** Barriers that run along a road, and surfaces of its sides, close nothing. Unknown ones still do.

**Test.** `TestQualifiedTagsOfARoadApply`
