# A route omitted a layer without a file name

**Found by** an independent test of the clients. The page routed across a bridge that the published `closures` marked as flooded.

**Cause.** It recognized maps by name or file name. A version has no file name until its job commits, and none ever if it came from stdin.

**Fix.** Any other input is a map until its first 64 KiB show that it is neither GeoJSON nor OpenStreetMap data.

**Cost.** A page that plans routes requests each such input once per visit.

**Test.** `TestWebPageRoutesOverLayersWithoutAFileName`.
