# A queued batch overran the node's upload buffer

**Found by** an independent test of the clients. `ceres submit --queue --api NEIGHBOUR` failed to queue 2 to 4 of 16 photos of 7 MB at 20 Mbit/s. 0.2.0 has it too.

**Cause.** Its 8 uploads exceeded the 32 MiB that the node buffers, so some were refused halfway. They were repeated only for `--timeout`, even while others were being queued.

**Fix.** The command sends at most 32 MiB to the outbox at once. Other clients share that buffer, so a refused file is also repeated as long as others are being queued. The same run queued all 16, in 58 s instead of 73 s.

**Regression.** An independent test of the clients saw each 32 MiB wait 11 s for a suspended node, 78 s in all. The request that finds the node silent now also ends those that wait behind it, and the same run took 23 s. Later files still try the node.

**Tests.** `TestConcurrentOutboxRequestsWaitOnceForASilentNode`, `TestQueuedBatchStaysWithinTheUploadBuffer`, `TestQueuedBatchRetriesARefusedFileWhileOthersAreQueued`.
