# Merged disk images stood in for originals that were switched off

**Found by** an independent test of forks. Release 0.2.0 has it too.

**Symptom.** Images of seven devices forked and merged while three originals were off. Of 500 jobs that the running majority had committed, 22 went from `shard_blocked` to 404, and the 11 that were resubmitted got a second outcome.

**Cause.** A device that has lost a fork counts in C3 as a restarted disk of its former ID. C3 tolerates one old disk in a group, but on that side all were old.

**Fix.** A side that restarted disks have started gives up its former IDs, as known copies do. Both sides had a majority of one view, so one of them has images. The coverage from before the fork stays. On real nodes the shards then stayed blocked until the originals returned, and all 500 outcomes were unchanged.

**Cost.** Shards that only that side held since its last shared view wait for their originals, or for the severe step.

**Limit.** A severe step of 0.2.0 records no class, so a side that has taken one cannot be told from images. It keeps its former IDs, since its shards would otherwise stay blocked after every merge.

An independent test of this fix showed that a minority of images which takes the severe step still stands in: 17 and 14 of 500 jobs read as not found. Its disks and messages equal those of devices that take the step after a power cut. Any rule that stops it also blocks the shards of such a camp after every merge, until a second severe step, so it stays.

That test also found shards blocked after a merge without images, if the losing side had taken one severe step on 0.2.0 and another after the upgrade (3 of 3 runs, watched for 36 s). The build before this fix did the same. That is not traced, and has no test.

**Tests.** `TestMergedImagesDoNotStandInForTheirOriginals`. `TestKnownBugMinorityOfImagesStandsInForItsOriginals` is expected to fail.
