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

## What is impossible

`TestOutputsSurviveTheLossOfTheirHoldersJustAfterGrowth` stays an expected failure. Its founders hold 52 MB, send at most 1.5 MB/s together, and are destroyed 5 s after the joins. No rule changes the bytes that have left them by then. A rule can only make them count as more than a minority, so that P1's premise fails:

| Rule | Effect of the same kills |
| --- | --- |
| A new member votes, or a group moves, only with the outputs | The same outputs are lost, and their shards are blocked too. [That was the first design](blob-restore.md). |
| Joiners are admitted only as fast as outputs are copied | The same outputs are lost, with the mesh's majority. The test would pass only because it waits for the admission. A mesh with hours of outputs could replace no failed device meanwhile. |

Joiners already report `catching_up` until they have tried every output, and `ceres leave` waits for the copies.
