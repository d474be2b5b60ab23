# Joiners that died inflated the field size

**Found by** the simulator (three seeds in a million, one device too many), and in a worse form by an independent test under faults: eight joiners that each ran for 0.4 s raised the field size of three healthy devices to six. Only the severe recovery step ended that.

**Cause.** The leader counted every join request of the last 2 s as a running device.

**Fix.** A joiner counts only if the leader has a request from before and one from after the start of the heartbeat that the members have answered. All counted devices then ran at that instant.

A ping before each admission would be exact too, but a joiner of the earlier release answers none.

**Cost.** Growth may wait for one more request, at most a second.

**Left.** A dead joiner's last request counts if the network delays it past its replacement's first.

**Tests.** `TestFailedJoinerAndItsReplacementCountOnce` failed 86 of 100 seeds before, and `TestJoinersInACrashLoopCountOnce` 153 of 200. Both pass all now.
