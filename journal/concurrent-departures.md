# Simultaneous departures count each other's copies, and lose nothing

**Suspected by** a review of overflow copies: several devices that run `ceres leave` at once might each count the others' copies of an output.

**Result.** They do while they are members, so all of them can leave the view. But each then repeats its audit, in which a device outside the view is not asked and does not answer. So `ceres leave` keeps saying that the device is needed.

- Three real holders of 150 outputs of 1 MB left at once beside four disks of 64 MiB. None succeeded, and all outputs stayed readable. After two large disks had joined, all succeeded, and every output had at least two copies.
- In 80 simulated runs, two to seven holders left at once beside six small disks, with and without sites. No output had fewer than two copies on the devices that had not finished.

**Test.** `TestConcurrentDeparturesOfAllHoldersWaitForOtherCopies`. No code was changed.
