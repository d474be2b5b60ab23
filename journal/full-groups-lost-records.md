# Jobs of a group without space were never copied again

**Found by** an independent test of clients' histories, on real nodes, also in 0.2.0. Twelve devices with `--disk-budget=64` and three large ones joined three large ones, which were then destroyed 20 s apart. That lost 4 to 5% of 14,000 jobs, although the new large devices had space.

**Cause.** Placement ignores space, so a group can consist of [members that have not copied the shard](small-disks-as-majority.md). The former holders kept it, but offered it only to that group, and nobody replaced one that failed. Overflow copies (C9) covered only outputs whose record a member had.

**Fix.** C11. A member tells its groups which shards it has no space for. If the other members are no majority, each holder offers the shard to the next devices in its ranking that have space, until they make up a majority. Those merge it with its coverage, as a new member would, and are then former holders: they serve reads, pass the copy on, and drop it by C4. The holders also audit their outputs (C9). A standby copy takes no part in any quorum.

**Cost.** Two message types, which 0.2.0 skips. While a group is full, its holders compare their copies with the standby devices every 3 s. Standby copies use a disk down to 1.5 reserves. If fewer devices have space than a majority of a group, there are fewer copies, and `member_disk_low` is the only warning.

**Test.** `TestJobsOfFullGroupsOutlastTheirFirstHolders`. On real nodes, all 14,000 jobs stayed readable.

[Placement now follows disk space](placement-by-disk-space.md), which has replaced the extra copies and the special cases of a departure.
