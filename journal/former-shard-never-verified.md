# After a power cut, a former holder beside small disks could not leave

**Found by** a test of [overflow copies](outputs-on-former-holders.md) on real nodes: `ceres leave` kept waiting for 5 shards whose outputs had enough copies.

**Cause.** A power cut starts a branch, after which a former copy must be verified (C7). Its holder began that only once the whole group had approved, and a member that has no space for an output never does.

**Fix.** The reply of a voter that lacks outputs starts the check too, because it concerns only records.

**Test.** `TestFormerHolderLeavesSmallDisksAfterAPowerCut`. On real nodes the same departure took 21 s.
