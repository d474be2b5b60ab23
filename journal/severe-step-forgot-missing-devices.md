# The severe step made the sum forget devices that it had not abandoned

**Found by** an independent test of the operator's tools. One of five devices was cut off with a queued delivery, and the operator abandoned two others. `ceres sum` exited with 0 at 1 of 101 kg.

**Cause.** The list of [missing devices](missing-devices.md) was cleared by every change that resets the field size, which both `resize` and the severe step do.

**Fix.** The severe step drops only the abandoned devices from it.

**Cost.** Devices that had dropped out earlier keep sums incomplete after the step, until `ceres sites accept` or `resize`.

**Test.** `TestMissingDevices`.
