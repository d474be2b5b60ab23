# Groups without space refuse some requests for committed jobs

**Found by** an independent retest of [small disks as a majority](small-disks-as-majority.md), on real nodes. Reads after a recovery or a fork still fail, as in 0.2.0. Nothing is lost.

**Resubmissions.** If no member of the group had copied the shard, a resubmission got `disk_full`, although a read returned the outcome: 10 to 18 of 400 jobs, with five low disks among eleven devices and groups of three. Only reads ask the former holders.

While heartbeats name a member with an uncopied shard, a submission that a full group refuses now becomes a read of up to 2 s. Only a committed job replaces the refusal. On real nodes, all 400 got their outcome, and 300 other inputs under those IDs got a mismatch. Test: `TestGroupOfOnlyLowDisksAnswersAResubmission`.

In such a mesh, a new job's `disk_full` takes a median of 0.25 s instead of 0.06 s on the field link, and about 4 s beside a silent member (`TestFullGroupWithoutAVoterIsNamedBesideASilentMember`). At 200 jobs a second, the other groups committed as fast as before. A first version read in every mesh, and failed `TestFullGroupRefusesWithinASecond`.

**Distant former holders.** The simulator showed in 2 of 25 seeds that such a read gave `disk_full` just before the record arrived. It gave up after three retransmissions, which took 60 ms among near members, less than a round trip to another site. It now also waits up to 2 s until each former holder that it has asked has replied. Test: `TestReadAwaitsSlowFormerHolders`.

**Reads after a recovery or a fork.** With four low disks among seven devices, the mild step made 300 of 300 jobs unreadable until space was freed or those devices left. A copy serves only once a majority of covering members has verified it (C7), and members without space never cover. A fix needs another verification rule, or a placement that considers space. Test: `TestKnownBugFullGroupServesNoReadAfterTheMildStep`.
