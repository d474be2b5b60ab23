# Stalled members make healthy nodes refuse jobs with blob outputs

Found by an independent test. It is open. Seven real nodes on field links got 20 jobs a second through four of them, for 40 s. The other three were suspended for 2 s in every 3 s, or dropped datagrams above 1,000 bytes.

| Input and output | Fault | Refused, of 800 | In 0.2.0 |
| --- | --- | --- | --- |
| 2 KB input, small output | Either | 0 | Not run |
| 10 KB each | Suspended | 0 | Not run |
| 10 KB each | Large datagrams | 48, in the first 20 s | Not run |
| 40 KB each | None | 0 | Not run |
| 40 KB each | Suspended | 437 and 471 | 0 |
| 40 KB each | Large datagrams | 161, nearly all in the first 20 s | 21 |

## Cause

From reading the code: a blob's chain waits 0.4 s at each silent member. The queue of small uploads takes that latency for a slow uplink, and shrinks its window to one output. Jobs then wait, their ballots stay open, and the late replies of the suspended members count as a queue in the network.

## Tried

Ignoring replies that arrive long after the majority's. The refusals changed from `concurrency_limit` to `save_permits`, and 248 and 469 jobs still got a 429. A fix must tell a chain's latency from the uplink's rate, or order the chain by the members that have promised.

## Test

`TestKnownBugStalledMembersShrinkTheUploadWindow` in `internal/protocol/scheduler` is expected to fail.
