# Retries behind large outputs got a 503, and some jobs ran twice

**Found by** an independent test at 2 Mbit/s: of 14 jobs with 4 MB of output, two fewer committed than ran.

**Causes.** In a traced run, every job that ran committed. The others had been dropped before they started, and the surplus executions were of saved jobs. A dispatch reserves a save permit while the output's size is unknown, and the job was saved with it after a run had shown the size. Its output then stalled behind others.

Separately, a repeated request found the job leased by its worker, and timed out as if the group had not answered.

**Fix.** A reserved permit is reviewed again when it is used. A request that times out while another device drives its job gets a 429 with the reason `job_in_progress`. With clients that retry, three real nodes gave one 503 instead of 82, and ran 15 executions instead of 16.

**Wrong guess.** A reading of the change found that the outbox took the new 429 for an overload, and ended its pass. It now goes on with the other entries, as after the 503.

**Tests.** `TestJobInProgressDoesNotDelayOtherEntries`, `TestPermitOfADispatchIsReviewedOnceTheOutputSizeIsKnown`, `TestJobsBehindLargeOutputsAreRefusedAndRunOnce`.

**Left.** A read of a job whose output is on its way still gets a 503 `timeout`. The remaining repeated run was not traced.
