# A request about one sheet reads an index

## Problem

After the change to [events](sheet-events.md), a resend, a decision and a read of one sheet listed the whole day: 2 MB at 600 sheets, where the release before took 28 kB. They failed while any shard was blocked, and an audit's outboxes and catch-ups missed their deadlines behind those listings.

## Options

| Option | Verdict |
| --- | --- |
| A listing that sends only what the node has not cached | It still asks every device about 4,096 shards, for about 200 kB, and fails with any of them. Not built. |
| One log for each day | Every sender of the day contends for its end. Not built. |
| Short append-only lists by content, by site and day, and by reference | Chosen. The same resolver runs on the few events that they lead to. |

This is safe without being exact, because an event that has not seen another can only cause a question. A decision and a correction write their entries first, so a lookup finds each that is stored. The property test now compares the lookup of each sheet with its sum, which found that a correction could succeed without its sites' entries.

What the lists lack is repaired in one way for all causes: a sum compares each of its questions with the lookup, and marks the sheet if they differ. Keys for every rule, such as each part of a waybill number or each row of a log, would have cost a sender dozens of writes.

A site can have hundreds of deliveries with waybills, which need not find each other. In one list the k-th sender would need k round trips. They write a shared mark, and spread over 8 lists of 8, which only a stock count of that site reads.

## One round of writes

The node already reads a sheet before its job, for the answers about its template. It now claims the sites from that reading, beside the job. The earlier objection was that two concurrent senders could both miss the question. The loser of a claim waits up to 0.5 s for the winner's job, and the sum asks in any case.

Seven nodes on field links, 1,084 sheets, medians of 21 on a busy machine:

| | Before | After |
| --- | --- | --- |
| Sending a sheet | 241 to 291 ms | 128 ms, 19 kB |
| The same, if an answer about its template may apply | One read more | 236 ms |
| Sending it again through another node | About 2 MB at 600 sheets | 243 ms, 18 kB |
| Reading it | The same | 132 ms, 6 kB |
| Withdrawing it | The same | 368 ms, 17 kB |

## Above 16 members

On 24 nodes the first row was 215 ms and the second 455 ms, because a proven "not found" then needs a barrier of the whole mesh. The second is the usual sheet: it has an item of two words.

Running the job on cached answers, and counting again if they prove outdated, would leave a wrong total after a crash between the two. So a sender reads its hints from a majority of their group without the barrier. That misses a hint only on a device that has just been cut off, whose job then fails or waits. A read of a sheet's state and a decision keep the barrier, because they may write nothing.

That gave 272 ms, of which 60 are the hint and about 215 the job with its claims. Letting the claims wait for their commit instead of their saving changed nothing, so the rest is unexplained, and the target of 250 is missed for such sheets above 16 members.
