# A device without workers refused most jobs on a slow uplink

**Found by** an independent test of clients' histories. At 2 Mbit/s, a device without workers refused 70 to 90% of jobs with inputs of 30 KB, while four workers were idle.

**Cause.** The timeout of a dispatch assumed 20 Mbit/s unless an upload had been late, and such a device has no uploads. Its copies filled the uplink, and the workers then counted as silent.

**Fix.** The timeout allows twice the time for all unanswered inputs, at the rate of the latest dispatch that was answered without a repetition, and at 1 Mbit/s before the first. At 2, 3 and 5 jobs a second, none of 444 jobs was refused, and each input was sent once.

**Wrong guess.** The [budget for wasted dispatches](wasted-dispatches-filled-the-uplink.md) alone still refused 38 of 129.

**Cost.** A lost dispatch in a device's first burst is repeated up to 2 s later.

**Test.** `TestDispatchTimeoutFollowsTheMeasuredUplink`.
