# How long a mesh waits for the other side of a fork

**Problem.** New jobs waited at most 40 s for a side that was in range and did not move, and an ID of that side could then commit again. [The proof](reads-during-a-merge.md) that no design avoids both that and an unbounded stall holds. The choice between the two was wrong: a second outcome is silent, while a stall can be explained, and sheets, sums and listings were stalled in that state anyway.

| Option | Result |
| --- | --- |
| A bound (before) | A second outcome a minute after the meeting, in every seed |
| No bound, and "stop those devices" as the remedy | The operator may be unable to reach them, and one device on a poor link stops the mesh for good |
| No bound, and the severe step as the remedy | It also trusts restarted disks and starts a branch, neither of which is needed, and it has no ID to name |
| No bound, and `recover --abandon-fork` (chosen) | One epoch in the policy. It weakens no quorum. |

The command covers every fork that the view has recorded, because the device on which it runs need not be the one in contact. It is refused during the first 30 s, in which an ordinary merge is still under way. It does not release a side that is outranked, so running it on both sides leaves one that commits. The loser still joins once it can.

**Two more bounds of the same kind.** Members' reports of unmerged records extended a merge for at most 5 minutes; that bound is gone, since those reports end 30 s after the last progress. What remained then was a hole that no list had: a device that had moved but could not deliver its records. Reads of its shards were refused, but a *submission* of one of its IDs committed. The scenario `stalled-records` showed it at the first seed. Submissions now wait too, if the ID's shard and prefix match the heartbeat's summary of unmerged jobs.

That scenario then stalled in 11 of 100 seeds after the link had healed. A holder outside the group did not store the commit of its own takeover, and learned of it only at the next one, up to a minute later because the delayed messages had stretched its leases. It now stores the commit, which left 1 of 100, and repeats a takeover within half of the longest lease, which left none.

**Cost.** A device of a lost history that returns alone, days later, now pauses new jobs for at least 10 s, where it used to pause only sheets, listings and reads of unknown IDs. While records cannot be delivered, new IDs of the same shards and prefixes are refused, until the link works or their holder is stopped.

**Checks.** The scenarios `stalled-loser` and `stalled-records`, each with a mutation switch; `TestAbandonedForkStaysStoppedAndMergesLater`; and `TestStalledForkAcceptsNoJobUntilTheOperatorAbandonsIt` on real processes. `TestMergePausesNewJobsOnlyBriefly` keeps its 45 s for a stuck loser, and now gives the command after 25 s.
