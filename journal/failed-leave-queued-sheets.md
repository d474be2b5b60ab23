# Sums did not wait for a device whose `ceres leave` had failed

**Found by** an independent test of the operator's tools. A link broke between the device's vote and the decision. The command failed, the crew queued a delivery, and `ceres sum` exited with 0 at 1 of 101 kg.

**Cause.** After the timeout, the process took itself for a member again, although the others had recorded its departure.

**Fix.** From its vote until it is next a member with a quorum, it refuses to queue sheets, and says why. It still queues other jobs.

**Cost.** It also refuses if its vote reached nobody, which it cannot know.

**Open.** The state is not stored. As after a successful `leave`, a node that is restarted out of range queues sheets for which no sum waits (`TestKnownBugRestartForgetsAFailedLeave`). Storing it was not tried; it would also stop a departed device from queueing before it has rejoined.

**Tests.** `TestFailedLeaveIsInDoubtUntilTheNextQuorum`, `TestDeviceThatMayHaveLeftQueuesJobsButNoSheets`.
