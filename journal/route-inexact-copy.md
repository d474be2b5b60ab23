# A closed copy with rounded positions was dropped

**Found by** an independent test of the clients. A truck crossed a bridge whose copy, rounded to 6 decimals, said `collapsed`, `access=no` or `maxweight=3`. 0.2.0 has this.

**Cause.** Copies needed equal positions. The fallback covered only words for damage, on lines without an OpenStreetMap ID.

**Fix.** A route that runs along a restricted line, on a road that it may be a copy of, is an error. The width is 1 m, or 20 m for a closed line of an added layer that matches no other road and has [no other class](route-sidewalk-as-copy.md).

**Test.** `TestInexactRestrictedCopyIsRefused`, `TestRoundedCopyOfAParallelRoadIsNotRefused`

**Measurements.** 17 extracts from GraphHopper's repository (© OpenStreetMap contributors; none is committed), as XML and as GeoJSON with and without IDs, gave the same result before and after on 153 trips. A rounded closure on the route stopped or changed all 110 routes.

**Wrong guess and cost.** With 20 m for every added line, a rounded closure of a side road refused 30 of 105 routes. It now refuses 1. A copy that is over 1 m from its road is still missed if it is only one-way, or if it has no ID and is in a collection of 100 or more roads without IDs or of more roads than the map.
