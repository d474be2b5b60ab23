# A restore of all devices undid a revocation silently

Found by an independent test of the operator's tools. A mesh was restored from backups that were older than a `ceres revoke`. After the mild step the revoked device was a member again, and neither `ceres recover` nor the documents had named that risk.

## Cause

The admission policy is part of the view, so a backup has the policy of its time.

## What no design can fix

The restored disks are the same whether or not a revocation followed the backups. Refusing every device that is absent from the recovery would refuse the surviving disks too, and a thief's device may be present. `TestRevocationOutlastsTheRestoreOfAllDevices` is expected to fail.

## Change

Both steps of `ceres recover` name the risk before they ask, as do the field guide and security.md. One current disk restores the revocations, whether it starts before the recovery or [after it](survivor-of-a-restored-mesh.md).
