# A start without `--moved` ended a directory's admission

Suspected in an independent test of the fork fixes, and confirmed by the test below. A moved directory that is first started without `--moved` counts as a copy, and its log advises a restart with that flag. The first start had already deleted the file `retained`. If the device's ID had changed since the last `ceres invite --replace`, it then needed the new invite.

## Cause

The start was reversible in everything but this deletion.

## Fix

A copy renames the file, and `--moved` renames it back. A clone whose original runs still deletes it.

## Test

`TestMovedDirectoryKeepsItsRetainedInstanceAfterAStartAsACopy` in `internal/node`.
