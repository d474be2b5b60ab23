# A restricted copy with an ID and no `highway` was ignored

**Found by** an independent test of the fixes for copies. A truck took a road whose copy had only `osm_id` and `access=no`, `maxweight=3` or `oneway=-1`. 0.2.0 has this.

**Cause.** A line with an ID and no class was neither a road nor a marker, so its restrictions were dropped.

**Fix.** It keeps them for roads with the same ID, and a route that violates them is an error.

**Test.** `TestRestrictedCopyWithAnIDAndNoClassIsRefused`

**Limit.** The map's road needs the ID too. Otherwise the line may be any mapped feature beside the road (`TestKnownBugRestrictionThatResemblesMapDataIsIgnored`).
