# A full disk could not read other devices' outputs

**Found by** an independent test of storage.

**Symptom.** Below half of the reserve, `/output` and `ceres export` failed with `disk_full` for outputs above 32 KiB that the device lacked.

**Cause.** A read stored the blob first.

**Fix.** On a low or failing disk, a read receives the output into memory. Letting it use the rest of the reserve would have failed in turn, and put the store at risk.

An independent test of this fix found that two stalled clients held all of that memory, and other reads waited without limit. Those now use the disk's reserve, or fail with `disk_full` after 30 s.

**Test.** `TestFullDiskReadsAnOutputOfAnotherDevice`.

**Cost.** Up to 16 MiB of outputs in memory, and as much for their streams. Further reads wait.
