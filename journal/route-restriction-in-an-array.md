# A restriction in an array of objects was ignored

**Found by** an independent test of the [fix for harmless arrays](route-array-of-objects.md), which reintroduced it. A truck took a road with `"maxweight": [{"value": 3}]` or `"access": [{"value": "no"}]`.

**Cause.** The key counted as understood, although no rule sees an array of objects.

**Fix.** Such an array under the key of a rule, a surface or a barrier refuses a route on its road. As a column of 200 roads it refuses every route. `ignore_properties` lifts both.

**Test.** `TestArrayOfObjectsUnderARestrictionKeyIsRefused`

**Still open.** `"flooded": [{"value": true}]` on a Point or Polygon with an ID is ignored (`TestKnownBugRestrictionThatResemblesMapDataIsIgnored`). The fix covers only roads, and none was tried for markers.
