# A revocation after the severe step shut out running clones

Found by an independent test of the fork fixes. Three clones of a lost card were cut off, and committed 20 jobs. The other side took the severe step and revoked the lost ID without a refusal. The merge revoked the clones, and 6 of the jobs were lost.

## Cause

The [check for shared keys](revoking-clones.md) read only the view's members, and the severe step had removed the clones from those.

## Fix

It also reads the policy's abandoned IDs.

## Cost

An abandoned device returns under a new ID. To revoke it later, the command must name the former ID too; the refusal lists it.

## Test

`TestRevocationShutsOutNoUnnamedAbandonedClone` in `test/`.
