# `ceres leave` never succeeded on or beside a device with a small disk

**Found by** an independent test of clients' histories, on real nodes. A device with `--disk-budget=64` that had accepted new jobs of shards that it had not copied stayed a member without end. After a power cut, so did healthy devices whose former shards had such a member. 0.2.0 had neither wait.

**Cause.** [A departure](leave-lost-outputs.md) waits until each copy is checked (C7), but started no check. A transfer did, which a device without space never requests, and so did a handover that every member had approved, which a nonvoter never does. [An earlier fix](former-shard-never-verified.md) had added a third trigger for one such case.

**Fix.** The departure checks each unchecked shard itself, against a random member that has replied as a voter.

**Also found,** by reading: a shard stayed approved if a dispute, a branch or a fork began afterwards, and a device outside the view ignored its disputes. The approvals now start again with each verification epoch, and no departure succeeds beside a disputed record.

**Tests.** `TestLowDiskLeavesAfterAcceptingJobsOfUncopiedShards`, `TestHealthyDeviceLeavesBesideALowDiskAfterAPowerCut`, `TestDepartureWaitsForADisputeThatFollowsTheApproval`, `TestDeviceOutsideTheViewKeepsADisputedRecord`. On real nodes both departures took 3 to 4 s.
