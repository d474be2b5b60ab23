# Jobs read an old shared file after a recovery or a merge

**Found** by an independent test of upgrades and recovery. The severe step lost versions 1 and 2 of three. A new publication became version 1, and jobs read version 3.

**Cause.** Lookups bridged a gap of one entry, from a length that each device cached, so devices could also disagree. After a fork's merge, the longer log of the losing side likewise covered the winner's versions.

**Fix.** Once per severe step, a device lists the logs and fills every gap. Checking the end of the log after each append would not have found a tail that only another device had cached. Each version also names the one that it replaces, and a mesh that has had a fork skips those that do not continue its own chain. Versions of earlier releases name none, and are never skipped.

**Test.** `TestRecoveryHidesNoVersion` loses each subset of six versions. `TestLosingSideOfForkReplacesNoVersionOfWinner` merges two logs.

**Cost.** One listing of the mesh after a severe step, for which names wait. After a fork, each process reads a name's whole log once.

**The mild step** leaves the same gaps if restored disks meet a surviving one, as an independent test of the operator's tools showed: 5 to 9 of 80 publications were ignored. Gaps are filled after either step, and `TestRecoveryHidesNoVersion` covers both.
