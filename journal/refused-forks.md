# A replaced invite hid a fork

Found by an independent test of the operator's tools. Three of seven devices took the severe step during a cut, and then replaced the invite. After the link returned, both sides committed one ID and summed without the other's sheets, and `ceres doctor` found nothing on any device.

## Cause

The handshake is refused before the sides can compare histories. The refused device knew that, but reported it only without a majority.

## Fix

A member with a majority that was refused in the last minute reports the error `fork_refused`. A device that refuses an abandoned one reports it as a warning. An export through either is incomplete. So is the sum of every member, since another independent test got a complete one from a later joiner (`TestSurveyCountsARefusedFork`). Both name the remedy, and the sides merge once the refused devices have the new invite.

## Stopping the refused side

Both sides still committed after that fix. The refusing side must not let devices stop it that its administrator has shut out, so the refused side stops, and for that the refusal must be authentic.

A refusal with the administrator's signature was considered. Policies of 0.2.0 hold none, a revocation of many devices does not fit a datagram, and a stolen device could replay one for good. The refusing device's own key is enough: if the refused side's policy admits that device, it is trusted like any member. So a device with a majority answers with a rejection under the pairwise key, which names its epoch and branch. It counts if its sender is admitted and is not merely behind. A member that has one reports it to heartbeats, and its whole side answers 503 and writes no outcome.

The same epoch and branch in the refused device's handshake let the refusing side report a fork of images.

## Cost

A majority that was shut out stops, against P4, until it has the new invite or a minute after the last refusal. It also refuses listings and sums. Stopping takes a few heartbeats from the first contact. A reply to a forged datagram can have 360 bytes. Devices of 0.2.0 neither prove a refusal nor stop.

## What no design can fix

If each side has shut out every device of the other, any message that could stop one side could come from a stolen device. `TestSidesThatShutEachOtherOutCommitOneOutcome` is expected to fail.

The refusing side can also commit an ID that the other had used before the meeting. To avoid that it must wait for the other's IDs, or refuse those that the other names. Only devices that it has shut out can send them. Stolen devices have the same keys and disks, and can take the severe step with their own token, so they can send the same messages: a list that never ends, or a claim to every ID. Either stops the mesh, and the administrator has no command left against them. `TestRefusingSideCommitsNoIDOfTheRefusedSide` is expected to fail. Once the refused side has the new invite, it reports its outcome as superseded.

## Test

`TestForkBehindAReplacedInviteIsReportedAndMergesWithTheInvite`, `TestRevokedSideOfAForkStops` and `TestImageThatReplacedTheInviteReportsTheFork` in `test/`, and `exclusion_test.go` in `internal/node/transport`.
