# After growth, outputs got a seventh copy before others had a fourth

**Found by** an independent test of histories: the three old devices of 30 were killed 5 s apart, from 5 s after the joins, and 60 of 100 outputs were lost.

**Cause.** New members vote before they have the outputs, and fetched them in the order of arrival. The old devices' uplinks carried some outputs several times before others once.

**Fix.** A member fetches first the shards in whose group it ranks first. That needs no message, and each shard has one such member. Ordering each source's queue alone gained nothing, because all eight queues drew on the same three devices; while a lower rank waits, the queues now share one window.

**Test.** `TestRarestOutputsAreCopiedFirstAfterGrowth`. The founders need 100 s to send 270 outputs once. After 135 s, 0 to 2 are only on them; without the ranks, 22 to 36.

**Cost.** A slow source can limit a device to 1 MiB of other fetches.

## The gap on real nodes

The test that found it still lost 53 of 100 outputs, where the nominal rate allows 25. A build that logged every chunk showed why. The uplinks were full from the second second on, at 2.0 to 2.1 MB/s of payload, and had sent 55 to 57 MB when they were killed. So 44 losses are unavoidable. Of the rest, 4 MB were second copies, and 4 MB unfinished transfers. Without kills the second copies grew: a member that had finished its first ranks filled the old devices' queues, ahead of the first copies of the others.

**Fix.** A member asks its predecessors in the group before an old device, and the digest selects which old one, so that one sees all requests for a blob. It serves a blob that was requested before only after the others. A queued receiver moves to a holder with a shorter queue.

| 3 old and 27 new devices, 100 outputs of 1 MB | Before | After |
| --- | --- | --- |
| Lost by the kills | 53, 53 | 51, 52, 51 |
| Second copies sent before the kills | 4.1 MB | 0.9 to 2.0 MB |
| Without kills, until every output has a new copy (17.5 s at best; one run each) | 29 s | 22 s |

**Tests.** `TestOriginSendsEachBackgroundBlobOnceFirst`, `TestQueuedBackgroundFetchMovesToAShorterQueue`.

**Tried.** The remaining 5 MB are the four transfers that each device has under way when it dies. With three or two at a time the link idles between them: 33 or 32 blobs arrived in 20 s, against 37. Overtaking an upload that has begun left 7 MB unfinished, and made its receiver give up.

## What remains a bug

The seven or eight losses above the 44 are avoidable in principle: about five are unfinished transfers, and the others second copies. A holder that sent one blob at a time would leave only one unfinished. `TestKnownBugParallelCopiesLeaveSeveralOutputsUnfinished` shows that.

Four such schedules were built and run on the emulated network of `internal/node/blob`. One holder sends 48 blobs of 1 MB to 12 receivers. The table has the complete blobs, averaged over 60 moments at which the holder could be destroyed (one seed; 15 s at 20 Mbit/s, scaled with the uplink).

| Schedule | Field link | 2 receivers at 2 Mbit/s | Uplink 80, receivers 20 Mbit/s | Round trip 300 ms | Uplink 2 Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Four at once (kept) | 13.7 | 12.3 | 7.6 | 6.1 | 12.1 |
| The next starts three windows before the end, or after 1 s | 9.8 | 8.1 | 4.0 | 3.3 | 12.5 |
| One at a time, and the next inherits the window | 14.7 | 3.6 | 3.2 | 2.3 | 13.8 |
| The same, but the next starts after at most 1 s | 14.7 | 9.7 | 3.2 | 3.3 | 12.5 |
| Four at once, and the oldest gets most of the queue | 12.7 | 12.0 | 7.4 | 6.0 | 12.9 |

An inherited window saves one or two outputs per holder if the uplink is the only bottleneck. Elsewhere it loses up to 70% of the copies, and it queued 0.7 s of data at a slow receiver, against 0.1 s. A sender cannot tell the two cases apart without sending in parallel. None was kept.

## What is impossible

`TestOutputsSurviveTheLossOfTheirHoldersJustAfterGrowth` stays an expected failure. Its founders hold 52 MB, send at most 1.5 MB/s together, and are destroyed 5 s after the joins. No rule changes the bytes that have left them by then. A rule can only make them count as more than a minority, so that P1's premise fails:

| Rule | Effect of the same kills |
| --- | --- |
| A new member votes, or a group moves, only with the outputs | The same outputs are lost, and their shards are blocked too. [That was the first design](blob-restore.md). |
| Joiners are admitted only as fast as outputs are copied | The same outputs are lost, with the mesh's majority. The test would pass only because it waits for the admission. A mesh with hours of outputs could replace no failed device meanwhile. |

So it is a design choice that P1's wording does not hold here, and a limit that the outputs are lost. Calling the old group the current one until its outputs are copied would keep the wording and save nothing.

Joiners already report `catching_up` until they have tried every output, and `ceres leave` waits for the copies.
