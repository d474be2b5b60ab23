# A compact graph for `route`

## The problem

A job has 8 MiB with the module, which takes 3.88 MB, and 16 MiB of memory. Text allowed about 1,000 km of roads as XML and 2,100 km as GeoJSON. Monaco took 610 ms, of which 578 were parsing. A district has 10,000 km.

## Options

| Option | Numbers |
| --- | --- |
| Snapshot the executor after it has parsed the shared inputs | 6 to 8 times as fast from an executor's third such job on, for 460 lines and up to 16 MiB an executor. The map is no larger. |
| Fewer collections while parsing | 1.1 to 1.7 times |
| Arrays of fixed width, used in place | About 44 bytes an edge by calculation, or 6.5 MB for a city's 148,000 edges |
| **Varints, expanded in one pass, with the geometry and the names left encoded** | 23 bytes an edge with everything |

Edges are in Z-order and nodes in the order of their first edge, so most references take one byte, and the R-tree's leaves are stored. An edge has at most 16 segments, so one 16-bit mask says which are blocked. Turn restrictions are forbidden sequences of arcs in a sorted table, and the search derives its automaton from that only at marked arcs. Rivers and walls are rounded to 1 m.

| Extract | km | Edges | Bytes |
| --- | --- | --- | --- |
| Monaco | 84 | 1,619 | 40,000 |
| Andorra | 855 | 4,433 | 237,000 |
| Campo Grande | 1,484 | 13,822 | 236,000 |
| Leipzig | 6,726 | 93,887 | 2,070,000 |
| Leipzig, Utrecht and Liechtenstein | 10,226 | 147,555 | 3,385,000 |

[performance.md](../docs/performance.md#routes) has the times.

## Memory

The last map took 13.5 MiB, and exceeded the limit beside a polygon of 240,000 positions. Reading the topology through a window of 64 KiB instead of whole gave 12.5 MiB. With the limit of 120,000 positions and two such polygons it takes 14.8 MiB.

Ways that precede their nodes, as in Overpass JSON, first waited as Go values, and 2.2 MB of them exceeded the limit. Encoded, and without a preallocated array of positions, they take 10.5 MiB.

## The module's size

The module must hold the whole check, for maps that come as text, and every byte is lost to the map. The first build had 4,137,000 bytes against the old 3,880,000.

| Change | Bytes |
| --- | --- |
| One `sort.Slice` instead of nine instances of `slices.SortFunc` | -108,000 |
| A scanner instead of `encoding/xml` | -67,000 |
| No nil checks inside the runtime's packages | -103,000 |
| No inlining of `encoding/binary`, `unicode/utf8` and functions with closures | -25,000 |
| No `bufio.Writer` and `strings.ToValidUTF8` | -15,000 |
| No inlining in the check (rejected) | +33,000 |

About 6,700 bytes remain below the limit that `TestLargestInputFitsBesideTheModule` enforces. The next large item is `jsontext`, with 129,000 bytes of code.

## What did not help

- A short trip on the largest map takes as long as a long one, so loading dominates. Decoding each window's varints in one loop, without a call for each, changed nothing: 41 to 71 ms before and after, on a busy machine. The commit "route: decode the topology a window at a time" has it. Page faults on 8 MiB of new memory are the next suspect, and were not measured.
- Turning the collector off gained about 10 ms there and nothing on Leipzig alone, and would need a second setting for text. Commit `c8e871c6` has that setting. In three alternating runs on an idle machine, the command took 298 to 326 ms with it and 298 to 336 without, so it was reverted.

What did help was outside the job: every `ceres run` decompressed and hashed all five built-in modules to learn whether its program was `route`. The recorded digests say that, and the command's CPU time fell from 180 to 89 ms.
