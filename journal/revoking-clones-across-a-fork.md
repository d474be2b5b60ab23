# A revocation across a fork lost the jobs of unknown clones

Found by an independent test of the fork fixes. One side of a fork revoked a lost device, and the other had meanwhile started clones of its card. The merge removed the clones. With groups of three and four clones among six devices, a complete listing then had 74 of that side's 100 jobs.

## Cause

The revoking side cannot [check](revoking-clones.md) for clones that it has never seen. The other side adopted the revoked key without any check.

## Fix

The policy keeps the IDs that revocations have named, and notices carry them. A side does not record the fork while the other's revocation would remove a present member that it does not name. It stops as a [refused side](refused-forks.md) does, and its status offers both ways on: `ceres leave` on each clone, which hands its jobs over, or `ceres revoke` on that side.

The first version merged as soon as the last clone had left the view, which cut off its handover and failed its `ceres leave`. The side now waits 15 s longer. The others confirm their copies before a device leaves, so a slower handover loses nothing.

Waiting for missing IDs too was tried and undone. An independent test of that change damaged one store, so that its former ID was missing, and revoked the device on the other side. The majority then stopped without a bound, although no clone existed. The view does not link a former ID to its successor, so a clone that is off at the meeting is shut out, and what only it holds must be exported. `TestKnownBugMergeShutsOutACloneThatIsOff` is expected to fail.

A review found that a clone which merely restarted during the wait ended it, and was shut out. A member that stops while its side is refused now counts as present for 2 minutes (`TestRevocationAcrossAForkAwaitsACloneThatRestarts`). A side whose operator stops a clone for good therefore merges 2 minutes later, unless `ceres revoke` names it.

Two further rules for a clone that is already off were rejected on paper. Waiting only while shards are blocked would stop a majority for good whenever the other side's devices block them, since only the merge ends that. Linking each ID to its successor needs the former ID, which a directory that was copied or erased cannot prove: a restored backup and a clone of that backup look the same to the mesh. Any rule thus either shuts out the clone, or stops the side for a device that no longer exists.

Admitting the clones to the revoking side would let a thief undo a revocation by copying the card.

## Cost

16 bytes of policy for each revoked ID. Until the operator acts, or the contact ends, the revoking side refuses listings and reads of unknown IDs, and pauses new jobs for 40 s in every 5 minutes. A revocation by 0.2.0 names no ID, and is adopted as before. So is any revocation by a side whose leader runs 0.2.0, and a device without a quorum moves without the clones.

## Test

`TestRevocationAcrossAForkLosesNoJobOfAnUnknownClone` in `test/`, and `fork_clones_test.go` in `internal/protocol/membership`.
