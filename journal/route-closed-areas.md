# A closed ward and a radius in kilometres were ignored

**Found by** an independent test of the built-in programs. Routes crossed a polygon with `closed` and `boundary`, and a flood with `radius_km`.

**Cause.** The exception for a closed shop applied to every mapped feature. Only two keys were read as a radius.

**Fix.** An area or line whose tags describe an obstacle is a marker, so a route through it is refused. So is a Point with a closure word other than `closed`. A size under another key, or a radius on a line, is an error.

**Test.** `TestRouteThroughAClosedSiteIsRefused`, `TestUnreadRadiusIsRefused`
