# Restarts under 0.1.0 lowered the field size after the upgrade

Found by an independent test of the fork fixes. Five of seven devices of 0.1.0 stopped, and the last two restarted once each. Three upgraded devices then had a field size of 5, and committed alone.

## Cause

The [walk through the old decisions](field-size-after-upgrade.md) subtracted one member for each admission, also for a restart that only replaced an entry.

## Fix

A forward pass over the checkpoint and the stored decisions finds the admissions that replaced an entry. The walk keeps a set of IDs, and skips those.

Before the checkpoint, the disk cannot tell a first join from the restart of a device that no earlier stored decision names. The first fix assumed a join, which still let a minority commit. The walk now assumes a restart, so the count is an upper bound.

## Cost

After 64 or more views, a device that replaced another before the checkpoint counts beside it. A mesh that had replaced as many devices as it has needs `ceres resize` once after the upgrade. A cap on the excess would not be safe: devices that each restart and then stop look the same as such replacements.

## Test

`TestV6FieldSizeAfterAnUpgradeIgnoresRestarts` in `internal/protocol/membership`, and `TestV6FieldSizeAfterAnUpgradeIgnoresRestartsBeforeTheCheckpoint`.
