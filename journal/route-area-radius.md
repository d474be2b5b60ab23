# The radius of a flooded area was ignored

**Found by** an independent test of the fixes to the built-in programs. A route passed 111 m from a diagonal strip with `"radius": 350`. The radius of any wide area was ignored too.

**Cause.** An area was taken to include its radius if its bounding box was wide enough, because GIS tools keep that property on the buffer that they make.

**Fix.** The width no longer decides that an area includes its radius. The route is planned around the area as drawn, and refused if it comes within the radius of any edge. Otherwise it is the shortest under both readings. A circle of exactly that radius includes it.

**Test.** `TestRadiusOfADiagonalPolygonIsRefused`, `TestRadiusAppliesToEveryEdgeOfAnArea`, `TestCircleIncludesItsRadius`, `TestUnreadRadiusIsRefused`

**Cost.** A buffered line that keeps `buffer_m` must lose that property if the route is near. An area too narrow for its radius is still refused far from the route, because [its unit may be unknown](route-radius-unit.md).
