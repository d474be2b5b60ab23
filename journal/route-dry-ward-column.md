# A dry ward with `state_name` refused every route

**Found by** an independent test of the [fix for dry markers](route-dry-marker.md), which caused it. `STATE_CODE`, `observer` and `observed_at` did the same. No release has this.

**Cause.** These keys were taken for notes.

**Fix.** The word `state` makes no note of a dry feature's property, unless the key names a road, as `road_state` does. The stem `observ` became `observa`, and a timestamp is no note.

**Test.** `TestDryMarkerIsRefused`
