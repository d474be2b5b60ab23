# Restarts under 0.1.0 lowered the field size after the upgrade

Found by an independent test of the fork fixes. Five of seven devices of 0.1.0 stopped, and the last two restarted once each. Three upgraded devices then had a field size of 5, and committed alone.

## Cause

The [walk through the old decisions](field-size-after-upgrade.md) subtracted one member for each admission, also for a restart that only replaced an entry.

## Fix

A forward pass over the checkpoint and the stored decisions finds the admissions that replaced an entry. The walk keeps a set of IDs, and skips those.

The count is still a lower bound for a view before the checkpoint, if a device restarted between the two and no earlier stored decision names it. The disk cannot tell that from a first join.

## Test

`TestV6FieldSizeAfterAnUpgradeIgnoresRestarts` in `internal/protocol/membership`. `TestV6FieldSizeAfterAnUpgradeIgnoresRestartsBeforeTheCheckpoint` is an expected failure.
