# One small output lifted the limits on saving

**Found by** an independent test of the admission of medium outputs. At 2 Mbit/s, with 250 KB in every fourth output and 16 bytes in the others, about 900 jobs were saved, and 130 were pending after 147 s.

**Cause.** The expected size was the program's last, and a size below 512 bytes skipped the check of the backlog.

**Fix.** The expected size decays by a quarter per job at every size. The backlog is checked if any earlier output of the program was large enough to queue. That includes the queue of outputs from 256 KiB, which had the same gap. A program whose outputs were all below 512 bytes is saved as before.

**Cost.** The same run saves 48 jobs, which all commit in time.

**Test.** `TestSmallOutputsOfAProgramDoNotLiftItsUplinkLimit`.
