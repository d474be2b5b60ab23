# Committed records after a recovery

## Problem

The severe step can give up a shard while a long-evicted holder is switched off. A resubmitted job then commits a second outcome, which the operator has accepted. But when the holder returned, it served the first outcome beside the second for good, and passed it on: transfers compare keys, and a committed record overrides everything. The mild step can do the same if it trusts an old disk.

## Options

| Option | Why not |
| --- | --- |
| Put outcomes into the fingerprints, and let the later ballot win | It converges, but both are served until then. A record on one member alone is also no commit: a majority without it can still choose another. |
| A returning device discards its old records | It loses the only copy of jobs that nobody resubmitted. It also cannot tell locally whether its shard was given up or is waiting for exactly this copy. |
| Propose every old record again | One ballot for each of 50 million. |
| Only the group's first member gives up, and its copy is the reference | Two members do so in successive intervals, or another gains honest coverage meanwhile. Choosing between them is consensus again. |

## Choice

C7 uses the consensus that exists. An old committed record is still a valid `Done` of a low ballot, which any later write overrides and any ballot may complete. So a record that the group lacks loses its flag and takes the ordinary takeover, and the rest are confirmed in bulk as a write would be: by a majority that cannot vote yet, with marks for the others. That costs 32 bytes per record and peer, once per recovery. Later copies inherit the result with their coverage.

My first design had a verified member ignore the old records of an unverified source. That made its coverage false if the source had just helped to confirm one. Refusing the source could block a shard. Merging those records as uncommitted does neither.

`spec/recovery.pml` finds a second outcome without any one of the three clauses: withholding, the majority, or the uncommitted merge. The scenario `late-return` fails on its first seed without C7.

## Cost and limit

In a mesh that has had a recovery, a new group member takes about two more round trips and accepts no write until it has caught up. Former holders drop the copies that they would have kept.

A restarted holder would answer in the moment before it fetches the view, so a new process serves nothing until it is a member or 3 s have passed. A device that stays cut off still answers its own clients from its own copy. Preventing that would take a majority for every read, and end reading on a cut-off device.
