# After growth, outputs got a seventh copy before others had a fourth

**Found by** an independent test of histories: the three old devices of 30 were killed 5 s apart, from 5 s after the joins, and 60 of 100 outputs were lost.

**Cause.** New members vote before they have the outputs, and fetched them in the order of arrival. The old devices' uplinks carried some outputs several times before others once.

**Fix.** A member fetches first the shards in whose group it ranks first. That needs no message, and each shard has one such member. Ordering each source's queue alone gained nothing, because all eight queues drew on the same three devices; while a lower rank waits, the queues now share one window.

**Test.** `TestRarestOutputsAreCopiedFirstAfterGrowth`. The founders need 100 s to send 270 outputs once. After 135 s, 0 to 2 are only on them; without the ranks, 22 to 36.

**Cost.** A slow source can limit a device to 1 MiB of other fetches.

**Limit.** No order saves bytes that there was no time to send. In the test that found it, the uplinks can carry at most 75 of the 100 MB, and one run still lost 54 outputs. The rest of that gap is not traced.
