# An abandoned version after a gap replaced a confirmed publication

**Found** by an independent test of the fixes. A severe recovery step lost versions 2 to 4 of a name, a new version 2 was published, and a holder of only version 4 returned. Jobs then read version 4.

**Cause.** A lookup took an entry after a gap without checking its parent. Later publications descended from that entry, and were skipped with it once the gap was filled.

**Fix.** After a severe step, a lookup stops at the first gap, as it does after a fork. Publications fill the gap, and the parent check then skips the returned entry.

**Test.** `TestAbandonedVersionAfterGapReplacesNoPublication`.

**Cost.** A version that returns without its predecessors stays lost, even if nothing was published since.

**Open.** The returned version still wins if it names no parent (`TestKnownBugAbandonedVersionOfEarlierReleaseReplacesPublication`), or if a second severe step marks the gap as lost (`TestKnownBugSecondRecoveryAcceptsAbandonedVersionAfterGap`).
