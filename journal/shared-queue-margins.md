# `TestManySendersKeepASharedQueueShort` failed rarely

**Found by** repeating the test: about 0.4% of its runs failed.

**Cause.** All devices of the test network drew loss and jitter from one generator. Many send at the same virtual instant, so the scheduler decided which datagram got which draw, and every run was another random sample in spite of its seed.

**Fix.** Each device has its own generator, derived from the same seed. The workload and the limits are unchanged. The three cases with 12 and 48 senders gave the same duration and delays, to the nanosecond, in 20 runs on 3 and 4 cores of a loaded machine. The closest one takes 29.2 s of the 30 s allowed.

**Limit.** The controller is unchanged, so its tail remains, and another seed or a change of the controller can meet it, then in every run:

- With 12 senders at 2 Mbit/s, 3 of 1,239 samples took over 30 s. The mean is 28.0 s, of which the link is busy for 23.2 s: windows are cut to their minimum and recover slowly.
- With 48 senders that start together, 1 of 512 had a 90th percentile over 60 ms.

No change that was tried was shown to remove both, so none was kept:

| Change | Effect |
| --- | --- |
| Faster growth on an empty queue | None |
| A smaller cut above `drainQueueDelay` | Up to 1.5 s shorter, but up to 16% of the runs exceed 60 ms |
| Fewer status replies while chunks arrive | 0.3 s shorter, and 0 of 965 over 30 s, but 3 of 432 over 60 ms |
| That, and halving the window for a hidden queue | 0 of 423 over 60 ms, but 9 of 1,014 over 30 s |
