# Memory that grew with history

## Problem

T12 asks that a device's memory does not grow with its history. The resident size was 39, 74 and 119 MiB at 0, 90,000 and 900,000 outcomes, and the store's caches were only a guess.

The runs below are those of docs/capacity.md: 10 nodes at 100 jobs/s for 90 s, single runs. The first two rows used a build that also wrote heap profiles, which adds about 4 MiB.

## Cause

Heap profiles at 90,000, 900,000 and 2,700,000 outcomes were nearly equal: 43 to 45 MiB live, of which 30 MiB were block cache and 6 to 8 MiB memtables. The table cache, part of the guess, did not appear. So the growth was already bounded, and three things made the bound high:

- The cache was 32 MiB, and one catch-up fills it.
- Without cgo, pebble allocates its cache and memtables on the Go heap, and the collector doubles them: the heap's goal was 79 to 93 MiB.
- A burst of allocation, such as a catch-up, allowed 64 MiB of growth, and only a later collection ended that.

## Changes

| Mean RSS in MiB | 0 | 90,000 | 900,000 | 2,700,000 |
| --- | --- | --- | --- | --- |
| Before | 46 | 113 | 136 | 140 |
| A 16 MiB cache, 8 MiB of heap growth, release after a burst (not separated) | 45 | 62 | 70 | 68 |
| The final form, without profiling | 41 | 62 | 67 | 66 |

**The cache** matters for the bloom filters of the job keys, 1.25 bytes per outcome; records are seldom read twice. A table's filter is one block, and pebble doubles the table size per level, so a filter could approach the size of a cache shard. All levels now have 4 MiB tables. The smaller cache cost nothing measurable: 7.3 ms of CPU per job at 2,700,000 outcomes against 8.2 before, and on 20 nodes with 90,000 outcomes each, repair took 5.0 to 7.4 s against 6.1 to 6.8 s. Above about 6 million outcomes the filters no longer fit, and a lookup reads one from the page cache; that was not measured.

**The collector's** cost follows the scannable size, and the cache has no pointers. So the growth between collections is now the scannable size, at least 8 MiB, or ten times that size under load, up to 64 MiB.

## Many connections

The same profiles showed that thousands of clients take a node above T13's 256 MiB: each connection has about 24 KiB of buffers and stacks. Peak RSS in MiB, and jobs/s, on 12 cores:

| Clients | No soft limit | 192 MiB, 48 above the live data | **212 MiB, 64 above** |
| --- | --- | --- | --- |
| 4,000 on one node | 285; 11,505 | 220; 10,420 | 229, 241; 10,745, 10,804 |
| 10,000 on five | 308; 19,133 | 238, 284; 12,791, 13,773 | 241, 244; 14,571, 16,292 |
| 10,000 on one | 383, 393; 1,404, 2,326 | 259 to 299; 411 to 894 | 300; 572 |

The limit costs rate in these overloads, and none with 1,024 clients, which stay far below it. With 10,000 clients on one node, most of the time goes to refusals and reconnections, and the live data alone is near the target. Closing every connection above 4,096 after its response lowered that peak to 240 MiB, at 804 jobs/s. It was not kept, because it makes every client of such a node reconnect for each request.

## Bounding connections and inputs

The soft limit cannot help once the live data is near it, so the live data is now bounded. Single runs of `ceres bench --nodes 5 --submitters 1 --concurrency 10000` for 5 to 8 s on 8 cores; peak RSS in MiB, and jobs/s. The middle rows ran on a busy machine, so their rates do not compare.

| Version | 1 KiB inputs | 32 KiB inputs |
| --- | --- | --- |
| 10,000 connections, 4,096 job requests | 320; 1,345 | |
| 4,352 connections with eviction | 249; 9,873 | 349; 143 |
| 2,304 connections, 2,048 job requests | 209; 6,122 | 313; 235 |
| **That, and 24 MiB of inputs in requests and in tasks** | 197, 209; 15,660, 14,710 | 231; 415 |

A heap profile of the third row showed 176 MiB of inline inputs, more than the open requests could hold: a task keeps its input after its client has left, and only the number of tasks was bounded.

Refusing every connection beyond the limit with 429 was not built, because busy or idle clients would then lock out `ceres status`. With eviction, a client beyond the limit still reaches a handler, which refuses only job requests. With 1,024 clients on five nodes the rate is unchanged: 38,106 to 39,298 jobs/s before, 38,393 to 39,187 after, in three alternating pairs.
