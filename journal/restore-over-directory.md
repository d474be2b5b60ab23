# A backup extracted over its directory destroyed both stores

Found by an independent test of backups. After `tar -x` over three stopped nodes, each reported a damaged store and became a new, empty device. No recovery could start the mesh.

## Cause

The extraction brings back the old manifest and log, and leaves the later logs. Pebble replays all of them, and the count of commits then shows a gap.

## Fix

A store that fails its check is tried again, read-only, without its newest logs. If that state has no gap and the file `COMMITS` belongs to it, the later logs are deleted and the directory counts as a restored backup. `COMMITS` belongs to it if it counts no further commit, or if it is older than the later logs and the kept log continues the tables.

Hiding logs without that condition would be wrong. A damaged manifest also leaves a consistent older state, and opening it would delete the newer tables.

Backups of formats 1 and 2 have no `COMMITS`, and still need an empty directory.

## Test

`TestBackupExtractedOverItsDirectoryOpens` in `internal/node/store`.
