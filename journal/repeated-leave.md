# A repeated `ceres leave` lowered the field size each time

**Suspected by** a reading of the code, and reproduced on real nodes. Two of seven devices were off. A third ran `ceres leave` three times, with a restart between. The field size fell to 4, and three of the six remaining devices committed a job.

**Cause.** A restarted node joins again, as does one that has not seen its departure decided in time. That restores the field size only if no device is off.

**Fix.** A view lists the devices whose departure has lowered the field size (`placement/departed.go`). Another departure of one removes it without lowering the size, and says so in an extension of the change. A device leaves the list when the field size grows while it is present, expires or is resized.

Raising the field size at the return was rejected: members of 0.2.0 would derive another size from the same change, and the peak would last a further day.

**Cost.** Up to 4 KB in a snapshot, for the last 256 departures. If such a device rejoins in place of a lost one and leaves again, the field size stays one too high for a day, or until `ceres resize`. A leader of 0.2.0 still lowers it twice. A *new* device that joins while others are off counts as their replacement, so its departure lowers the size, as documented.

**Tests.** `TestRepeatedLeaveLowersTheFieldSizeOnce`, `TestDepartedDeviceIsListedUntilTheFieldSizeCountsItAgain`. On real nodes the size stays at 6, with and without stopped devices.
