# Catch-up after a mass restart

## Problem

After a power cut every member merges every shard from the other six (C3). A first fix, which stopped sending past groups that the receiver knew, took `ceres chaos kill-all --nodes 7 --rate 20` from 16.8 s to 5.8 s. The cost still followed the 4,096 shards and not the data: about 11 bytes of query per shard and source, 150 with records, one source after another. With 10 processes on links of 300 ms, 15% loss and 256 kbit/s, none of 40 saved jobs had committed after 62 s, and 13 after 120 s.

## Steps

Each row includes those above it. "Simulated" is 20 devices with 200 records on that link, until all are in sync; about 20 s of it is membership.

| Change | Simulated | 10 processes, 40 saved jobs |
| --- | --- | --- |
| None | 290 s | 0 committed after 62 s |
| One comparison per source for all shards; pages that follow the link's speed; shards with waiting jobs first | 150 s | 10 after 62 s |
| Each transmission of a request has its own ID | 45 s | 0 after 62 s |
| Uncommitted records join the fingerprint; timeouts double; a member that is catching up starts no takeover | 33 s | all within about 20 s |

I expected the first row to be enough. Its long tail came from the timeout: a reply to a third transmission counted from the first, so loss looked like latency and the timeout fed on itself. The processes then still stalled on exactly the shards that had jobs. All seven holders of each job sent `Prepare` once a second to members that could not vote yet, about 40 KB/s per device on a link of 32, and at a higher priority than the transfers that would have ended it. Those shards also sent their uncommitted records six times over, because only committed keys were compared. The three changes of the last row were not measured apart.

## Options for the comparison

| Option | Estimated bytes per source for 1,900 equal shards |
| --- | --- |
| A query per shard, as before | 25,000 empty; 55,000 to 290,000 with records |
| A short fingerprint per shard | 17,000 with records |
| A bitmap, and a fingerprint per 16 shards (chosen) | 1,300 empty; 2,400 with records |
| One fingerprint for all | 1,050, but one differing record costs every query |

One differing shard costs 16 ordinary queries. A shard that is empty at the source matches whatever its batch does. A new member pays one more round trip for its first shard.

## Result

`go test -run '^$' -bench PowerCut -benchtime 1x ./internal/verify/sim`, one seed, per device, before → after. Messages are those of transfers and handovers, and bytes include datagram headers.

| Link | Devices | Records | Messages | KB | Seconds |
| --- | --- | --- | --- | --- | --- |
| field | 5 | 0 | 163 → 8 | 433 → 7 | 4.8 → 4.5 |
| | | 200 | 166 → 8 | 436 → 12 | 5.0 → 4.5 |
| | | 40,000 | 195 → 8 | 1,347 → 17 | 5.0 → 4.5 |
| | 20 | 0 | 493 → 55 | 189 → 30 | 5.0 → 5.0 |
| | | 200 | 456 → 100 | 165 → 45 | 4.5 → 8.0 |
| | | 40,000 | 519 → 55 | 485 → 34 | 4.8 → 5.0 |
| | 1,000 | 0 | 442 → 301 | 51 → 35 | 10.0 → 13.0 |
| | | 200 | 440 → 302 | 51 → 35 | 10.0 → 12.8 |
| | | 40,000 | 442 → 301 | 58 → 36 | 10.5 → 13.0 |
| lossy | 5 | 0 | 225 → 16 | 514 → 14 | 100 → 7 |
| | | 200 | 218 → 15 | 540 → 25 | 108 → 7 |
| | | 40,000 | 2,318 → 20 | 26,972 → 44 | over 600 → 8 |
| | 20 | 0 | 3,339 → 239 | 961 → 95 | 305 → 35 |
| | | 200 | 3,450 → 273 | 1,004 → 110 | 290 → 33 |
| | | 40,000 | 9,813 → 261 | 70,691 → 118 | over 600 → 33 |

The "after" times include a change of membership that came in between. Before it, the field rows took 2.8 s at 5 devices and 3.5 to 3.8 s at 20. At 1,000 devices a member shares about one shard with each of 150 peers, so there is little to batch.

## How many of a group must return

With 13 of 20 devices back, 45% of the IDs were blocked: C3 asked for five of seven restarted disks, because it could not tell which had missed a write, or which was an old image.

| Rule | Shards blocked at 13 of 20, by counting | Tolerates |
| --- | --- | --- |
| Five of seven | 47% | One old disk per group |
| Four of seven | 15% | None |
| Two members that the closing marks do not name (chosen) | 0.12% | One old disk per group, and any number of known copies |
| One such member | 0.001% | None, so it is the mild recovery step |

Durable marks made the third possible: a member that no mark names has every confirmed write, so only the age of its disk is in doubt, and a second one settles that. No rule can do with one, because an old image of the same view looks exactly like the current disk. On 20 processes, all 200 reads and 200 new jobs then succeeded; the few blocked shards named their devices, and `ceres recover` unblocked them. `spec/claims.pml` checks the rule.

A first version forgot that a directory was a restored copy at its next restart. With all three devices of a mesh restored in turn, one random seed in 10,000 then covered an epoch without its write. The epoch of the restore is now stored.

## Blocked shards after an evening's switch-off

In the simulator, 19% of the shards stayed blocked when the first 42 of 60 devices to stop returned, and 1% when 42 returned in random order.
