# Joiners that died inflated the field size

**Found by** the simulator (three seeds in a million, one device too many), and in a worse form by an independent test under faults: eight joiners that each ran for 0.4 s raised the field size of three healthy devices to six. Only the severe recovery step ended that.

**Cause.** The leader counted every join request of the last 2 s as a running device.

**Fix.** A joiner counts only if the leader has a request from before and one from after the start of the heartbeat that the members have answered. All counted devices then ran at that instant.

A ping before each admission would be exact too, but a joiner of the earlier release answers none.

An independent test of this fix stopped the mesh again, with three devices that restarted in turn from their own disks. There were four more causes:

- A new process inherited the request times of the dead one.
- An absent member with a pending or delayed request kept its entry, so the view outgrew the field.
- A joiner's wait for an eviction went on for 2 s after its last request.
- A member that restarted during a heartbeat answered it, and counted as running at its start.

The first two fixes ended the stops, but left 68 of 200 seeds with too large a field. `TestDevicesThatRestartInTurnCountOnce` failed 164 of 200 before all four, and fails none now.

**Cost.** Growth may wait for one more request, at most a second.

**Left.** A dead joiner's last request counts if the network delays it past its replacement's first. And a third independent test found that running devices which come into range in turn still count together: requests on both sides of an instant prove that a device ran, not that it was connected. `TestDevicesThatConnectInTurnCountOnce` is expected to fail.

**Tried for that.** The leader of a small view pinged its joiners at each heartbeat, counted only those that answered, and restarted a joiner's wait for an eviction at each missed pong. That left 19 of 200 seeds with too large a field, all through that wait: devices alternate between two pings, or a joiner has not answered one yet. Without the wait the test's 20 seeds pass, but one member that always answers late would then keep every joiner out. Neither was kept.

**Tests.** `TestFailedJoinerAndItsReplacementCountOnce` failed 86 of 100 seeds before, and `TestJoinersInACrashLoopCountOnce` 153 of 200. Both pass all now.
