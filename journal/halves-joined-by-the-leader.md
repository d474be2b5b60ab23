# Jobs time out if two halves share only the leader

Found by an independent test under faults. It is open. The leader reaches everybody, and the other members form two equal halves that do not reach each other. On real nodes with field links, 116 of 300 new jobs got a 503 `timeout` after 10 s with 15 members, 92 with 11, and none with 7. That lasted for the whole minute, and nobody was evicted. No job was answered as saved and left waiting. `ceres status` reported `peers_unreachable`.

## Cause

A member [leaves as isolated](bridged-members.md) only if it misses more than half of its peers. Here each misses exactly half: with the leader, either half is a majority. A job times out if most of its group is in the other half. In a large mesh the finding comes from a sample and needs a margin, so nearly equal halves should behave alike; that was not run.

## Why it is not fixed

Counting exactly half as isolated would make both halves leave, and stop a mesh that commits most jobs. The leader would have to collect the members' findings and choose a half, or a submitter would have to hand its job to the other half through the leader. Both need new messages, and neither was built.

## Later

[Relays](relays-and-gateways.md) fixed it: the leader forwards between the halves, and `TestHalvesThatShareOnlyTheLeaderCommitAllJobs` requires every job of both to commit. The section below describes the test before that.

## Test

`TestKnownBugHalvesThatShareOnlyTheLeaderTimeOut` in `internal/verify/sim` is expected to fail. The simulator has no path probes, so a fix in the driver needs a test of real nodes instead.
