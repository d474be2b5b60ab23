# The radius of a flooded area was ignored

**Found by** an independent test of the fixes to the built-in programs. A route passed 111 m from a diagonal strip with `"radius": 350`. The radius of any wide area was ignored too.

**Cause.** An area was taken to include its radius if its bounding box was wide enough, because GIS tools keep that property on the buffer that they make.

**Fix.** The width is no longer measured. The route is planned around the area as drawn, and refused if it comes within the radius of any edge. Otherwise it is the shortest under both readings. A circle of exactly that radius includes it.

**Test.** `TestRadiusOfADiagonalPolygonIsRefused`, `TestRadiusAppliesToEveryEdgeOfAnArea`, `TestCircleIncludesItsRadius`, `TestUnreadRadiusIsRefused`

**Cost.** A buffered line that keeps `buffer_m` must lose that property if the route is near. A narrow area far from the route is no longer refused, unless [its unit is in doubt](route-radius-unit.md).
