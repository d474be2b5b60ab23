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

## One copy at a time

The seven or eight losses above the 44 are avoidable in principle: about five are unfinished transfers, and the others second copies. A holder that sent one blob at a time would leave only one unfinished.

Four such schedules were built and run on the emulated network of `internal/node/blob`. One holder sends 48 blobs of 1 MB to 12 receivers. The table has the complete blobs, averaged over 60 moments at which the holder could be destroyed (one seed; 15 s at 20 Mbit/s, scaled with the uplink).

| Schedule | Field link | 2 receivers at 2 Mbit/s | Uplink 80, receivers 20 Mbit/s | Round trip 300 ms | Uplink 2 Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Four at once | 13.7 | 12.3 | 7.6 | 6.1 | 12.1 |
| The next starts three windows before the end, or after 1 s | 9.8 | 8.1 | 4.0 | 3.3 | 12.5 |
| One at a time, and the next inherits the window | 14.7 | 3.6 | 3.2 | 2.3 | 13.8 |
| The same, but the next starts after at most 1 s | 14.7 | 9.7 | 3.2 | 3.3 | 12.5 |
| Four at once, and the oldest gets most of the queue | 12.7 | 12.0 | 7.4 | 6.0 | 12.9 |

An inherited window saves one or two outputs per holder if the uplink is the only bottleneck. Elsewhere it loses up to 70% of the copies, and it queued 0.7 s of data at a slow receiver, against 0.1 s. A sender cannot tell the two cases apart without sending in parallel. None was kept.

**Fix.** The uploads still send in parallel, but share one window, which they take in the order of the queue. The delay that simultaneous chunks of all uploads have belongs to the uplink, and controls the shared window. The rest controls each upload's own. So the first upload fills a slow uplink alone, and the others use what a slow receiver or a long round trip leaves.

The same scenario, with a rewritten benchmark, so only these rows compare with each other:

| Schedule | Field link | 2 slow receivers | Uplink 80 Mbit/s | Round trip 300 ms | Uplink 2 Mbit/s | Jitter 25 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Four at once | 12.6 | 10.8 | 5.1 | 5.3 | 11.5 | 8.9 |
| Shared window (kept) | 14.1 | 11.8 | 4.7 | 6.3 | 12.8 | 12.1 |
| Only its larger initial window | 12.6 | 11.6 | 5.5 | 6.2 | 11.5 | 10.3 |
| Weighted shares of the queue, with an inherited window (committed and reverted) | 12.7 | 11.2 | 5.0 | 5.9 | 11.9 | 8.3 |

The peak of unfinished data fell from 2.5 to 4.0 MiB to 1.4 to 2.4 MiB, over 40 seeds. Two of them exceed 2 MiB; [see below](#the-last-runs-above-two-outputs). The table of real nodes above was not measured again.

A foreground upload beside the whole shared window took up to 2.2 s instead of 1.5, so background uploads then get half of it.

**Cost.** 8% fewer copies where the uplink is four times as fast as the receivers. The uplink's mean queue is 17 ms instead of 12, and the peak at a receiver of 2 Mbit/s 0.4 s instead of 0.1. Letting the next upload grow faster queued up to 1 s there, and was dropped.

## The last runs above two outputs

One run in 17 still left over 2 MiB unfinished, which was blamed on a lost last chunk. Traces of the windows showed that as the smaller of two causes:

- **A startup that ended by mistake.** An upload that begins behind the shared queue has part of it in its base delay, and reports no queue. The first upload then takes all of that queue for its own, halves its window, and grows by a few chunks per round trip while later ones overtake it. Once the shared controller has seen a queue, 12 ms of an upload's own delay are now ignored.
- **Losses at the end of a stream.** No later chunk reveals them, so they waited 150 to 400 ms for a timeout. A chunk that the end has overtaken is now sent again after the reordering window, and a background upload sends its last chunk, and retransmissions after it, twice.

| Change | Seeds above 2 MiB | Highest peak, KiB |
| --- | --- | --- |
| None | 12 of 200 | 2,420 |
| Ignore the delay of uploads that only probe (my first guess) | 46 of 400 | 2,525 |
| The tolerance alone, at 6 ms; at 12 ms | 8; 4 of 400 | 2,330; 2,337 |
| The end of a stream alone | 7 of 200 | 2,236 |
| **Both** | **0 of 600** | 1,963 |

That is no proof for every seed. In the six cases of the table above (three seeds each), the complete blobs went from 14.5, 11.7, 6.2, 6.0, 13.0 and 12.3 to 14.7, 11.4, 6.2, 7.2, 13.1 and 12.1. The cost is at slow receivers: their peak queue rose from 0.31 to 0.47 s, and four of them at 2 Mbit/s finish after a median of 6.3 s instead of 6.1. A tolerance that always applies took up to 8.8 s there, against 7.6.

## The rarest first under churn

A member's position in the group says nothing about copies that were destroyed. While passes wait, a device now asks the other holders which shards they have completely, and ranks each by the copies that should exist before its own. Requests carry the rank, and sources serve the lowest first. The census alone, without ranks at the sources, saved about half as many outputs. Passes that had no census yet filled the sources' queues with wrong low ranks, so they now wait for it if others do.

`BenchmarkOutputsLostToChurn`: 14 devices hold 300 outputs of 1 MB, and one is replaced every 5 s for 3 minutes. The means of 40 seeds vary by about 3.

| Links | Share of the uplink that seven copies need | Lost before | Lost after |
| --- | --- | --- | --- |
| 20 Mbit/s | 0.9 | 0 | 0 |
| 10 Mbit/s | 1.7 | 20 | 6 |
| 5 Mbit/s | 3.4 | 94 | 86 |

Real processes with 150 outputs at 5 Mbit/s (a share of 1.7) lost 17 and 76 before, and 4 and 55 after (two seeds, one run each). 10 and 11 of the 14 devices showed the warning.

The last row of the table is the limit of the links, so `status` warns from a share of 0.5 (`repair_overloaded`), and [a resubmission computes a lost output again](recomputing-lost-outputs.md). In `TestOutputsWithOneCopyLeftAreCopiedFirst`, 6% of the outputs with one copy still have one after 25 s, against half.

## What is impossible

`TestOutputsSurviveTheLossOfTheirHoldersJustAfterGrowth` stays an expected failure. Its founders hold 52 MB, send at most 1.5 MB/s together, and are destroyed 5 s after the joins. No rule changes the bytes that have left them by then. A rule can only make them count as more than a minority, so that P1's premise fails:

| Rule | Effect of the same kills |
| --- | --- |
| A new member votes, or a group moves, only with the outputs | The same outputs are lost, and their shards are blocked too. [That was the first design](blob-restore.md). |
| Joiners are admitted only as fast as outputs are copied | The same outputs are lost, with the mesh's majority. The test would pass only because it waits for the admission. A mesh with hours of outputs could replace no failed device meanwhile. |

So it is a design choice that P1's wording does not hold here, and a limit that the outputs are lost. Calling the old group the current one until its outputs are copied would keep the wording and save nothing.

Joiners already report `catching_up` until they have tried every output, and `ceres leave` waits for the copies.
