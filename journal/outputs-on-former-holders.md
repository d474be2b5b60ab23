# Outputs were unreadable beside three intact copies

**Found by** an independent test of storage.

**Symptom.** After six devices with `--disk-budget 64` had joined three, 9 of 200 outputs gave `output_unavailable` for good, and all nodes reported no problem. With large disks the same error showed briefly after growth.

**Cause.** A read asked only the current group, whose members vote without the outputs.

**Fix.** Members remember who has offered them a shard with blobs. If the group fails, a reader asks it for those devices (`HolderQuery`), and fetches from them. Members report `outputs_missing`.

**Test.** `TestReaderFindsOutputsThatOnlyFormerHoldersHave`.

**Cost.** Such a read takes 3 s longer.

## No failed copy was replaced

If a group's members could not store its outputs, the former holders kept them, and could not leave, but nothing replaced a copy that failed.

**Tried.** Ranking a low disk behind all others, with the flag of slow members. That flag is limited to a third of the view, so groups still consisted of small disks. And where all nine disks of a mesh became low together, the shards moved to members without space for their records: 8 to 17 of 64 lost their majority of voters, against none before.

**Fix.** Rule C9 leaves placement alone. A member that has no space for an output counts its copies, and has the next devices in the shard's ranking fetch it until they are as many as a majority of the group. Those keep the blob under a key of its own, without the record, so no vote, coverage or verification depends on them. `ceres leave` counts these copies too.

In a first version a holder never left: its substitutes counted its copy as the group's, and deleted theirs again.

**Tests.** `TestFailedCopiesAreReplacedIfMembersCannotStoreThem` replaces an expected failure that required a copy inside the group, which only placement can give. It has the same mesh, adds three large disks, destroys every former holder in turn, and requires enough copies after each, and readable outputs. `overflow_test.go` also covers a power cut, the deletion of the copies, and departures.

On twelve real nodes in groups of three, six of them without space, three founders were killed 25 s apart. Before, 24 of 60 outputs were lost, and now none.

**Cost.** Two messages and a key prefix, which 0.2.0 ignores. Overflow copies use space that new jobs could have had, up to the limit for repair.

**Limits.** Only 32 devices behind the group are asked. A member that has no space even for the records starts no audit, and reports `disk_low`. `leave` still refuses if most members lack over 256 outputs of one shard.

[Placement now follows disk space](placement-by-disk-space.md), which has replaced the extra copies and the special cases of a departure.
