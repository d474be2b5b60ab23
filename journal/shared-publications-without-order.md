# A merge chose silently between two confirmed publications

**Found** by an independent test of the fixes to the clients. The loser published "bridge open". The winner then published its unchanged "bridge closed", and jobs read "bridge open" after the merge.

**Cause.** Unchanged content wrote no version. More generally, the two sides' versions compete for the same job IDs, so the merge erased the evidence that there were two.

**Fix.** Every publication writes a version with a nonce, and a record under that version's hash. After a fork, a record that the latest version does not descend from adds a conflict to the log, unless the contents are equal. Lookups fail until someone publishes or unpublishes the name. Clocks cannot order the two, and the winner's may be the older one.

**Test.** `TestUnorderedPublicationsNeedAnotherOne`, `TestMergeKeepsUndisputedPublication`.

**Cost.** One more small job per publication, and two if the content is unchanged. The first lookup after a fork lists the mesh. A node of 43c938f reads a conflict as an unpublished name.

**Open.** Publications through 43c938f have no record (`TestKnownBugMergeMissesConflictOfEarlierRelease`). A record that arrives after the merge is found only by the next list of names (`TestKnownBugLookupMissesConflictOfLateDevice`).
