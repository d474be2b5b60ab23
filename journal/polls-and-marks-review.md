# Safety review of polls and marks

Polls (B3), opening marks (B4) and witnessed marks (B5) had passed 40,000 random seeds. Reading them against the promises found two faults that no seed could reach: a random run restores only one unrecognized image, and none had suspended a proposer together with its whole group across a recovery.

## A poll result brings no view

A barrier's result waits at its receiver until the sender's view is installed. A poll's result does not, to save a round trip after each view change. In `poll-after-recovery`, a proposer and a whole group are suspended, the group is abandoned, and a job commits on its new group. The proposer resumes, gets the same ID, writes to the old group, and passes a poll of the recovered mesh. That committed a second outcome in 36 of 40 seeds.

The first two attempts to reproduce it failed. A cut without a suspension ends the proposal within seconds, and a proposer that is itself abandoned is refused by every peer.

| Option | Result |
| --- | --- |
| Defer every result until its view is installed | Not built: it would delay the jobs in flight at each view change |
| Accept results only from the next epoch of the same branch | Unsafe: a recovery with an ordinary quorum starts no branch |
| **The poller ignores requests from before the last recovery** | 0 of 300 seeds fail; nothing changes without a recovery |

## Images among the witnesses

A decision counted all restarted witnesses but one. Any number of images may return beside a running mesh, so they could vouch for a mark that they had lost. `restored-witnesses` gave false coverage in 11 of its 20 seeds with a running mesh.

| Option | Result |
| --- | --- |
| Never count restarted witnesses | Not built: after a power cut every member would be marked and lose its claim (C3) |
| Discount a twentieth of the view, as V5 does | The same from 280 devices on, where that is 14 of the 16 |
| **Count them only in a mass restart** | 0 of 150 seeds fail. A mass restart tolerates one image per witness set, which guarantees.md states. |

## Values that devices must share

`MaxFlatViewSize` fixes each member's bit in a round's reply, and the witness counts fix two quorums that must intersect. As constants they would leave the simulator's small meshes without relays or witnesses, so views carry them.

The poll's error bound is a constant. A third of the seeds had lowered it to one bit, and waived the minority check for a whole cut once such a sample passed there. The waiver is gone. Small meshes run the same code with a whole quorum, a test samples at 300 devices, and `marks.pml` and `witnesses.pml` show that coverage needs no poll.

## The age of a poll

Judging it when a majority has accepted, and not the last member, leaves the bound on the end of the run unchanged; only the answer may come later. Renewing polls during the run makes a fresh one the usual case. The history checker allows a second after a cut, as long as renewals last, so it cannot see an error there. A scripted test cuts at least 150 ms before the end of a run instead.

## The field size

Two of 10,278 seeds stalled because the field size counted dead members beside later joiners. A joiner waited at most 6 s on the clock, while slow rounds charge a silent member as little as a quarter of their time. The wait now counts the same time as an eviction does, and both seeds pass.
