# A stopped node made a published program a usage error

**Found** by an independent test of the clients: the exit code was 2, so a script that repeats on 6 dropped the job.

**Cause.** The connection error was formatted into a usage error.

**Fix.** It is wrapped.

**Test.** `TestPublishedProgramIsUnavailableWithoutNode`.
