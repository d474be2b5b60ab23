# Two limits of a mesh that still has devices of 0.2.0

**Found by** independent tests of forks and of sheets. Both are open, and the upgrade steps avoid them.

**Changes after a recovery.** A publication or site decision of 0.2.0 that follows an upgraded device's is asked about if the mesh has ever had a recovery. Its entry equals one that a returning device brings from before the recovery, and accepting those replaced confirmed versions. `TestKnownBugEarlierReleaseCannotPublishAfterARecovery` shows it.

**Sums on an old device.** 0.2.0 finds the jobs whose IDs name no day by the digests of its own `tally`, so its sum omits an assigned job of the new one. That code is released. `TestKnownBugEarlierReleaseOmitsAnAssignedJobOfThisTally` models its filter.
