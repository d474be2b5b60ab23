# An abandoned version after a gap replaced a confirmed publication

**Found** by an independent test of the fixes. A severe recovery step lost versions 2 to 4 of a name, a new version 2 was published, and a holder of only version 4 returned. Jobs then read version 4.

**Cause.** A lookup took an entry after a gap without checking its parent. Later publications descended from that entry, and were skipped with it once the gap was filled.

**Fix.** After a severe step, a lookup stops at the first gap, as it does after a fork. Publications fill the gap, and the parent check then skips the returned entry.

**Test.** `TestAbandonedVersionAfterGapReplacesNoPublication`.

**Cost.** A version that returns without its predecessors stays lost, even if nothing was published since.

## Versions whose parent cannot be checked

The returned version still won if 0.2.0 had written it, which names no parent, or if a second severe step marked the gap as lost.

**Fix.** A version has a generation, as a [decision](restored-decisions.md) has. After a lost entry, a lower generation is skipped. A version of 0.2.0 after one from after a recovery is a conflict, because it may also be new. So is a higher generation with an unknown parent.

**Test.** `TestAbandonedVersionOfEarlierReleaseReplacesNoPublication`, `TestSecondRecoverySkipsAbandonedVersionAfterGap`, `TestAbandonedVersionAtALostIndexHidesNoLaterPublication`. With five real nodes, 80fbd92 read the returned version of 0.2.0, and the lookup now reports the conflict.

**Cost.** One more argument for each version. After a recovery, a publication through 0.2.0 over one of this release must be repeated on an upgraded device.
