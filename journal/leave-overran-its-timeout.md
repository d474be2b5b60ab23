# `ceres leave` overran its timeout

Found by an independent test of departures: `leave --timeout=25s` took 40 s. The timeout only prevented further requests, and the node holds each for 20 s. The command now cancels the request at the timeout, and reports the causes from the node's status. A step that the node has begun may still complete, and a repeated command then succeeds. `TestLeaveEndsAtItsTimeout` took 20 s for `--timeout=2s` before.

The same test gave two more leads:

- A stalled upload to the outbox does not delay a departure, because the body is read before the lock is taken. `TestStalledOutboxUploadDoesNotDelayLeave` keeps it so.
- A device with a small disk could not leave, although three large ones held everything. In the simulator it leaves in 2.5 s if up to three disks are small, and never if four or five are, because no majority of the others can store its outputs. Accepting fewer copies would weaken what a successful `leave` means. The cause is that placement ignores disk space, which is open: `TestDeviceLeavesAGroupOfMostlySmallDisks`.
