# Stalled members make healthy nodes refuse jobs with blob outputs

Found by an independent test. It is fixed for suspended members, and open for members that begin to drop large datagrams. Seven real nodes on field links got 20 jobs a second through four of them, for 40 s, with inputs and outputs of 40 KB. The other three were suspended for 2 s in every 3 s, or dropped datagrams above 1,000 bytes.

| Fault | Refused of 800, when found | Just before the fix | With the fix | In 0.2.0 |
| --- | --- | --- | --- | --- |
| None | 0 | 0 | 0 | Not run |
| Suspended | 437 and 471 | 19, 93 and 138 | 0 in four runs | 0 |
| Large datagrams | 161 | 122 and 212 | 106, 125 and 197 | 1 and 21 |

The machine was heavily loaded. With suspended members the median latency is 0.5 to 0.6 s, against 0.8 to 1.0 s before and 0.9 s in 0.2.0. Payloads of 10 KB were refused only with dropped datagrams (48), and small outputs never.

## Cause

A blob's chain waits 0.4 s behind a silent member, and 2 s behind one that answers polls but gets no chunks. The queue of small uploads takes that latency for a slow uplink, and shrinks its window to one output. Jobs then wait, their ballots stay open, and the late replies of the suspended members count as a queue in the network.

## Fix

The proposer moves the members that have most recently missed one of its blob writes to the end of the chain, for 30 s, and at most a minority. The healthy majority then waits for none of them. It is still one chain, so no uplink carries more than before, and the window is unchanged.

The order travels in `Accept.Uploaders`, so the wire format is unchanged. A receiver on 0.2.0 skips the named members too, but does not chain behind them. A mesh of four new and three old nodes refused nothing, with or without the suspensions.

The cost: the members at the end are the same in every shard, so a write that is confirmed without its stragglers lacks those more often. They fetch the output afterwards, as before.

## Still open

A proposer learns of a stalled member only when a write is confirmed. When three members begin to drop large datagrams, the first writes take 6 to 8 s, the window shrinks, and jobs are refused for about 20 s. The Saved write of a dispatched job keeps its old order, because its submitter must be last.

## Tried

- Ignoring replies that arrive long after the majority's. The refusals changed from `concurrency_limit` to `save_permits`, and 248 and 469 jobs still got a 429.
- Admitting one upload more after each that ends in time. With dropped datagrams 148 jobs were refused, against 125 beside it.
- Timing only the first acceptance was not built. In traces with dropped datagrams it came after up to 5.8 s too, and it would not see a backhaul or a slow majority.

## Tests

`TestMembersThatMissedABlobEndTheChain` and `TestChainTailKeepsOneChain` in `internal/protocol/register`. `TestKnownBugStalledMembersShrinkTheUploadWindow` in `internal/protocol/scheduler` is expected to fail.
