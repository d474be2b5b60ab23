# Syncing a shard with history

## Problem

After 14 days a shard holds 12,200 outcomes, 3.7 MB. A marked member lacks one or two of them, a returning device the newest few dozen, and a new member all. Marks cause catch-ups all the time, so the first case must be nearly free, in disk reads as well as bytes.

## Options

**Prefix fingerprint.** Every outcome carries a sequence number, about the shard's size when it ran, and equal on all replicas. The ledger keeps the XOR of all keys. The receiver sends its newest 8 keys and the XOR of the rest. If the source's XOR differs, the receiver lists four times as many keys.

**Range-based reconciliation** (commit 4ecfa5d, `internal/protocol/repair/range_test.go`). The receiver splits each differing range in 16 and sends the parts' fingerprints, or the keys once a range has at most 16. It ran on the same ledger, with message sizes computed from the wire format's rules. It had no stored tree of fingerprints, which would add writes to every commit.

Per-source cursors were not built. Under field churn a source lives ten minutes, so a returning device seldom meets one for which it has a cursor, and would need one of the other two anyway.

`go test -run '^$' -bench Sync -benchtime 1x ./internal/protocol/repair` at that commit, one source. Each cell has overhead bytes, round trips, and records read on both sides.

| Missing | Missed bytes | Prefix | Ranges |
| --- | --- | --- | --- |
| Nothing | 0 | 215, 1, 32 | 64, 1, 0 |
| One recent record | 306 | 199, 1, 30 | 1,198, 5, 26,027 |
| An hour (37) | 11,322 | 1,885, 4, 484 | 1,258, 5, 26,108 |
| A day (880) | 269,280 | 19,811, 10, 7,130 | 1,430, 9, 27,691 |
| One old record | 305 | 240,834, 18, 48,991 | 1,278, 5, 26,081 |
| 1%, scattered | 37,305 | 238,801, 18, 48,756 | 51,350, 5, 63,665 |
| All | 3,730,379 | 6,069, 58, 12,257 | 2,808, 58, 12,200 |

## Choice

The prefix fingerprint stays. It reads 870 times fewer records in the commonest case, and those reads run on the event loop. It loses badly when an old record is missing alone, at about 20 bytes for each newer record. That needs a member to stay unsynced for days while it receives newer commits, and a mark makes it catch up within seconds.

## Pacing

The first version allowed 8 requests of 48 KiB. That is 157 ms of a 20 Mbit/s downlink, of which 107 ms would queue ahead of job traffic. The emulator shapes only uplinks, so no measurement showed it. The window is now 192 KiB (29 ms of queue, calculated). A request to a source asks for 4 KiB until that source fills a page, so 48 sources with little to send are asked at once. A new device copied 27.4 MB in about 20 s, 55% of its link.

A reply used to wait for all its blobs, so one running photo job held up every shard of that source for 4 s. Now only its page waits, and it stops waiting when the job commits.

## Several sources

With full-size shards, repair took 12.9, 13.0 and 13.6 s from the kill on 100 processes, against 4.3 to 5.2 s without history. One source answers one page per round trip, and the risk of losing a shard grows with the sixth power of that time. Two more sources now prefetch the second and last third. They prove nothing: the first source still compares every key, so the coverage rules are untouched.

In virtual time a full shard takes 27 round trips instead of 58. On 100 processes repair then took 8.0, 9.3 and 12.0 s, and on 40 between 8.8 and 16.8 s in six kills. The machine's load average varied from 140 to 750, so these runs do not isolate the gain.

## Slow sources

With 900,000 outcomes on 20 nodes and a busy machine, a returning device received up to 2.55 times what it had missed and took up to 18 s to be ready. The suspect was a fixed timeout that asked a slow source for the same page again. With a timeout that follows the reply times, a run on 16 nodes gave at most 1.51 times and 4.1 s.

## Small meshes

With 7 nodes a device holds all 4,096 shards, and a returning one asks about each. An empty page took 14 bytes, mostly a coverage equal to the previous page's and an unused cursor. A page now starts with a byte of flags and its distance from the previous shard, and omits the rest.

| Nodes, time away | Received ÷ missed, before | After |
| --- | --- | --- |
| 16, 30 s | 1.26–1.29 | 1.05–1.07 |
| 16, 10 s | 1.82–1.90 | 1.11–1.24 |
| 7, 10 s | 1.72–1.82 | 1.11–1.12 |

One fingerprint over many shards would remove the remaining bytes, but each shard's coverage would still have to be read and sent.

## One scan for a comparison batch

`2e77d41` scans the uncommitted records once for a whole batch of shards. Under the race detector the node's tests had timed out, and then took 21 s. It was not timed on a mesh.
