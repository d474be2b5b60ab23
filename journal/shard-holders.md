# Which devices hold shards

## Problem

Every join and every death copies about 7 shards, 27 MB after 14 days. Should a newcomer hold shards only after a probation? Should small devices hold fewer?

## Measurement

`go test -run '^$' -bench HolderPolicy -benchtime 1x ./internal/protocol/repair` applies 30 minutes of field churn to the real placement of 4,000 devices. It runs no protocol. Every replacement is a new device.

| Fleet | Holders | Count | Shard copies a minute | Replicas lost a minute | Most shards on a device |
| --- | --- | --- | --- | --- | --- |
| Any device may drop out | All | 4,000 | 5,528 | 2,853 | 20 |
| | After 2 min | 3,265 | 5,551 | 2,862 | 20 |
| | After 10 min | 1,493 | 5,464 | 2,826 | 35 |
| A quarter never drops out | All | 4,000 | 5,465 | 2,822 | 18 |
| | After 2 min | 3,294 | 5,116 | 2,633 | 21 |
| | After 10 min | 1,853 | 3,313 | 1,668 | 32 |
| | Only that quarter | 1,000 | 0 | 0 | 46 |

## Choice

[Stable devices](stable-devices.md) have since replaced the first two decisions.

**No probation.** If age says nothing about how long a device will stay, it gains nothing: fewer holders each lose more. In the second fleet it saves 6% at 2 minutes and 39% at 10, of traffic that takes 3.4% of a field link. In exchange a mesh that has just started has no holders, and each device needs a second view change. It is worth building once field data shows such lifetimes.

**No weights for small devices.** The fullest of 4,000 devices holds 20 shards, about 95 MB on disk, which any phone has. Weights would matter for another reason: the last row shows that knowing the devices that stay, such as those on mains power, removes repair altogether. A device cannot find that out by itself, and no option declares it yet.

**Group size 7 stays**; docs/capacity.md has the risks. With full shards, 5 would lose one about every second day if no disk returned. 9 costs 29% more messages, disk and repair for every job, and is the choice for a fleet whose devices never return.
