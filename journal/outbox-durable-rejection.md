# A restart revived rejected outbox entries

**Found** by an independent test of the clients. An entry was rejected for a name that was not published. Its owner published the name and submitted the job anew; after a restart the entry ran too.

**Cause.** The rejection was only in memory.

**Fix.** It is written to the entry's file before it is shown. That includes a damaged program copy, which the owner's resubmission would otherwise have made usable again.

**Test.** `TestRejectionSurvivesRestart`.
