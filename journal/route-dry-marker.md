# A marker with `"flooded": false` was ignored

**Found by** an independent test of the clients. A route passed a Point noted "half of the road is gone", and a Polygon with `"access": "no"`, because their layer had that column. 0.2.0 has this.

**Cause.** Any marking exempted a feature from the check for unknown ones.

**Fix.** A dry feature is still checked if it has a restriction, a note or a warning, or is a Point with a name or a type.

**Test.** `TestDryMarkerIsRefused`

**Cost and limit.** A named dry Point within 50 m of the route needs `"blocked": false`. A dry Polygon with only a name passes unless the name has a listed warning, because a survey of wards would otherwise refuse every route.
