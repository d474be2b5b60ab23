# Repeated dispatches filled a slow uplink, and outcomes were discarded

**Found by** a sweep of real processes: seven devices at 2 Mbit/s, with inputs and outputs of 30 KB. There were 65 and 56 executions for 58 and 50 committed jobs.

**Cause.** A `Dispatch` carries its inline input, and queues behind the Accepts. Its timeout assumed a field link, so it was sent four times to each of three workers, which then competed for the lease. Outcomes stalled behind those copies.

**Fix.** Once an upload has been late, the timeout includes the measured queue, up to 2 s.

**Wrong guess.** Longer stall timeouts for inline writes left 2 to 8% of extra executions, and were removed again.

**Cost.** Behind a saturated uplink, a dead worker is replaced up to 8 s later.

**Test.** `TestDispatchIsNotRepeatedWhileItQueuesOnASaturatedUplink`.
