# Wasted dispatches filled the uplink

**Found by** an independent test of clients' histories. At 2 Mbit/s, after a burst of 200 jobs with inputs and outputs of 20 KB, a light load still got mostly 503s 80 s later. Under a steady overload, saved jobs stayed uncommitted for 100 s.

**Cause.** A backlog of outputs made other workers look better, so jobs were dispatched, with their inline inputs, over the same uplink. Most were declined or repeated, and every review tried again. Inputs of 8 MB caused 140 MB of dispatches, which crowded out the outputs.

**Fix.** Declined and unanswered dispatches with an input from 512 bytes may use an eighth of the uplink. Beyond that, for up to 2 s, such jobs stay on their device, and their dispatches are not repeated. Urgent dispatches of saved jobs are exempt, and so are [declines on a device that cannot run the job](declines-held-jobs-without-a-worker.md). Two runs sent 6 and 8 MB, refused the burst's excess with 429s and at most eight 503s, and served the whole light load 15 s after it. Under the steady overload, the saved jobs committed within 11 s.

**Wrong guess.** A device without workers at first refused the jobs that waited for the budget: 79 of 326, against none before. They now wait.

**Cost.** Sixteen clients of a device with one worker, sending 30 KB without `wait`, had 267 jobs accepted and 35 refused, against 218 and 6. Small jobs on 20 nodes were never refused, before or after.

**Tests.** `TestWastedDispatchesUseAFractionOfASaturatedUplink`, `TestDispatchesResumeSoonAfterABurstOfDeclines`.
