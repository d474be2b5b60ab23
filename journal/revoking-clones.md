# Revoking one device removed its running clones

Found by an independent test of the operator's tools. Nine of twelve devices came from one cloned card. Revoking the lost one removed the other eight, and 14 to 17 of 500 committed jobs lost every copy. The clones' status then advised an empty data directory.

## Cause

Revocation goes by key, because a device can draw any number of IDs, and copies share a key. Nothing compared the members that a revocation removes with those that it names. The audit had met the case earlier, and had been changed to avoid clones.

## Fix

The proposer refuses a revocation that removes a listed member which it does not name, and the error lists those members. It repeats the check in each view until the decision. The status of a revoked device says to keep its directory for `ceres export`.

The audit again selects among all keys. It requires the refusal for one clone of several, and revokes all holders of a key together.

A second independent test lost a queued sheet, because the view had removed a clone that was out of range for 15 s. The check therefore also reads the view's missing devices. A former ID of the lost device is among those, so the command must name it too; the refusal lists it.

A copy that the mesh has given up by `ceres resize`, or never seen, is still shut out.

## Test

`TestRevocationRemovesNoUnnamedClone` and `TestRevocationShutsOutNoUnnamedMissingClone` in `test/`.
