# A paused mesh saved up to 13 jobs instead of six

**Found by** an independent test of the core, in which seven paused devices submitted at once.

**Cause.** Each device counted its stored records, which lacked the others' writes in flight.

**Fix.** It also counts the jobs that are leased under a lower ballot. Their Prepares arrive before its own lease is granted. Counting all leases would have refused every simultaneous job. A lost Prepare can still admit one more.

**Test.** `TestPausedMeshBoundsTheSavedJobsOfSimultaneousSubmitters`.
