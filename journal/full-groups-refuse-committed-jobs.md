# Groups without space refuse some requests for committed jobs

**Found by** an independent retest of [small disks as a majority](small-disks-as-majority.md), on real nodes. Both bugs are open, and 0.2.0 fails in both cases too. Nothing is lost. No fix was attempted, because no time remained to retest one.

**Resubmissions.** If no member of the group has copied the shard, a resubmission gets `disk_full`, although a read returns the outcome: 10 to 17 of 400 jobs, with five low disks among eleven devices and groups of three. Only reads ask the former holders. Reading the job before `CauseGroupFull` reaches the submitter should fix it. Test: `TestKnownBugGroupOfOnlyLowDisksRefusesAResubmission`.

**Reads after a recovery or a fork.** With four low disks among seven devices, the mild step made 300 of 300 jobs unreadable until space was freed or those devices left. A copy serves only once a majority of covering members has verified it (C7), and members without space never cover. A fix needs another verification rule, or a placement that considers space. Test: `TestKnownBugFullGroupServesNoReadAfterTheMildStep`.
