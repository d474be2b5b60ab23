# Saved jobs read as not found, and committed anew, during a merge

Found by a review of the checks that had been loosened. After two histories had met, the winner answered "not found" for the loser's jobs until their records arrived, and a resubmission committed a second outcome. The simulator's exemption `forked-rerun` had been widened to excuse that.

## Causes

- Nothing told the winner's groups that records were still on their way.
- A loser's `Done` ranks below the `Saved` that it replaced. Where the winner still had that `Saved`, it overwrote the `Done`, and the job ran again however long it waited.

## Fix

The leader announces a merge in its heartbeats, from the first contact until no member reports unmerged records. Meanwhile an unknown ID is neither "not found" nor accepted, and listings are refused. Saved jobs write no new outcome while another history's outcomes are outstanding, for at most 25 s, which keeps P4. A takeover of a `Saved` proposes the outcome of a disputed record of the same spec.

Members only extend a merge. If they could start one, each loser that was switched on days later would pause the whole mesh, for jobs that had been unreadable all that time.

The first version let the other holders keep taking and releasing the lease. That starved the one holder with the outcome in 2 of 10 seeds, so they now start no takeover.

## Cost

New jobs and sums pause for at least 10 s per merge. Nine real nodes with 300 jobs to merge paused for 11 s, and the audit's two forks of 14 nodes on field links for 17 and 24 s. That figure varies widely on a busy machine. With three seeds run side by side, six merges paused for 17 to 38 s before the rules of the next section (median 24 s), and for 15 to 48 s with them (median 23 s).

## A side that cannot move

The wait for such a side first ended after 40 s, and its jobs then read as not found. Now only new jobs of the winner go on after that time. Reads of unknown IDs and listings, and so sheets and sums, get a 503 for as long as the contact lasts, and the loser saves and commits nothing. `status` says so on both sides.

New jobs cannot wait without a bound, or one device on a poor link would stop the mesh. So an ID of the loser that is submitted again after 40 s still commits anew; `TestNoJobCommitsAnewWhileTheLoserCannotMove` is expected to fail.

No design avoids both. Take two runs that differ only in whether the loser has used an ID, on a link that carries the contact and delays every message that would tell them apart. The winner sees the same in both. If it accepts the ID, one run has two outcomes. If it waits, it accepts no ID for as long as the contact lasts, and a single device can be such a side after a forced severe step.

Asking the loser about each new ID, in small messages, would help only where those pass and a snapshot does not. It was not built: each new job would wait for the worst link, a side without a quorum cannot prove an ID unused, and an unanswered query leaves the same choice.

An abandoned device without a majority extends no wait unless it is moving, because the severe step has given up its jobs. One that outranked the survivors, and so never moved, had paused them for 41 s. The first 10 s remain. The rule first went by the list of abandoned IDs, and an independent test stopped all sheets and listings with one device that had joined the abandoned side after the cut. It now covers each device of a history that forked before the severe step (`TestV7SevereStepGivesUpUnknownDevicesWithoutAMajority`).

## Tests

`fork_pause_test.go` in `internal/verify/sim`. Random forks now read and resubmit the loser's IDs during the merge. `forked-rerun` applies only if both sides had an outcome before the first device moved, and no exemption applies to an answer of the winner. The audit voids the smaller side's answers only until it has moved, and has the check `fork read`.
