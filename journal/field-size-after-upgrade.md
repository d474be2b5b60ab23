# Two of seven devices committed alone after an upgrade

Found by an independent test of upgrades. Seven devices of 0.1.0 were stopped 2 s apart, and the last two were upgraded and started first. Their field size was 2, so they committed jobs and called the day's sum complete.

## Cause

Disk formats 1 and 2 keep no field size, so it was taken from the last view. That view had shrunk as the devices stopped.

## Fix

The proposer of the first view after the upgrade walks back through its stored decisions of the old format, as far as the last severe recovery. An extension of its change carries the most members that any of those views had. Deriving the number on each device would not do: they keep different ranges of decisions, and must agree on the field size.

## Cost

Old decisions have no times. A mesh that had shrunk for good within its last 256 views may need `ceres resize` once after the upgrade.

## Test

`TestV6FieldSizeAfterAnUpgradeCountsTheDevicesThatStoppedForIt` in `internal/protocol/membership`.
