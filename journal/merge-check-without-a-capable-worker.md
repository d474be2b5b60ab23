# The check of a merge demanded a job that no worker could run

**Found by** a seed search: `random`, seed 73311515, failed with `no-progress`.

**Cause.** The check was wrong. The losing side had committed an ID, and the side that went on had saved another spec under it. That job crashed the runtime, and only one fast worker remained, so it could not commit (`no-worker`, a premise of P4). The outcome of the side that goes on counts, so the loser's record correctly stayed disputed. `verifyMerge` exempted the saved job, but not the record that waited for it.

**Fix.** `awaitsCompetingJob` applies `no-worker` to such a record too, only while a device still holds a disputed record of the ID, and a majority of the group holds the other spec, which a client has seen saved. The seed passes.
