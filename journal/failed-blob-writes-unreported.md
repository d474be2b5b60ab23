# A node that could write no blob reported nothing

**Found by** an independent test of storage, which used up the inodes of one node.

**Symptom.** It stored none of 174 outputs, reported `ready`, and `doctor` exited with 0. A deleted `replica/blobs/` had the same effect until a restart.

**Cause.** The error reached only the waiters of one fetch. The disk monitor counted only bytes.

**Fix.** The blob store keeps its latest write error. While it has one, the disk counts as full, and `status` reports `disk_full`. Every 2 s the node recreates missing directories and writes a test blob, whose success ends that state.

**Test.** `TestFailedBlobWriteIsReportedUntilWritesSucceed`.

**Limit.** The member still misses writes, and each mark costs the mesh a view change: 17 in 35 s, as before.
