# A merge chose silently between two confirmed publications

**Found** by an independent test of the fixes to the clients. The loser published "bridge open". The winner then published its unchanged "bridge closed", and jobs read "bridge open" after the merge.

**Cause.** Unchanged content wrote no version. More generally, the two sides' versions compete for the same job IDs, so the merge erased the evidence that there were two.

**Fix.** Every publication writes a version with a nonce, and a record under that version's hash. After a fork, a record that the latest version does not descend from adds a conflict to the log, unless the contents are equal. Lookups fail until someone publishes or unpublishes the name. Clocks cannot order the two, and the winner's may be the older one.

**Test.** `TestUnorderedPublicationsNeedAnotherOne`, `TestMergeKeepsUndisputedPublication`.

**Cost.** One more small job per publication, and two if the content is unchanged. After a fork, the first lookup of each process lists the mesh. A node of 43c938f reads a conflict as an unpublished name.

## Late devices, and versions of 0.2.0

A record that arrived after the merge was found only by the next list of names. A publication through 0.2.0 has no record, and its version survives only in `superseded/` on the losing side.

**Fix.** Only the returning device knows that there is something to find. Once its disputes have ended, it writes records for the superseded versions, lists the mesh and stores the conflicts. In case it stops first, each process also lists before its first lookup, which replaces the stored note that one device had done so.

**Rejected on paper.** A listing for each lookup reads every job of the mesh. An unreferenced content job does not tell its name.

**Test.** `merge_test.go`. The former test of 0.2.0 gave the winner no trace of the other version, so no lookup could have passed it; its replacement has the superseded job. With five real nodes, 80fbd92 kept reading the winner's version in both cases, and lookups now report the conflict.

**Cost.** One listing for each device of the losing side, and for each process that looks up a name in a mesh that has had a fork. That lookup needs every shard.

**Disk images.** A mesh that restarts from images records neither a fork nor a recovery, and its lookups read only the last entry. A returning original so replaced a confirmed publication. Its superseded version now starts the same check (`TestOriginalThatReturnsToImagesReplacesNoPublication`, and seven real nodes). Reading every version in every mesh was rejected on paper: any blocked shard would stop a name with a long log.

**Open.** Until the device has stored the conflict, about a second after it is ready, other devices still read one side's version (`TestKnownBugLookupPrecedesTheConflictOfAReturningDevice`).

A shorter `mergeCheckInterval` only narrows that window. A returning device could store the conflict before it serves any shard, but that needs a write in a mesh that it has not joined yet.

**Tried and undone.** A listing for each lookup after a fork passes that test. It fails `TestBlockedShardStopsLookupsOnlyUntilAForkIsChecked` and `TestPollsAfterAForkShareOneListing`: for the rest of the mesh's life, each job with a named input would ask every shard. It would also leave a window. Until the device's records arrive, the others' state is that of a mesh to which it never returns, and there lookups must work.
