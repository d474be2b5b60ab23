# State after millions of joins

The footprint had been measured for 28,800 joins, at one every 6 s. The scenario now replaces a device whenever its groups keep a majority of voters, which gives three joins per simulated second among 20 devices.

`ceres-sim run endurance --devices 20 --duration 200h --rate 0.0001 --tune ShardCount=4,EvictionTimeout=1s` took 10 minutes on one core. Each row is the maximum over 32 samples of the three devices that are never replaced.

| Joins | Views | Bytes on disk, without records | Objects and elements in memory |
| --- | --- | --- | --- |
| 263,628 | 94,156 | 90,809 | 219 |
| 526,970 | 188,199 | 90,284 | 214 |
| 790,628 | 282,310 | 91,704 | 216 |
| 1,053,685 | 376,305 | 91,793 | 210 |
| 1,317,186 | 470,343 | 92,326 | 215 |
| 1,580,818 | 564,459 | 92,466 | 226 |
| 1,844,098 | 658,480 | 91,203 | 227 |
| 2,107,351 | 752,529 | 91,152 | 232 |

The job rate is low because every join copies the history: with five times as many jobs, 2.1 million joins took 36 minutes and were as flat. The short eviction timeout only speeds up the turnover. It is a single heartbeat, and evicted 2,669 healthy devices; 44,452 joins with the default evicted none.

## Audit

The simulator does not run the transport, discovery, blob exchange or node, so I read every map and list in all packages that is keyed by device, member or epoch. [core/doc.go](../internal/protocol/core/doc.go) lists the bounds.

One had none, and the scenario cannot show it because it blocks no shard. A blocked shard merges from each device that passes through its group and remembered them all: 257 entries after 256 joins in `TestBlockedShardStateStaysBoundedUnderChurn`. Beyond 64 it now keeps only the members of its uncovered groups and of the current one.

Revoked keys and abandoned devices are permanent by design, and grow only with operator commands.
