# A majority that replaced the invite reported no fork

Found by an independent test of the fork fixes. Two of five devices took the severe step during a cut, and the other three replaced the invite. After the link returned, only the two reported `fork_refused`.

## Cause

The refusing side [reported](refused-forks.md) only callers that it had abandoned itself. It could not tell the others from a lost device that was shut out on purpose.

## Fix

An extension of the handshake carries the epoch of the sender's last severe step. A refused caller whose epoch is later than the receiver's is reported too, for as long as the receiver's policy refuses it.

## Cost

A few bytes in each handshake after a severe step. The epoch is not authenticated, so a device with an old certificate can cause the warning, and with it an incomplete sum or export. It cannot stop jobs.

A fork of restored images has no severe step, so [the epoch and branch](refused-forks.md) have since replaced that extension.

## Test

`TestMajorityThatReplacedTheInviteReportsTheFork` in `test/`.
