# Checking a map once

## The problem

`route` read raw maps in every job, and accepted whatever no word list objected to. Each new column or feature was therefore a new wrong answer, and each new word in a list a new refusal. At `83571f4`:

| Input | Result |
| --- | --- |
| A flood layer whose `crs` is 93 m from WGS 84, or that ArcGIS marks as partial | A route through the flood |
| `water_cm: 120` on one of 252 roads, or `water_depth` cut to `water_dept` | The same: a key on 200 roads counted as a harmless column |
| A minefield as a relation; a destroyed road without geometry; a gate with opening hours | A route through it |
| One real `fixme=*` in Monaco | 12 of 30 trips refused, and the driver was told to append JSON |
| One flooded Point 55 m beside a road | Every route with that layer failed |

The `route-*.md` files beside this one are the history of patching those lists.

## Options

| Option | Result |
| --- | --- |
| Remove the exemption for 200 roads, one line | Stops that wrong route, and refuses every trip on a map with one odd column |
| Ask about every unlisted key, also in OpenStreetMap data | The roads of 16 real extracts have over 200 first parts of keys, down to `doggiedoo` and `fef`. No list ends, and nobody can answer for a mapper. |
| Ask about text maps in a job as a publication does | A map that an earlier release published would refuse every trip for one distant note |
| **An exact schema, answers at publication, and no questions about the database's own tags** | Chosen |

A key is harmless only if it is listed, or made only of listed words, as `adm2_pcode` and `map_sheet` are. Testing only the last word was rejected on paper: `closure_date` and `flood_id` end like identifiers.

Short lists of words for damage remain, against the plan to delete them all. Without them, `note=bridge closed until december` in Utrecht and a `note` that someone has ignored would open roads that `83571f4` closed. They can only close a road or raise a question. On 16,500 km in 16 extracts they close 4 ways.

A job that gets text runs the same check, and raises only the questions that touch its route. Any other route is right under every answer.

A closure never fails a job, so each old error became the reading that blocks most: a Point that misses its road blocks the nearest, a line that stops 3 m short blocks the road, and swapped axes are swapped back. The refusals moved to the publication, where the sender can correct them.

## Against the old program

The extracts are test data of GraphHopper and Valhalla (© OpenStreetMap contributors); none is committed. Trips were random, with the three profiles in turn.

| Input | Trips | Equal within 0.25 m | No route in both | Only the old refuses | Both refuse | Only the new refuses |
| --- | --- | --- | --- | --- | --- | --- |
| OSM XML of 11 places, as text and compiled | 660 | 466 | 79 | 115 | 0 | 0 |
| 6 of them through `osmium export` with and without IDs, and `ogr2ogr` | 810 | 656 | 59 | 11 | 83 | 1 |

No extract raises a question as PBF, XML or `ogr2ogr` output. An `osmium export` raises 0 to 5, mostly about `note`, because nothing tells its tags from a crew's. The one new refusal is the outline of an aerial survey, without an ID or a known key.

A separate Dijkstra on node IDs, with one-way streets and 713 turn restrictions, agreed on 999 of 1,000 trips in Leipzig, Utrecht, Moscow, Bayreuth and Andorra. The other passes two nodes with one position, which `route` has always joined.

## Wrong guesses

- *Notes on points matter as on roads.* The first version newly refused 108 of the 810 trips, for `note=lift` beside a street and for an import's `omkum:code`. Such points now count only in a collection too small to be a map, and keys in a namespace only if they resemble a closure.
- *`--ignore note` may drop the key.* It then opened a road whose note was "bridge washed out". Ignoring a key now leaves words of damage in force.
- *`--closes depth=120` says what the other depths mean.* It would open a road at 80. Only 0 and the opposite truth value are settled.
- *The rules about names could go.* An independent test routed a truck over "Broken bridge". One rule of form replaced five lists: a remark ends in lowercase.
- *`--bbox` can clip closures and roads alike.* A segment that left the box was kept, and the flood on its far end was not. The margins are now nested: 0.04° for segments, 0.05° for closures and 0.1° for nodes.
- *A closure whose mirror image is on the map has swapped axes.* In Nigeria, a national flood layer has one for every district. A layer with any closure near the roads now needs 10° for that.
- *A layer without roads may keep its start and end.* Every route gets every such layer, and then had two starts.
- *A point means the nearest road.* One that was 5 m from a footpath and 28 m from the street closed only the path. It now also closes the nearest road of each profile within 50 m, at the price of some needless detours.
- *A map's keys make a feature harmless.* In a layer without roads, a flood tagged `natural=water` was published with no closure. Every unmarked feature of such a layer is now asked about.
- *A default name is harmless.* The second flood extent replaced the first.

## Readers

| Format | Choice | Reason |
| --- | --- | --- |
| PBF | `protowire` and `compress/zlib` | `github.com/paulmach/osm` v0.8.0, the only PBF library that could be obtained, panics in a goroutine of its own: on every file without dense nodes, and on 16 of 219 files with one changed byte. A guest's upload would have ended the node. With cgo it also needs pkg-config and zlib's headers. PBF and XML of one extract compile to equal bytes. |
| Shapefile | Its own reader | No library could be obtained. Its UTM and Web Mercator agree with GDAL within 1 cm. |
| OSM XML | Its own scanner, fuzzed against `encoding/xml` | It saves 67 KB of the module. With it, a 1.7 MB map takes 290 ms instead of 800. |

Areas traced from satellite images can exceed the 512 KiB that closure layers share. Douglas-Peucker would move the outline both ways and open roads, so the simplification skips only positions on the closed side of a chord.
