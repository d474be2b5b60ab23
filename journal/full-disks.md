# Repair on full disks

## Problem

Sixteen devices at 60% of a 64 MiB budget were switched off one by one. Repair copied everything onto the last ones until they refused jobs. The next morning 11 were full and stayed so, and 98 of 100 jobs failed. A full device started no transfer, not even of a shard that it had whole, so it never voted; and nobody dropped a former shard before all seven members voted.

## Options

| Option | Verdict |
| --- | --- |
| Let a full device merge when nothing is new | Needed, and free with the comparison of [mass-restart.md](mass-restart.md). Alone it leaves the cycle in which each device needs the other's approval to make room. |
| Stop all repair at one threshold | Outputs fill the space first, and then a shard's 300-byte records are refused although they are all that a vote needs. Hence two thresholds. |
| Let any requested shard use the reserve | Under load every shard is requested. Only a record from an earlier interval shows a job that waits for this copy. |
| Let any shard that fits one page use the reserve | In a small mesh all 4,096 do. Only one that the device has copied before, and lags by at most 16 records, may. |
| Drop a former shard once a majority of the group has it | Chosen for low disks. It is the redundancy that P1 promises. |
| Drop once any four devices have it, members or not | Not built. Former holders would have to find and order each other. It helps only if most of a group is full, lacks the shard and holds other shards in its place. |

A shard that waits for space is not reported as blocked, because no device has to return. It goes on comparing, and asks for no page that it would discard.

## The store

Dropping freed nothing where outputs were inline: compaction waited for 4,096 deletions, and 2,000 records of 30 KB are a whole budget. Any dropped record now triggers it. It also rewrote the whole store in one step, which needs as much free space again, so it now goes one table at a time.

With a margin of 4 MiB, four of six newcomers to a full mesh still filled their 64 MiB budgets: records in a reused log take no new space until they are flushed. A margin of 8 MiB still left one full, because a whole copy fitted between two measurements and was counted once, not for both the log and the table.

## Result

One run each, 16 processes.

| Case | Morning |
| --- | --- |
| 620 outputs of 100 KB | 100 of 100 jobs commit; 9 to 21 MiB free |
| 2,000 inline outputs of 30 KB, on file systems of 80 MiB | 100 of 100; 13 to 30 MiB free |
| The same two, with the day and the evening on version 0.1.0 | 100 of 100 each; 8 to 21 and 10 to 33 MiB free |
