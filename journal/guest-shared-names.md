# A guest could use up all shared names

**Found** by a reading of the code.

**Cause.** The limit of 1,000 names, which are never freed, applied to all tokens alike. Concurrent requests could also exceed it.

**Fix.** A guest token adds a name only among the first 800. Both limits are checked at the index that is written.

**Test.** `TestGuestsLeaveNamesToOwners`.
