# Two limits of a mesh that still has devices of 0.2.0

**Found by** independent tests of forks and of sheets. Neither is fixed, and the upgrade steps avoid them.

**Changes after a recovery.** A publication or site decision of 0.2.0 that follows an upgraded device's is asked about if the mesh has ever had a recovery. Its entry equals one that a returning device brings from before the recovery, and accepting those replaced confirmed versions. `TestKnownBugEarlierReleaseCannotPublishAfterARecovery` shows it.

**Sums on an old device.** 0.2.0 finds the jobs whose IDs name no day by the digests of its own `tally`, so its sum omits an assigned job of the new one. That code is released. `TestKnownBugEarlierReleaseOmitsAnAssignedJobOfThisTally` models its filter.

## Why neither is fixed

Take two histories. In one, 0.2.0 writes entries N and N+1, a recovery loses both, an upgraded device writes N, and a returning device restores N+1. In the other, the upgraded device writes N, and 0.2.0 then writes N+1. An entry of 0.2.0 has no parent and no epoch, and neither has its outcome. Its origin can be the same surviving device, and its time comes from a clock that may be wrong. So the records are equal, while the latest version is N in the first history and N+1 in the second. Only asking is right in both.

The filter of an old sum is compiled into that binary. A record that imitates an unfinished upload would keep every old sum incomplete, and running the old `tally` for these jobs would restore its wrong totals.

**Failed attempt.** An old sum also reads the jobs that the site index names for earlier days. So `assign` stored an index entry with an invented site and day. On three real nodes, the sum of 0.2.0 then had the assigned job. But it still omitted an unassigned one, and after `ID/revision-1` it was complete with the replaced total. Every such job would need an entry before it is saved, and every later sum of any release would read each of them.

These remedies have a cost, but they exist, so the README lists the omission as an open bug.
