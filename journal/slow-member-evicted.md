# Two lost datagrams evicted a slow member, or delayed a return

**Found by** two simulator tests, once other fixes had changed their schedules. Both also fail at `43c938f`: `TestMemberBehindASlowLinkIsNotEvicted` in 1 of 200 runs, and `TestEvictedDevicesRepeatJoinRequestsEverySecond` in 2 of 100.

**Causes.** Only the last pings before an eviction had three copies. With a round trip of 1.15 s, only the first two are answered in time. And after a partition, a device asked one random member for views every 1 to 2 s, half of which lagged too.

**Fix.** Every ping before an eviction has three copies, and a member whose quorum has expired asks two members.

**Result.** The first test fails 0 of 200 runs. The second fails 2 of 400: it gives every device 3 s to learn of its eviction, while it drops the join requests that would usually tell it.
