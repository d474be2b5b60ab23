# A replaced invite hid a fork

Found by an independent test of the operator's tools. Three of seven devices took the severe step during a cut, and then replaced the invite. After the link returned, both sides committed one ID and summed without the other's sheets, and `ceres doctor` found nothing on any device.

## Cause

The handshake is refused before the sides can compare histories. The refused device knew that, but reported it only without a majority.

## Fix

A member with a majority that was refused in the last minute reports the error `fork_refused`. A device that refuses an abandoned one reports it as a warning. An export through either is incomplete. So is the sum of every member, since another independent test got a complete one from a later joiner (`TestSurveyCountsARefusedFork`). Both name the remedy, and the sides merge once the refused devices have the new invite.

## Left open

Until then both sides commit. The refusing side must not admit devices that its administrator has shut out, nor let them stop it. The refused side cannot stop either, because a refusal is not authenticated: any host that a member probes could then stop a mesh. A refusal that carries the administrator's signature would allow that; it was not built.

## Test

`TestForkBehindAReplacedInviteIsReportedAndMergesWithTheInvite` in `test/`, with the second commit as an expected failure.
