# Members that reached only the leader stalled their groups

**Found by** an independent test under faults. Six of 15 devices reached the leader and each other, but not the other eight. Saved jobs whose group had four of the six stayed uncommitted for as long as that lasted.

**Cause.** The six found themselves isolated and so took over nothing, but they answered heartbeats and were never evicted.

**Fix.** An isolated member asks to leave. It then sends its join requests with an absent entry, which no leader admits. The answer says whether the others have a majority, and keeps the driver's finding from expiring. Without that, the device would return every 30 s and block its groups until it had noticed again. It joins as usual once probes pass, or once the others have lacked a majority for 30 s.

The slow flag would have kept the device a source of its shards. But at most a third of the members can be slow, and nearly half can be isolated.

The interval between surveys grew with the view, to 100 s at 4,000 devices even with suspicious traffic. It is now at most 15 s in that case; this was not run at that size.

**Cost.** An isolated device holds no shard, and a shard that only isolated devices know is blocked, as in a full partition.

**Test.** `TestIsolatedMembersLeaveTheirGroups` failed 10 of 10 seeds before.

**Open.** On a busy machine the original case still left 1 to 4 of 8 saved jobs in blocked shards, in 11 of 17 runs of two builds; a full cut did so in none of 4. Until they notice, the isolated members can commit in a group where they are the majority, because the leader's barrier marks the others. They then leave with the only coverage. `TestKnownBugIsolatedMembersBlockTheShardsThatTheyWrote` shows that sequence in the simulator. An isolated member would have to hand its shards to the leader before it leaves, which was not tried.
