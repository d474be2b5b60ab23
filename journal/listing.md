# Listing the whole mesh

## Problem

A listing must apply J7 to 4,096 shards, return each job once although jobs commit and groups change between pages, and fit a phone's memory. The shards range from empty to 12,000 records, and the mesh from 5 devices, where one peer holds every shard, to thousands, where it holds a few.

## Options

Only the chosen design was built; the others were rejected on paper.

| Question | Options | Choice |
| --- | --- | --- |
| Order | Storage order (uncommitted records, then committed ones by sequence) is a sequential read, but a job that commits between two pages moves, and is listed twice or never. Key order costs one lookup per record. | Key order. The cursor is one key, and any device can serve the next page. |
| Parallelism | A fixed window of shards is either slow for empty shards or, for large ones, fetches data that a full page discards. | Start with one shard, open 16 more per finished one, and stop where the mean size says that the page is full. It costs three extra round trips. |
| Unconfirmed records | Re-read the range until they are gone, which never ends under load; or read each one alone. | One ordinary J7 read each, so there is no second implementation of that rule. |
| Sources | One voter sends records and the others only keys, which needs a timeout and a second path when that voter fails; or every member sends records. | Every member. It costs up to 7 times the bytes, and is the first thing to change if large listings over slow links matter. |

## Results

Simulated time on field links, mean of five listings with outputs (`go test ./internal/verify/sim -run none -bench Listing -benchtime 1x`):

| Devices | No jobs | 1,000 jobs | 10,000 jobs |
| --- | --- | --- | --- |
| 5 | 0.71 s | 0.95 s | 4.2 s |
| 1,000 | 1.07 s | 1.08 s | 2.1 s |

Five devices are slower with many jobs, because each peer has one request of 48 KiB in flight.

The simulator enters each page into the history as one read of every job in its range. That reuses the whole checker: it catches a listing without its barrier, and one that shows unconfirmed records, each within 21 seeds.

## Timings of the commands

Times of the whole command, on meshes from `ceres cluster` with a RAM disk, on 5 cores of a shared 32-core AMD EPYC virtual machine. Ranges cover three runs.

| `ceres cluster` flags | `list` | `list --outputs --json` | `describe` | `revoke` |
| --- | --- | --- | --- | --- |
| `--nodes 5` | 0.05 s | 0.05 s | 0.02 s | 1.0 s |
| `--nodes 5 --history 100000` | 1.6–1.9 s | 2.2–2.6 s | 0.02 s | 1.0 s |
| `--nodes 5 --history 96000 --history-shards 8` | 2.0–2.1 s | 2.6–2.9 s | 0.02 s | 0.03–1.0 s |
| `--nodes 5 --emulate-link field` | 0.74–0.75 s | 0.75–0.76 s | 0.08 s | 1.2 s |

Every member of a group sends its matching records, so a listing transfers up to 7 times their size.
