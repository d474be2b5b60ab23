# `ceres leave` refused beside a sheet that the mesh had saved

**Found by** the audit at 40 nodes. `ceres leave` exited with 2 on several nodes: "the outbox has rejected entries that no other device has".

**Cause.** A queued sheet stays in the outbox after it is saved, for as long as it has an open question. `leave` took that notice for a job that only this device has.

**Fix.** It ignores entries whose sheet is saved. Every sum shows their question.

**Tests.** `TestDeviceLeavesAfterItsQueuedSheetRaisedAQuestion`; `TestDeviceStaysWithARejectedJobThatIsNotSaved` checks the refusal that remains.
