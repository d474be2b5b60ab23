# One blocked shard stopped all shared files

**Found by** an independent test of forks and recovery. After the mild step with 2 of 4,096 shards blocked, every lookup failed. So did those of a restarted node in a mesh that had once had a fork.

**Cause.** The search for gaps had been extended to the mild step, and that for conflicts to each process. Both needed a complete listing.

**Fix.** A lookup repairs what the other shards show, and later lookups repeat that until a listing is complete. The severe step still needs every shard, and so does a fork until one device has recorded a complete listing.

**Tests.** `TestBlockedShardStopsNoLookupAfterTheMildStep`, `TestBlockedShardStopsLookupsOnlyUntilAForkIsChecked`.

**Cost.** Lookups list the mesh again while shards are blocked, within the limits of the listing cache. Each also reads four indexes beyond the end of its log, and fails if one is blocked (`TestBlockedVersionAfterAGapStopsItsLookup`). A blocked version beyond a longer gap is found only when its shard returns (`TestKnownBugBlockedVersionAfterALongGapIsMissed`).
