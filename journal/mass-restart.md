# Catch-up after a mass restart

## Problem

After all 7 nodes of a mesh on field links were killed, the view was back in 3 s, but nothing committed for about 20 s, although the mesh held only 50 jobs. Every member is marked after a mass restart, so each one merges all 4,096 shards from six sources (C3). Each page carried the shard's past groups, about 120 bytes each, which the receiver already knew.

## Change

A query now asks for past groups only if the receiver lacks the group of an epoch that it does not cover. With the smaller pages, a request names up to 1,024 shards in place of 256. The two were not measured apart.

| `ceres chaos kill-all --nodes 7 --rate 20` | From the last start until all are ready |
| --- | --- |
| before (`f0a7087`) | 16.8 s |
| after (`412c71f`) | 5.8 s |

These are single runs, side by side on a busy machine.

## Not tried

Shards with waiting jobs could go first. At 1,000 processes the same scenario takes 24 s; there each node holds about 29 shards, so the cause is elsewhere, and I have not profiled it.
