# One blocked shard stopped all shared files

**Found by** an independent test of forks and recovery. After the mild step with 2 of 4,096 shards blocked, every lookup failed. So did those of a restarted node in a mesh that had once had a fork.

**Cause.** The search for gaps had been extended to the mild step, and that for conflicts to each process. Both needed a complete listing.

**Fix.** A lookup repairs what the other shards show, and later lookups repeat that until a listing is complete. The severe step still needs every shard, and so does a fork until one device has recorded a complete listing.

**Tests.** `TestBlockedShardStopsNoLookupAfterTheMildStep`, `TestBlockedShardStopsLookupsOnlyUntilAForkIsChecked`.

**Cost.** Lookups list the mesh again while shards are blocked, within the limits of the listing cache. Each also reads four indexes beyond the end of its log, and fails if one is blocked (`TestBlockedVersionAfterAGapStopsItsLookup`).

**Longer gaps.** Each publication has a record in another shard, so a lookup now reads up to four indexes beyond the highest recorded one (`TestBlockedVersionAfterALongGapStopsItsLookup`). This has no run on real nodes, which would have to lose five chosen entries and block a sixth.

**Open.** If those records are missing too, the readable shards equal those of a mesh in which the version was never published. A lookup that fails in the one mesh fails in the other, for every name, which is the bug above. That is a trade-off, not an impossibility (`TestUnrecordedVersionAfterALongGapStopsItsLookup`).

**Tried and undone.** Failing each lookup while the listing is incomplete passes that test, and fails `TestBlockedShardStopsNoLookupAfterTheMildStep`. Any larger `maxProbedGap` misses a gap that is one longer, and stops more names. Keeping a name's log in one shard would avoid both, but moves every stored version.
