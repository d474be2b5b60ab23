# Suspended members look like congestion

Found while fixing [the refusals beside stalled members](stalled-members-and-blob-outputs.md). It is open. Three of seven real nodes were suspended for 2 s in every 3 s. The others refused 143 and 306 of 800 jobs with 40 KB outputs, nearly all with `concurrency_limit`.

## Cause

A ballot stays open while its job runs or uploads. A member that resumes then answers the Prepare up to 2 s late, and that reply counts as a queue in the network. One traced node estimated a queue of 458 ms while its quorum round trips took 59 ms. The leader set a backoff, and the node cut its limit to one job.

Blobs are not needed. In the simulator, small jobs of 0.5 s are never refused, a quarter of those of 1 s are, and half of those of 1.5 s.

## Tried

A reply that follows the majority, and is later than 250 ms plus two quorum round trips, was left out of the queueing delay and of the report to the leader. It still updated the member's minimum. Real nodes then refused none of 800 in three runs. But the simulator still refused 123 to 260 jobs of 1.5 s on four of five seeds, for a reason that was not traced, and `TestOverloadedUplinkIsNotReportedAsPausedWorkers` failed on one seed. So the change was discarded. It is the place to start.

## Test

`TestKnownBugSuspendedMembersCauseAConcurrencyLimit` in `internal/verify/sim` is expected to fail.
