## Stopping the refused side

Both sides still committed after that fix. The refusing side must not let devices stop it that its administrator has shut out, so the refused side stops, and for that the refusal must be authentic.

A refusal with the administrator's signature was considered. Policies of 0.2.0 hold none, a revocation of many devices does not fit a datagram, and a stolen device could replay one for good. The refusing device's own key is enough: if the refused side's policy admits that device, it is trusted like any member. So a device with a majority answers with a rejection under the pairwise key, which names its epoch and branch. It counts if its sender is admitted and is not merely behind. A member that has one reports it to heartbeats, and its whole side answers 503 and writes no outcome.

The same epoch and branch in the refused device's handshake let the refusing side report a fork of images.

## Cost

A majority that was shut out stops, against P4, until it has the new invite or a minute after the last refusal. It also refuses listings and sums. Stopping takes a few heartbeats from the first contact. A reply to a forged datagram can have 360 bytes. Devices of 0.2.0 neither prove a refusal nor stop.

## What no design can fix

If each side has shut out every device of the other, any message that could stop one side could come from a stolen device. `TestSidesThatShutEachOtherOutCommitOneOutcome` is expected to fail. For the same reason the refusing side does not wait for the other's jobs, and can commit an ID again that the other had used before the meeting.

## Test

`TestForkBehindAReplacedInviteIsReportedAndMergesWithTheInvite`, `TestRevokedSideOfAForkStops` and `TestImageThatReplacedTheInviteReportsTheFork` in `test/`, and `exclusion_test.go` in `internal/node/transport`.
