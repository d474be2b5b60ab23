# `leave` did not say that it waited for disk space

**Found by** a reading of the code, and confirmed on real nodes. With three large and two low disks, `ceres leave` on a large one timed out. That is right, because only half of the other members hold its jobs (C8). But its progress and the API's error gave only a number of shards, and advised repeating the command.

**Cause.** The departure knew which members had no space, and reported that only if the device was one of them.

**Fix.** The progress, the error and the status name such a member if those leave a group no majority, and the remedies. The rule for leaving is unchanged.

**Tests.** `TestDepartureNamesTheLowDisksThatItWaitsFor`, `TestLeaveNamesADeviceWithoutSpace`. On real nodes, the command succeeded 3 s after space was freed.
