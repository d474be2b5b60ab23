# A returning device reverted a later decision

Found by an independent test of the fork fixes. A severe step lost `sites expect` and a following `sites close`. The crew expected the site again. An abandoned device then returned with the closure, and the sum was complete without the site. A sheet's assignments had the same fault.

## Cause

The new decision took the first free index. The returning device committed the old one again at the next index, and entries applied by index.

## Fix

Each entry has a generation: one more than the epoch of the last severe step, or the highest generation in its log if that is more. Entries apply by generation, and then by index.

The epoch alone would be wrong. The winner of a fork may never have taken a severe step, and its later decisions would then precede the loser's.

## Cost

About 15 bytes for each entry. Earlier releases ignore the field.

## Entries whose order is unknown

An entry of 0.2.0 has no generation. It may be a restored one, or a new one from a device that is not upgraded yet. Within a generation, an entry beyond a [long gap](sheet-log-gaps.md) or from the losing side of a fork may be the older one too. Both still overrode by their index.

A decision now lists the tokens of the decisions that it contradicts and has read, and overrides only those and the ones of lower generations. One of 0.2.0 overrides nothing that was written after a recovery. Otherwise a site stays expected, a sheet with two days is in neither until `assign`, and a replaced or withdrawn one is undecided.

Placing such entries first was rejected on paper: it would silently ignore a new decision through 0.2.0.

The cost is 13 bytes for each contradicted decision, and `sites close` reads the whole log. After a recovery, a decision through 0.2.0 that reverses one of this release must be repeated on an upgraded device. Two decisions of 0.2.0 still apply by index.

## Tests

`order_test.go` in `internal/crew/sheet`. With five real nodes, a device returned a closure and an assignment of 0.2.0: the sum of 80fbd92 was complete without the site, and now asks about both.
