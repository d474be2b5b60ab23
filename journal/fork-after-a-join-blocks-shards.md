# A fork just after a view change left shards blocked

**Found by** an independent test of merges, and again by CI. Release 0.2.0 has it too.

**Symptom.** Three of seven devices, in groups of 3, took the severe step, and the last view before that had admitted one of them. After the merge, 101 to 128 shards stayed blocked with every device present. The severe step unblocked them, and lost no job (2 runs).

`TestRevocationAcrossAForkAwaitsACloneThatRestarts` failed in CI, and in 1 of 103 repetitions. There the last view had removed a destroyed device, and the cut came before the newcomers had copied its shards. With the cut within 20 ms of that view, 20 of 24 runs on real nodes failed.

**Cause.** `computeSharedCoverage` cut the losing side's coverage one view early, because that view may differ between the histories (`ForkEpochMargin`). The epoch before it then needed C3 from its old group. One member had dropped the shard or was destroyed, and the others counted as restarted.

**Tried.** Keeping one more epoch in every case is unsafe: disk images can decide that view themselves, and their coverage would hide writes of the originals. Comparing the view's hash, as first proposed, does not exclude that, since images can decide the same change with older marks. Nor does `MarksAll`, which images of a clean shutdown do not set.

**Fix.** A decision records whether a majority of running processes has accepted it. That majority was sealed, so the marks are complete in every history, and the losing side keeps its coverage of the closed epoch.

**Open.** If the losing side never installed a view without the destroyed device, it has no such coverage, and its two disks are a bare majority of restarted ones. That was so in 2 of 24 runs after the fix. Counting them as the original processes would need their incarnations in the stored and sent former ID, and was not tried. The test in `test/` raced between the two cases; it now waits until every device has the view, and a simulator test has the other case.

**Cost.** An extension of 3 bytes on each decision. A decision by a leader of 0.2.0, or one that is older than the checkpoint, gives the former behaviour.

**Tests.** `TestForkAfterAJoinLeavesNoShardBlocked`, `TestForkDuringACatchUpLeavesNoShardBlocked`, `TestFormerDeviceHasOnlyCoverageFromBeforeTheFork`. `TestKnownBugMergedDevicesAwaitAThirdThatWasDestroyedAtTheFork` is expected to fail.
