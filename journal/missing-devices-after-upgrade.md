# An upgraded mesh forgot a cut-off device once its older members had left

**Found by** an independent test of upgrades. Under 0.2.0 a device was cut off and queued a delivery, and another joined. All were upgraded, four new devices joined through that joiner, and the four older members ran `ceres leave`. Every sum then exited with 0 without the delivery.

**Cause.** A snapshot of 0.2.0 has no list of [missing devices](missing-devices.md), and later snapshots passed the gap on. A survey borrowed the others' count only while they answered.

**Fix.** A heartbeat carries a checksum of the leader's list, unless that is empty. A member with another list replies with it, and the next view change carries the union, which every device stores with the decision. No list has a device that the whole history would not give, so the union adds no false one. Members of 0.2.0 ignore and forward both extensions.

Marking each list from 0.2.0 as partial was rejected: every sum of every upgraded mesh would be incomplete.

**Cost.** 10 bytes in a heartbeat while a device is missing, and a view change of up to 7 KB whenever lists differ.

**Left.** A device that 0.2.0 removed before every member's stored checkpoint is on no disk as missing. The upgrade steps say what to check. The lists spread only under an upgraded leader.

**Tests.** `TestMembersLearnTheMissingDevicesOfOthers`, `TestSharedMissingDevicesConvergeAboveTheLimit`. On real nodes the case passes. In a rolling upgrade the views stopped changing after each step, and the sums were complete once the device had returned.
