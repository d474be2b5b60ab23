# Trucks took ferries, barriers and conditionally rough roads

**Found by** an independent test of the built-in programs. `route=ferry`, `barrier=bollard`, `smoothness:conditional` and `hgv:note` on a road had no effect.

**Cause.** Roads had a shorter list of barriers than points, and any suffix of a known key counted as understood.

**Fix.** Roads and points share one test of barriers. Surface keys apply with any suffix. A note or a condition on a key that can restrict a profile is an unknown property.

**Test.** `TestQualifiedTagsOfARoadApply`

**Cost and wrong guesses.** In 12 extracts from GraphHopper's repository (© OpenStreetMap contributors), 191 of 240 random trips had a route, as XML and as GeoJSON with IDs. All still do.
