# The severe step must be repeated after devices were replaced

**Found by** an independent test of the core. Release 0.2.0 has it too.

**Symptom.** A mesh of 14 replaced two devices six times, and then lost 9. `ceres recover --abandon-missing` left shards blocked and exited with 6. It took 2 to 5 runs, each for devices that had been replaced long before. Nothing was lost.

**Cause.** Without a quorum the plan names only the silent members of the view. A survivor that takes over a shard replays old views, and `hasMergedSurvivors` awaits every member of those groups that is not abandoned. Each step can uncover older groups.

**Not fixed in the protocol.** A device that left the view long ago may only be cut off, with the last copy of a job, so giving it up unnamed would widen what the operator has confirmed. Repeating the command is safe.

**Duration.** With 2 survivors of 8, groups of 3 and 108 epochs, one run had not returned after 187 s: its count of waiting shards fell by one in 2.5 s, and the command waits while that falls. An attempt to repeat this with 88 epochs took 79 s for the first run and 30 s for the second, which succeeded. The cause is not traced. `handleIntervalQuery` serves one shard per replay, but `abandonUnknownEpochs` does not wait for its reply.

**Fix.** `--abandon-missing` now repeats the step itself for as long as shards name new devices, and lists and asks each time. Adding all of the view's missing devices to the first plan was rejected: most are phones that are only off, and each would have to rejoin under a new ID. In the mesh of the symptom, one command took two steps and 28 s.

**Tests.** `TestOneSevereRecoveryAfterReplacementsOpensEveryShard` on real processes, and `TestRepeatedSevereStepAfterReplacementsLeavesNoShardBlocked`.
