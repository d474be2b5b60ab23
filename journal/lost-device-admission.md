# A lost device stayed admitted after the invite was replaced

Found by an independent test of the operator's tools. `ceres invite --replace` succeeded, and a device that had been off for 30 s later rejoined and read a new job.

## Causes

- The policy retained every member that the view listed as present. V2 forbids evictions below half of the field size, so the second of two lost devices among four stayed present for good. So did any device lost in the last 3 s.
- The policy retained keys. A backup that had joined as a new device has the key of its lost original.

## Fix

The command surveys the members first, retains those that answer, and evicts the rest in the same view. If V2 forbids that, it refuses and names `ceres resize`.

An extension of the policy lists the retained device IDs, and the handshake checks it. An earlier release ignores the list, so the rule holds once all devices are upgraded and the invite is replaced again.

Damage and lost forks change a device's ID in place, and must not need an invite. A device therefore saves the instance number under which it was retained, and presents it in an extension of the handshake. A directory that finds itself copied stops using that file.

## Rejected

- A new key for each copy needs the invite, which devices do not keep.
- A list of departed IDs fails as soon as the lost card boots in another machine and draws a new ID.

## Cost

The command takes 4 s longer if any listed member is silent. The policy grows by 16 bytes per member. A directory that is copied after a replacement needs the current invite, unless the original joined with that.

An attacker who extracts a shared key can still pose as a retained copy. No check can tell two holders of one key apart; only revocation ends that.

## Tests

`TestReplacedInviteRetainsNoSilentMember` and `TestReplacedInviteRetainsDirectoriesAndNotKeys` in `test/`.
