# `ceres leave` overran its timeout

Found by an independent test of departures: `leave --timeout=25s` took 40 s. The timeout only prevented further requests, and the node holds each for 20 s. The command now cancels the request at the timeout, and reports the causes from the node's status. A step that the node has begun may still complete, and a repeated command then succeeds. `TestLeaveEndsAtItsTimeout` took 20 s for `--timeout=2s` before.

The same test gave two more leads:

- A stalled upload to the outbox does not delay a departure, because the body is read before the lock is taken. `TestStalledOutboxUploadDoesNotDelayLeave` keeps it so.
- A device with a small disk could not leave, although three large ones held everything, because no majority of the six others could store its outputs. P1 needs only that a minority cannot destroy all copies, which three of six ensure. So if no further device has space, `leave` settles for copies on half as many devices as the group has other members, and at least two. [Overflow copies](outputs-on-former-holders.md) count. `TestDeviceLeavesAGroupOfMostlySmallDisks` shows it.
