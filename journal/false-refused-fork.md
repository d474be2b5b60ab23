# A healthy mesh reported a refused fork

Found by an independent test of the fork fixes. A member got a new ID between two replacements of the invite. A device that had missed the second one returned, refused that member once, and then caught up. The member reported the error `fork_refused` for a minute.

## Cause

Any refusal in the last minute counted as a fork.

## Fix

The transport keeps refusals by address, and forgets one when an authentic datagram arrives from there. A peer sends those only to devices that it admits. The report can still show between the refusal and that datagram.

## Test

`TestRefusalByAnOutdatedMemberIsNoFork` in `test/`.

## A stale backup that is itself shut out

Found by an independent test of the operator's tools. A backup from before two replacements of the invite returned. It refused a member whose ID had changed, and the mesh refused it, so it never caught up. For as long as it ran, that member reported `fork_refused`, and every sum was incomplete.

A plain rejection does not say who sends it. A device without a majority now also answers with its epoch and branch, and says that it has none. If that view leads to the refused member's, the rejection is not reported. Such a rejection still stops nobody.

The cost is one new extension of a datagram that 0.2.0 never receives. The first rejection is plain, so the report shows until the next handshake: for under a second on real nodes, or for a minute if the device stops just then. A backup that runs 0.2.0 still causes it.

`TestRefusalByAnExcludedOutdatedDeviceIsNoFork` in `test/` fails without the fix. `TestOnlyAnOutdatedDeviceWithoutAMajorityIsNoRecentExclusion` in `internal/node/transport` checks that other histories still count.
