# The gradual move is an exception to P4

## Problem

If 31 to 37 of 60 devices move out of range one by one, those that stay evict them one by one and keep the view's quorum. They commit nothing, because they are no majority of the field. The others are one, but have no current view. This was listed as an open bug, because nothing showed that no design does better.

## Proof

Let M be the devices that move, over half of the field, and S those that stay. M leaves one device at a time, so S has learnt everything that M knows up to each departure.

1. If M was destroyed instead, and as many new devices then join S, those are a connected majority. P4 requires them to commit without M.
2. If M has moved, it is a connected majority. P4 without the exception requires it to commit without S.
3. Let M move, and the new devices join S. S observes exactly case 1 and M exactly case 2, so both commit, and can give one ID two outcomes.

So a design must give up case 1 or case 2, or let newcomers count only after an operator's command. It can choose for which sizes of M: here M wins above five eighths of the field, and S below.

## The other choice

Simulated, 60 devices, share of the shards that are blocked, mean of three seeds. The benchmark is a patch in commit `ec002749`.

| The view lists | 31 move | 33 | 36 | 39 | 33 are destroyed and replaced |
| --- | --- | --- | --- | --- | --- |
| Three quarters of the field, as today | 100% | 100% | 100% | 10% | 0 |
| The whole field | 61% | 37% | 15% | 5% | 100% |

Listing the whole field gives up case 1, which is ordinary churn over an afternoon. It does not even gain all of case 2, because repair has moved most shards to S by then.

## The night is the same problem

A SIGTERM could lower the field size as `ceres leave` does. With 75 of 100 devices stopped, the rest then committed on three seeds of three, against none. But when the 75 returned behind a cut, the 25 went on committing: a minority. [Attached devices](attached-devices.md) solve the night instead.
