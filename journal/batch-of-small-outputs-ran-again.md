# A batch of small outputs ran each job up to four times

**Found by** two independent tests. At 2 Mbit/s, 150 jobs with 40 KB of output ran 599 times. At 20 Mbit/s, 1,900 concurrent jobs with inline outputs of 32,000 bytes ran 3,467 times.

**Cause.** All writes began at once and overflowed the uplink. After 9 s they counted as stalled, and the workers discarded their outcomes. The lease window did not help: a job without `wait` passes it, and its claims end by timer.

**Fix.** Small payloads take turns too, an inline one counting once per receiver. The window is what the groups confirmed in 0.5 s plus four round trips. The stall timeout starts with the turn. Above 2 s of backlog no unsaved job starts, and above 8 s new ones are refused. A request that times out behind the uplink or at a busy worker gets a 429, not a 503.

**Cost.** A device's first burst starts with a window of about 87 KB.

**Tests.** `TestBatchOfMediumOutputsCommitsInTimeAndRunsOnce`, `TestInlineOutputsTakeTurnsOnAnUntestedUplink`.
