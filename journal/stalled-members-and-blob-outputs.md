# Stalled members make healthy nodes refuse jobs with blob outputs

Found by an independent test. It is partly fixed. Seven real nodes on field links got 20 jobs a second through four of them, for 40 s, with inputs and outputs of 40 KB. The other three were suspended for 2 s in every 3 s, or dropped datagrams above 1,000 bytes.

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

The Saved write of a dispatched job keeps its old order, because its submitter must be last.

## Two further causes

Traces of real nodes with dropped datagrams showed why the refusals lasted.

- Each download found out anew, in 2 s, that its source delivers no chunks. A member that only fails to send them accepts every write, so it never moved to the end. The downloads of a device now share a stall for 20 s: they try that source last, and a device that receives no chunk sends its successors elsewhere.
- A window of one output never grew again. An upload took 0.45 s of the allowed 0.83 s, so the estimate had room for 1.8 uploads, even after the fault had ended. An upload that ends in time now admits one more.

The original script was lost. A new one has the same load, and drops datagrams above 1,000 bytes on a machine with a load average of 25 to 58. It did not reproduce the good result of 0.2.0.

| Fault of three members | Refused of 800, before | With both fixes | In 0.2.0 |
| --- | --- | --- | --- |
| They receive none | 151 | 6, 29, 62 and 119 | 733 |
| They send none | 479 | 37, 46 and 47 | 525 |
| Both | 458 | 21 and 42 | 736 |
| Suspended together | 205 | 130, 158 and 254 | 386 |

The cost: after a stall that was only congestion, an earlier member of the chain may upload a blob twice for 20 s.

## Still open

The first writes after the fault take 3 to 5 s. The window takes that for a slow uplink, which one device cannot tell from a backhaul that others fill. The backlog then drains on links that are two thirds full. The refusals beside suspended members come from [congestion control](suspended-members-look-like-congestion.md).

## Tried

- Ignoring replies that arrive long after the majority's. The refusals changed from `concurrency_limit` to `save_permits`, and 248 and 469 jobs still got a 429.
- Admitting one upload more after each that ends in time. By itself it did not help: with dropped datagrams 148 jobs were refused, against 125 beside it.
- Timing only the first acceptance was not built. In traces with dropped datagrams it came after up to 5.8 s too, and it would not see a backhaul or a slow majority.

## Tests

`TestMembersThatMissedABlobEndTheChain` and `TestChainTailKeepsOneChain` in `internal/protocol/register`. `TestLaterChainsDoNotWaitForStalledMembers` in `internal/node/blob` and `TestUploadWindowGrowsAgainAfterALateUpload` fail without the further fixes. `TestKnownBugStalledMembersShrinkTheUploadWindow` in `internal/protocol/scheduler` is expected to fail.
