# Which disk may count for an ID that has lost a fork

**Problem.** A device that loses a fork gets a new ID. Shards of the winner can wait for its former one, so it counted in C3 as a restarted disk of that ID. C3 tolerates one old disk in a group. [An earlier fix](merged-images-stood-in-for-originals.md) took the former IDs from a side that restarted disks had started, but a minority of images that took the severe step still stood in for its originals: 17 and 14 of 500 committed jobs read as not found. That entry calls it unavoidable, because such images look like a camp after a power cut.

They do. The wrong guess was that the rule must treat all minorities alike.

| Option | Result |
| --- | --- |
| Keep the ID unless the side's class is "restarted" (before) | Loses jobs, as above. It also lets running originals stand in for their *images* when the images win and are then off, which no test had tried. |
| Never keep the ID | One line, and safe. But the commonest fork, a running camp that takes the severe step, then leaves shards blocked after the merge until a second severe step. With this and the unbounded wait, 3 of 38 other fork tests stalled. |
| Keep it if this disk ran the winner's last listed process until that left the shared views (chosen) | Safe in both directions. No existing test needs the operator. |

**Why it is safe.** An incarnation is drawn at each start, so an image never runs the process from which it was taken. A process that installs a branch of its own side accepts nothing more from the other. So the device stores its incarnation with each branch, and any disk with that entry, even a later image, holds all that the process accepted for the winner. The winner's snapshot has the last incarnation of each member and missing device. If it differs or is unknown, the device keeps only its coverage.

**A gain that was not planned.** Such a disk is as good as the original process, so it now counts as one and not as a restarted disk. That ended the stall in which two merged devices waited for a third that was destroyed at the fork: 40 of 40 seeds.

**What failed on the way.**

- Storing the current incarnation at the branch blocked a shard in 1 of 10 seeds. A view that evicts a slow member draws its new incarnation first. The entry now has the last one that was a member.
- Trusting only a process that joined by the last certainly shared view left 7 of 40 seeds blocked, those in which the last joiner was on the losing side. The view after it is shared too if a running majority decided it.

**Cost.** Up to 16 entries of about 15 bytes. A camp that restarted between the cut and its severe step cannot be told from images, and neither can a side that forked under an earlier release. Shards that only such a side held need the severe step after the merge, which loses nothing (`TestShardsOfARestartedLoserNeedTheSevereStep`).

An independent test met that stall in a form that was avoidable. Seven originals restarted, and images of five had the same field size, so the hash decided, and the images won two runs of three. Their blocked shards then waited for the former IDs of two running originals. The number of present members now ranks before the hash (`TestRestartedOriginalsOutrankFewerImages`). Where the stall remains, `status` says that the awaited devices have rejoined, and names the command.

**Checks.** The scenario `minority-of-images`, which catches the removal of the rule at its first seed; `TestOriginalsDoNotStandInForTheirImages`; `spec/former.pml`; and `TestMinorityOfImagesDoesNotStandInForItsOriginals` on real processes, where 7 of 300 jobs waited for the originals and none read as not found; 9 did before the change.
