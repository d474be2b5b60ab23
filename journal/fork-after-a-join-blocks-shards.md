# A fork just after a join leaves shards blocked (open)

**Found by** an independent test of merges. Release 0.2.0 has it too.

**Symptom.** Three of seven devices, in groups of 3, took the severe step, and the last view before that had admitted one of them. After the merge, 101 to 128 shards stayed blocked with every device present. The severe step unblocked them, and lost no job (2 runs).

**Cause.** `computeSharedCoverage` cuts the losing side's coverage one view early, because that view may differ between the histories (`ForkEpochMargin`). The epoch before the join then needs C3 from its old group, of which one member has dropped the shard, and the others count as restarted.

**Tried.** Keeping one more epoch makes the test pass. It was not kept: disk images can decide that view themselves, and their coverage would then hide writes of the originals. A safe rule needs proof that both histories have the same view, such as its hash.

**Test.** `TestKnownBugForkAfterAJoinLeavesShardsBlocked` is expected to fail.
