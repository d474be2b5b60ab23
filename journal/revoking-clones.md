# Revoking one device removed its running clones

Found by an independent test of the operator's tools. Nine of twelve devices came from one cloned card. Revoking the lost one removed the other eight, and 14 to 17 of 500 committed jobs lost every copy. The clones' status then advised an empty data directory.

## Cause

Revocation goes by key, because a device can draw any number of IDs, and copies share a key. Nothing compared the members that a revocation removes with those that it names. The audit had met the case earlier, and had been changed to avoid clones.

## Fix

The proposer refuses a revocation that removes a listed member which it does not name, and the error lists those members. It repeats the check in each view until the decision. The status of a revoked device says to keep its directory for `ceres export`.

The audit again selects among all keys. It requires the refusal for one clone of several, and revokes all holders of a key together.

A copy that no view lists, because it is off, is unknown to the mesh and is still shut out. Its records have been copied by then, or their shards report it as awaited.

## Test

`TestRevocationRemovesNoUnnamedClone` in `test/`.
