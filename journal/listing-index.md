# A listing uses an index, and transfers each record once

## Problem

A sum of 1,000 sheets took 1.75 s, a node's first one 3.1 s, and one without summaries 15 to 33 s. Each member decoded all its records for any prefix, and all seven members sent each selected record: over 3 MB for 1,000 sheets, which takes a field link more than a second.

## The index

| Key | Verdict |
| --- | --- |
| ID | A page is a range of hashed keys, so each request would read and sort the whole prefix. |
| A tag in the existing entry by key | No further key, but the scan still grows with the history. |
| Shard, program, ID | Chosen. A sum also selects by program, and one key serves both. A scan seeks after 16 entries that it does not need. |

An old store is indexed one shard at a time, by its first listing. That costs what the listing cost before, and needs no step at the start.

## One source

One member sends a shard's entries, and the others 17 bytes for each. The requester is the source where it can be. On any mismatch or timeout all members send entries, as before, so there is one fallback. A digest for the whole segment would be smaller, but it differs whenever a reply ends within a shard. The simulator catches a listing that skips the comparison at its third seed.

In `BenchmarkListing`, five devices list 10,000 jobs in 0.69 instead of 3.8 simulated seconds, and an empty mesh in 0.43 instead of 0.70, because a request may name 2,048 shards.

## What failed

- Requests of 2,048 shards from the start gave a slow requester a backlog of 2.1 s, because it sent them again after each timeout. Their size now grows with that of the replies. My first two guesses, both about the replies, changed nothing.
- A local source filled a page before any other member had answered, and a full page discarded everything after its first unfinished shard. 30,000 records took 47 pages and 10.7 s. It now keeps what fits: 9 pages and 3.3 s.

## After an upgrade

Summaries were stored only after a sum had needed them. One member now stores them when it starts and each hour, just after midnight included. It also leaves a hint with their days, because a node's first sum otherwise lists twice, which took 2.3 s on 24 nodes.

With 15,000 sheets of `83571f4` on seven nodes and field links, a sum in the first 15 s after the upgrade takes 4 to 6 s; that release took 14 s for its own first sum without link delay. From then on a node's first sum takes 1.5 s, and the next ones 0.9 s. The first figure cannot reach 2 s in a larger mesh, because the conversion must receive 30,000 records once, about 14 MB.
