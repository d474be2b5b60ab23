# Members that reached only the leader stalled their groups

**Found by** an independent test under faults. Six of 15 devices reached the leader and each other, but not the other eight. Saved jobs whose group had four of the six stayed uncommitted for as long as that lasted.

**Cause.** The six found themselves isolated and so took over nothing, but they answered heartbeats and were never evicted.

**Fix.** An isolated member asks to leave. It then sends its join requests with an absent entry, which no leader admits. The answer says whether the others have a majority, and keeps the driver's finding from expiring. Without that, the device would return every 30 s and block its groups until it had noticed again. It joins as usual once probes pass, or once the others have lacked a majority for 30 s.

The slow flag would have kept the device a source of its shards. But at most a third of the members can be slow, and nearly half can be isolated.

The interval between surveys grew with the view, to 100 s at 4,000 devices even with suspicious traffic. It is now at most 15 s in that case; this was not run at that size.

**Cost.** An isolated device is in no group.

**Test.** `TestIsolatedMembersLeaveTheirGroups` failed 10 of 10 seeds before.

## They left with the only coverage

**Found by** rerunning the original case on a busy machine. It left 1 to 4 of 8 saved jobs in blocked shards, in 11 of 17 runs of two builds; a full cut did so in none of 4.

**Cause.** Until they notice, the isolated members can commit in a group where they are the majority, because the leader's barrier marks the others. After they had left, no catch-up asked them, and only the leader could have reached them.

**Fix.** A member that hears an isolated device's join requests offers the groups of blocked shards to forward to it (C10). It also fetches the blobs of the records that it forwards. No rule of coverage changes. A handover before leaving was not built: the group members that need the copy are out of reach, and the groups would stall for as long as it took.

**Cost.** Two new message types, which 0.2.0 skips: the forwarding member and one member of the new group must be upgraded. The shard is blocked for at least 5 s before the first offer.

**Test.** All five cases of `TestIsolatedMembersSupplyTheShardsThatTheyWrote` fail without the fix. On 19 real nodes, of which 8 reached only the leader and took jobs just after the cut, 5 of 12 confirmed jobs were blocked after 60 s. With the fix all outputs were readable at the first attempt, 25 s after the cut, also with three members on 0.2.0.
