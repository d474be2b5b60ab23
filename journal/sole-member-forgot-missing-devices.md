# A sole member forgot the missing devices at its next view

**Found by** an independent test of the operator's tools. The [severe step](severe-step-forgot-missing-devices.md) left one device, and another was cut off with a queued delivery. After a restart or a join, `ceres sum` exited with 0 at 1 of 101 kg.

**Cause.** A change with a `FieldSizeLimit` of 1 counted as a resize, but every change of a view whose field size is 1 has that limit.

**Fix.** A resize is such a change that repeats the policy unchanged, as 0.2.0's does too. No encoding or hash changes.

**Cost.** A resize that shares its view with the record of a fork gives up no device, and must be repeated after the merge.

**Test.** `TestOnlyAResizeClearsTheMissingDevicesOfASoleMember`.
