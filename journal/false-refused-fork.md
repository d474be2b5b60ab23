# A healthy mesh reported a refused fork

Found by an independent test of the fork fixes. A member got a new ID between two replacements of the invite. A device that had missed the second one returned, refused that member once, and then caught up. The member reported the error `fork_refused` for a minute.

## Cause

Any refusal in the last minute counted as a fork.

## Fix

The transport keeps refusals by address, and forgets one when an authentic datagram arrives from there. A peer sends those only to devices that it admits. The report can still show between the refusal and that datagram.

## Test

`TestRefusalByAnOutdatedMemberIsNoFork` in `test/`.
