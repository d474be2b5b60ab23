# A shard stayed blocked although two of its three members ran

**Found by** the simulator, in seed 2002702338 at `b297313`.

**Cause.** C3 tested only the last epoch in which an evicted process had been a member. That epoch lay in the interval, but after the holders' gap, so the process counted as restarted and the group awaited a destroyed member.

**Fix.** A source also reports the first epoch of that membership, and counts as the original if the range overlaps the gap. In that range it installed every view, and none listed a clone. Accepting the epoch after the gap also passes the seed, but that epoch usually belongs to the next interval.

**Cost.** An extension of a few bytes in the `SyncReply` of an evicted process. A first form added a field, which would have ended upgrades one device at a time. It would also have read a missing value as epoch 0, which overlaps every gap.

**Tests.** `TestFormerMemberIsOriginalOnlyInAGapThatItOverlaps`, `TestSyncReplyCarriesItsExtension`. The seed replays only at its own commit.
