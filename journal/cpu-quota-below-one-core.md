# A CPU quota below one core made saved jobs late

**Found by** an independent test of clients' histories. Three nodes with half a core each saved endless jobs that were still pending after 70 s.

**Cause.** The limit on workers came from `GOMAXPROCS`, which rounds a quota up and is at least 2. The speed score counts CPU time, so it did not show the quota either.

**Fix.** The node reads the quota of its cgroup and of the ancestors, and rounds it down to at least one worker. Below one core it announces the score of a whole core that would take as long to reach the time limit. The sandbox keeps the measured score, so outcomes do not change. The same run saved five jobs, which committed within 24 s.

**Cost.** A quota of 1.5 cores gives one worker. A device that needs over 20 s for an endless job counts as slow. A quota that changes is noticed only at the next start.

**Tests.** `TestCPUQuotaIsTheLowestOfTheCgroupAndItsAncestors`, `TestCPUQuotaLimitsTheWorkersAndTheSpeed`.
