# All abandoned devices returned, and none rejoined

**Found** by an independent test of the fixes to the clients. Three of five devices had decided views that still listed the other two, and were then abandoned.

**Cause.** After a restart the three need a fourth vote, which only the survivors had. Without a quorum they could not record the fork, so the survivors could not move. With the higher rank they did not move either: the rule for a side that cannot regain a quorum counted only members with a new ID, and assumed running votes.

**Fix.** An abandoned device that has restarted, and has accepted no record of the fork, moves once at most a bare majority of its view remains outside the other history.

**Test.** `TestV7AbandonedDeviceMovesOnceRestartedVotesCannotSuffice`.

**Cost.** Where both sides committed one ID, the survivors' outcome counts, and the other is reported as superseded.
