# Probes slowed an evicted device's join requests

**Found by** the simulator: `TestEvictedDevicesRepeatJoinRequestsEverySecond` failed in 3 of 100 seeds. One of them became one of the test's own ten when decisions [grew by 3 bytes](fork-after-a-join-blocks-shards.md).

**Cause.** A joiner that gets answers but no view [doubles its interval](bounded-joining.md). Members probe the addresses of evicted devices with the same message as an answer, so three probes doubled the interval of a device whose requests were all lost.

**Fix.** Only a hint from an address that the joiner has polled since its last view counts. A probe from such an address still does. The test is unchanged, and passes in 100 of 100 seeds. It was not shown on real nodes, where the effect is a few seconds.
