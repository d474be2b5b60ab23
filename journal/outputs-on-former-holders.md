# Outputs were unreadable beside three intact copies

**Found by** an independent test of storage.

**Symptom.** After six devices with `--disk-budget 64` had joined three, 9 of 200 outputs gave `output_unavailable` for good, and all nodes reported no problem. With large disks the same error showed briefly after growth.

**Cause.** A read asked only the current group, whose members vote without the outputs.

**Fix.** Members remember who has offered them a shard with blobs. If the group fails, a reader asks it for those devices (`HolderQuery`), and fetches from them. Members report `outputs_missing`.

**Test.** `TestReaderFindsOutputsThatOnlyFormerHoldersHave`.

**Cost.** Such a read takes 3 s longer.

## Still open: placement ignores disk space

A group may consist of members that cannot store its outputs. The former holders then keep them, and cannot leave, but nothing replaces a copy that fails. `TestGroupsAvoidMembersThatCannotStoreTheirOutputs` is expected to fail.

I tried ranking a low disk behind all others, with the flag of slow members. That flag is limited to a third of the view, so the test still failed. And where all nine disks of a mesh became low together, the shards moved to members without space for their records: 8 to 17 of 64 lost their majority of voters, against none before. A fix needs each member's free space in the view, which is a new rule of placement.
