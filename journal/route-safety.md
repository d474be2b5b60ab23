# Making `route` safe on real maps

## The problem

0.1.0 took every LineString for a road and refused a file with an unmarked Polygon. An OpenStreetMap export was therefore refused, and after removing its polygons, trucks took stairs and rivers and ran against roundabouts. A flooded line closed only itself, so a copy laid over the base map changed nothing. The way from an end point to its road was never tested.

The maps below are the extracts in GraphHopper's repository (© OpenStreetMap contributors): Andorra, Campo Grande, Krems, Monaco, Moscow and north Bayreuth. None is committed.

## Reading exports

An unedited export has no start, end or floods, so the input is a concatenation of documents.

| Parser | Minimal module | Result |
| --- | --- | --- |
| `encoding/json` | 3.26 MB | Buffers each feature, so one of 1 MB could exceed the memory limit |
| `jsontext` tokens (chosen) | Not measured alone | One line of 249,000 positions takes 14 MiB |
| `encoding/xml` (added) | 2.73 MB, against 2.60 MB for `fmt` alone | 4.1 MB takes 1.2 to 2.0 s |

The whole module grew from 3.51 to 3.52 MB. PBF is refused: a file that fits a job holds far more positions than its memory.

Each map was converted by `osmium export` (collection and sequence), osmtogeojson and `ogr2ogr`, and rewritten as Overpass JSON. On five maps and a part of Berlin, 12 trips each have the same length in all six forms. Campo Grande differs because osmium drops the ways whose nodes were clipped. HOT's form was checked only against excerpts. The first version failed on all six maps, through three wrong guesses:

- *Rings are closed.* osmtogeojson and GDAL write open rings for clipped boundaries. Now only floods and plain lines are validated.
- *A line with only a name was drawn by hand, so it is a road.* Andorra has 22, mostly churches and museums.
- *A list of keys can tell map areas from unmarked floods.* Two lists each refused real maps. The rule now uses the fact that osmium writes every area as a MultiPolygon in the same collection as the roads. Such an area is ignored unless its tags mention water or a flood.

## Comparison with Routino

OSRM was not installable here. Routino 3.3.3 ran with its own tag rules, equal preferences, our vehicle sizes and no turn restrictions. There were 100 random trips for each map and profile, 1,800 in all. For each disagreement, a script searched the shorter path for the first edge that the other router refuses.

| Trips | Result |
| --- | --- |
| 1,338 | Equal within 2 m or 0.2% |
| 153 | Neither has a route |
| 176 | Routino uses no `track` without an access tag. We do, because it is often a village's only road. A first run led us to exclude grades 4 and 5. |
| 21 | Routino refuses `destination` roads |
| 12 | Routino does not walk on `trunk` |
| 29 | Routino's path is longer, but not once each segment is truncated to whole metres |
| 7 | Routino misses our path, and finds it when given a waypoint on it |
| 1 | Routino reaches every node of our path but the last, which is 0.8 m from a node of a one-way street that it seems to choose instead |
| 36 | We refuse an Andorran `primary` that also has `construction=primary` |
| 17 | We refuse a road with `oneway=yes; no` |
| 8 | We refuse one junction in Monaco; see below |
| 2 | We refuse `highway=road` and `width=1.5` |

GeoJSON has no node IDs, so a position that a tunnel shares with a street may or may not be a junction. The first rule separated them whenever two segments of another layer met there, which also cut a subway from its two flights of stairs. Now both lines must continue through the position. The maps have two such positions: one is a junction, and one is two nodes. Separating both costs a detour; joining both would give an impossible turn.

## Flooded lines

A buffer around the line cannot work: the detour starts at the same junction, inside any buffer. So a line blocks what crosses it or runs along it, less a trim at each end. Its distance from the nearest roads tells an exact copy (0.5 m corridor) from a rounded one (up to 3 m) and an inaccurate one (20 m).

The test flooded one way of each of 160 routes in four cities, and compared the result with deleting that way. Each cell gives the routes that still used part of the way, then those that were longer or absent.

| Copy | Trim of twice the deviation | Trim to the nearest vertex, width 4 times the deviation | Final |
| --- | --- | --- | --- |
| Exact | 0, 4 | 0, 4 | 0, 4 |
| The way itself marked | 0, 13 | 0, 15 | 0, 17 |
| 5 decimals | 2, 20 | 2, 6 | 0, 4 |
| 4 decimals | 2, 16 | 2, 19 | 1, 21 |
| Vertices moved up to 3 m | 0, 19 | 0, 14 | 0, 20 |
| Shifted 10 m | 2, 20 | 2, 26 | 1, 29 |
| Simplified by 5 m | 3, 12 | 2, 6 | 0, 13 |
| GPS trace with 5 m of noise | 1, 21 | 0, 26 | 0, 27 |

The proportional width was a mistake: a copy shifted onto a parallel road left all 235 m of its own road open. Most other misses were roundabouts, whose closed copies counted only as areas. The two that remained used 6.5 m of a 1,869 m way and 13.9 m of a 513 m way. The longer routes were not examined one by one; the rules close cross streets and parallel roads within 20 m, which deleting a way does not.

Two more rules followed. A copy that is displaced along its road ends before the road does, so the segments at its ends that lie wholly within 20 m of it are now blocked. A copy can also land exactly on a parallel road, so it counts as exact only if its ends are on vertices. A new run had 480 routes in four cities. Each cell gives the routes that used the way, were longer, or were absent.

