# The store: group commit and damage detection on pebble

## Problem

The protocol needs reads that see its own writes at once, atomic steps, and a sync before each acknowledgement. It runs on one goroutine, which must keep answering heartbeats while the disk is slow. A damaged store must never give a wrong answer.

All figures are from one core (`GOMAXPROCS=1`) of a busy shared AMD EPYC virtual machine, on a RAM disk, single runs.

## Where the writes wait

| Option | Verdict |
| --- | --- |
| Commit each step to pebble unsynced, sync from another goroutine | Not built. In `db.go`, the committing goroutine rotates the memtable, which syncs and creates a log, and it sleeps through write stalls. Both would block the protocol. |
| An indexed batch, committed with `ApplyNoSyncWait` | Not built, for the same reason. |
| Two maps in front of pebble, committed by another goroutine | Chosen. The protocol makes no write system call, and overwrites between two syncs reach the disk once. The cost is a merge in `Scan`. |

Every commit is synced, also the late one for writes that nobody waits for. So a `Sync` with nothing to write needs no system call.

## Lookups that miss

Each new job ID is a miss on every group member. `DB.Get` skips the bloom filters of level 6, and a store of this size keeps most keys there, so each miss read a data block.

| Lookup among 90,000 records | Time |
| --- | --- |
| `DB.Get` | 6.6 µs |
| A new iterator with `UseL6Filters`, `SeekPrefixGE` | 3.9 µs |
| The same iterator for 16 lookups | 2.4 µs |

The iterator stays valid until the next commit ends, because the maps cover everything newer.

## Tuning that did not pay

600,000 lookups and 300-byte writes, 16 per sync:

| Setting | µs per write |
| --- | --- |
| Chosen: 4 MiB memtables, otherwise pebble's defaults | 15.9 (17.4 in a profiled rerun) |
| Level 0 threshold 8 | 15.0 |
| That, and a 16 MiB base level | 15.7 |
| No compression | 17.0 |
| Row blocks in place of columnar blocks | 15.0 |
| 16 KiB blocks | 13.6 |
| 16 MiB memtables | 13.0 |

The guess was that compaction dominated and that a higher threshold would halve the cost. The profile shows 38% in the lookup, 31% in flushes and compactions, and 7% in the commit. Only the last two settings exceed the noise. Larger blocks make each hit read four times as much, and larger memtables cost 36 MiB more in each busy process.

## A damaged manifest loses the middle of the history

Pebble's `versionSet.load` treats a record with a bad checksum as the end of the manifest. It forgets the tables of later flushes, replays the newest log on top, reports success, and deletes the forgotten tables as obsolete. The protocol survives a lost suffix, because coverage is written after the records that it describes. A gap breaks that: the device would claim coverage and answer "not found" for a saved job.

`TestFlippedBitNeverServesWrongBytes` flips 60 random bits in each file, one at a time. With pebble's own checks alone, 12 of the 60 manifest flips opened cleanly with a gap.

| Option | Verdict |
| --- | --- |
| Parse the manifest before opening | Cannot tell a flipped length field from a write that a power loss cut short. |
| Each commit merges `(1, commit number)` into one key; the sum of the ones must equal the highest number | Chosen. It is exact for any cause of a gap, and costs one 16-byte operand per commit. All 12 are detected. |

The check runs on a read-only open, so that the forgotten tables are still there when the store is set aside.

## What stays undetected

Pebble proves log damage by finding a later block that says the damaged offset had been synced. It looks only from the next 32 KiB block on, so damage in the last block of the newest log reads as a clean end (0 of 60 flips detected). The result is a prefix of the history, which is the old-disk case of the protocol. The recorded offset leaves out blocks that were written whole (`flushLoop`), so large commits lengthen that tail.

A test of damage earlier in the log failed at first: a new database creates its first log before it raises its format version, so that log has no sync offsets. The store now starts a second log right after creation.

## A full disk hung the start

A node restarted on a full tmpfs never came up and ignored SIGTERM. `pebble.Open` flushes the replayed log before it returns, and retries a failed flush at once and forever; a commit in a write stall waits for the same flush. Both calls now run on another goroutine, and the store gives up on them one second after pebble reports a background error.

## Costs of the store

`TMPDIR=/dev/shm GOMAXPROCS=1 go test -run '^$' -bench . ./internal/node/store`, with a RAM disk, on 5 cores of a shared 32-core AMD EPYC virtual machine. Ranges of three runs:

| Operation | Time |
| --- | --- |
| Lookup of an absent key among 90,000 records, 1 or 16 lookups per commit | 2.7 or 1.8–1.9 µs |
| Lookup plus synced 300-byte write, compactions included, 1 or 16 writes per sync | 13–16 or 7.9–10.8 µs |
