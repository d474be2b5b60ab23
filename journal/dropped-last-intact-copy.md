# The last intact copy of an output was dropped, or never offered again

**Found by** a simulator search, and traced in a review of the recorded failures. The simulator had then been limited to damaging a minority of each blob's copies, which hid it. That limit is removed.

**Symptom.** After all copies of a group were damaged, a former holder deleted its intact one to gain space, or kept it while reads failed with `output_unavailable`.

**Cause.** A member approved a drop from its index in memory, which knows nothing of damage to a file that is not read. A kept copy was offered only when the group changed.

**Fix.** Before a shard with blobs is dropped, its holder sends a `CheckedHandoverQuery`, and the member answers only after reading those files. A kept copy with blobs is offered every 10 minutes, and members remember who has offered one, so that they ask there as soon as they find damage.

Reading at every offer would have needed no new message, but would read all outputs every 10 minutes.

**Tests.** `TestLowDiskKeepsTheOnlyIntactCopy`, `TestKeptCopyReplacesOutputThatAnUnchangedGroupHasLost`.

**Cost.** Each member reads a shard's blobs once per drop, which takes one more query interval of 2 s. Members of the previous release do not answer, so a low disk keeps such shards until a majority is upgraded.

**Limit.** All copies may be damaged after they were read.
