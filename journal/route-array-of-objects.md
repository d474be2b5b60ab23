# A harmless array of objects closed its road

**Found by** an independent test of the [fix for warnings in arrays](route-warning-under-a-reference-key.md), which caused it. `"work_orders": [{"status": "closed"}]` gave a detour with exit code 0, and a photo's link or a column of inspections rejected the map, despite `ignore_properties`. No release has this.

**Cause.** The text that stood for an array was stored as an ordinary value, which the rules for floods and obstacles interpreted. Any unknown status in it was a warning.

**Fix.** Arrays of objects are kept apart from the tags. They can only refuse a route that uses their road, and `ignore_properties` lifts that. Only a flood marking or a word for damage is a warning.

**Test.** `TestArrayOfObjectsClosesNoRoad`

**Cost and limit.** `[{"reason": "bridge collapsed"}]` is now an error instead of a detour. Warnings count towards the 10,000 unknown properties even if ignored (`TestKnownBugValidMapIsRefused`). Other words pass in a column that 200 roads have (`TestKnownBugRestrictionThatResemblesMapDataIsIgnored`).
