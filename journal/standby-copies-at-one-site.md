# All copies of a full group's shard were at one site

**Found by** a reading of the code, and confirmed on real nodes. Six low and six large disks joined three founders at three sites, with groups of three. The founders were destroyed 25 s apart, and then one site. That lost 16 of 600 committed jobs.

**Cause.** [Standby copies](full-groups-lost-records.md) (C11) went to the next devices in the shard's ranking, whatever their sites. [Overflow copies](overflow-copies-at-one-site.md) had had the same fault.

**Fix.** Both use `placement.SiteQuota`. A site's copies count only up to the number of members that the group may have there. A further copy at that site is still added while there are too few in all, so every device that got a copy before still gets one.

**Test.** `TestJobsOfFullGroupsOutlastTheLossOfASite`. On real nodes, all 600 jobs stayed readable.

**Cost.** Some shards get more copies than a majority. If no other site has space, the holders go on asking its devices every 3 s.