| Copy | Before | After |
| --- | --- | --- |
| 5 decimals | 0, 16, 16 | 0, 16, 16 |
| 4 decimals | 1, 50, 42 | 0, 98, 66 |
| Shifted 10 m | 3, 61, 38 | 0, 102, 57 |
| 5 m of noise | 0, 61, 41 | 0, 101, 61 |

Removing 4 unsafe routes costs 192 more detours and refusals. We accept that, because an exact copy avoids the cost.

160 polygons with holes gave the same routes as deleting the segments that Shapely finds in them, with the Monaco junction above joined in both.

## Unknown markers and restrictions

The first rules listed what blocks a road and ignored the rest, so a Point named "Bridge washed out" and `maxweight:hgv` had no effect. Now the lists say what is harmless. One parser reads `name:mode:direction:conditional` for access, one-way rules, limits and turns, and an unknown value closes the road. `motorcar` and `goods` restrict a truck but no longer admit it.

No word list covers every language, so any unknown feature near the finished route is an error. Blocking it would turn a label such as "Clinic" into a silent detour, and refusing it anywhere would refuse most exports. The hard input is `osmium export` without IDs, where a map's stray nodes look like markers:

| Rule | Trips refused for a marker |
| --- | --- |
| A list of OpenStreetMap keys | About 77 of 280 |
| Also ignore features before the last road of a collection with 100 roads, unless they have only a label; a shorter list | 36 of 280 |
| Also areas, and labels with `geometry` before `properties`, as osmium writes them | 0 of 420 |

Features that name an obstacle are never ignored. A marker in an unlisted language can be, if it is inserted where osmium would write it and has its form or a map key. The phrase "do not" was a wrong guess for an obstacle: French survey points say "do not move this node".

Roads had the opposite default: any property outside the word lists was ignored. Now an unknown one on a road of the route is an error. On 500 trips in ten maps, exported with and without IDs, 393 had a route before:

| Rule | Of those, refused |
| --- | --- |
| Unknown keys, signs without a rule, and every note | At least 48, for notes alone |
| The same, but the notes of an export are returned (chosen) | 5, for the keys `fef` and `cables` |

The list of known keys was written from these maps, so others will be refused more often. A crew's `note` inside an export is refused only if its editor left a trace: JOSM's `action`, a negative ID or a drawing style.

## Turn restrictions

The search runs on directed segments, paired with a state of an Aho-Corasick automaton of the restricted sequences. That covers via nodes, via ways and overlapping restrictions without copying any road. Its symbols are positions, so the second copy of a way in overlapping exports is restricted too. Every way into a state adds the same length, so the distance array went, and a line of 249,000 positions takes 12.5 MiB instead of 14. U-turns are forbidden, since one at the next vertex evades any restriction.

300 random grids agree with a breadth-first search over the last five nodes. On seven maps as XML, of 420 trips, 355 are unchanged and 53 had no route before either. Ten in Moscow took a forbidden turn and no longer do. One in Campo Grande avoids a junction whose restriction has only a `via` member. One in Krems is refused because it ends on a closed road.

## Time and memory

0.1.0 compared every polygon with every segment. Now the segments are in a packed R-tree. A polygon descends it with only the edges that touch each box, carrying the inside state of one corner, and skips subtrees that are already flooded. Large circles first used a plain radius query: 2,000 overlapping ones took 4.1 to 4.7 s, and 1.4 to 1.5 s as polygons. Time still grows with the number of real crossings between floods and roads.

Three runs each in the sandbox, on a 32-core server with a load average of about 20:

| Input | MB | CPU seconds | MiB |
| --- | --- | --- | --- |
| North Bayreuth, GeoJSON | 4.8 | 1.0 to 1.3 | 8.0 |
| Krems, XML | 4.1 | 1.2 to 2.0 | 8.5 |
| 85,000 nodes, XML | 4.7 | 1.8 to 2.2 | 13.0 |
| Grid of 246,000 positions | 4.4 | 2.8 to 3.1 | 12.0 |
| One line of 249,000 positions | 3.8 | 1.7 to 2.3 | 14.0 |
| 200,000 road positions, one polygon of 49,000 | 3.6 | 2.3 to 3.5 | 12.5 |
| 160,000 road positions, 19,000 overlapping polygons | 4.8 | 2.0 to 3.5 | 11.0 |
| 160,000 road positions, 2,000 lines across the map | 2.4 | 3.2 to 3.4 | 10.5 |
| 120,000 road positions, 49,600 points | 2.4 | 1.2 to 1.6 | 12.5 |
| 120,000 road positions, nearly all under inexact copies | 3.6 | 4.4 to 4.6 | 12.0 |

That table predates markers and turn restrictions. They grew the module from 3.53 to 3.81 MB, so North Bayreuth no longer fits whole. Medians of ten alternating runs of `ceres check route`, in CPU milliseconds, at a load average above 30:

| Input | Before | After |
| --- | --- | --- |
| Monaco, GeoJSON | 246 | 267 |
| Moscow, XML | 834 | 794 |
| 4.56 MB of North Bayreuth, GeoJSON | 947 | 920 |
| Krems, XML | 1,259 | 1,403 |
| One line of 249,000 positions, with a marker | 1,870 | 1,964 |

Single runs vary by up to a third. Collecting garbage at 50% instead of 20% while reading gave no clear gain and took one input to exactly 16 MiB, so it was dropped. Disabling inlining saved 506 bytes.

Of 49 respellings of the sample, 41 gave the same route, and 8 that are not JSON or lack a coordinate were refused with the cause.
