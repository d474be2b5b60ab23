# Audits waited 7 s for each device of 0.2.0

**Found by** an independent test of [overflow copies](outputs-on-former-holders.md).

**Symptom.** Beside small disks and two devices of 0.2.0, `ceres leave` was unfinished after 370 s, instead of taking 12 s.

**Cause.** That release ignores `CopyQuery`. Each batch of each pass made three attempts.

**Fix.** A device that has ignored three attempts gets a single one of 50 ms, which requests no copy, until it sends any reply. That can only lower a count.

**Test.** `TestDepartureDoesNotWaitRepeatedlyForSilentCandidates`.
