# `TestManySendersKeepASharedQueueShort` fails rarely

Found by repeating the test, and still open. The order of goroutines varies in virtual time, so its seed does not fix the result.

- With 12 senders at 2 Mbit/s, 3 of 1,239 runs took over 30 s. The mean is 28.0 s, of which the link is busy for 23.2 s: windows are cut to their minimum and recover slowly.
- With 48 senders that start together, 1 of 512 runs had a 90th percentile over 60 ms.

No change that was tried was shown to remove both, so none was kept:

| Change | Effect |
| --- | --- |
| Faster growth on an empty queue | None |
| A smaller cut above `drainQueueDelay` | Up to 1.5 s shorter, but up to 16% of the runs exceed 60 ms |
| Fewer status replies while chunks arrive | 0.3 s shorter, and 0 of 965 over 30 s, but 3 of 432 over 60 ms |
| That, and halving the window for a hidden queue | 0 of 423 over 60 ms, but 9 of 1,014 over 30 s |
