# A surviving disk never joined a restored mesh

Found while following a lead from an independent test of the operator's tools. Three of five devices were restored from backups and took the mild step. A fourth, with a current disk, started later. It stayed outside for good, with the only copies of the jobs since the backups, and the mesh refused sums and listings meanwhile. In 0.2.0 it had joined.

## Cause

Since [forks rank by their quorum](fork-ranking.md), the survivor outranks restarted disks. It waited for the rest of its view, which ran in the other history. The rules for a side that cannot regain a quorum counted only members with a new ID, or applied only to an abandoned device.

## Fix

A device without a quorum, and without a record of the fork, moves once less than a majority of its view remains outside the other history. A member counts as inside if its key answers from there at its listed address.

## Cost

Where both sides committed one ID, the restored mesh's outcome counts, and the other is reported as superseded. The survivor still waits if the restored devices have other addresses, or are a minority of its view, because the originals may run elsewhere. A forced severe step on it ends that.

## Test

`TestSurvivingDiskBringsItsJobsAndRevocationsToARestoredMesh` in `test/`.
