# One full group stopped the lookups of shared files after a fork

**Found by** a test of [the fix for merges onto small disks](merge-fills-small-disks.md), on 14 real nodes.

**Symptom.** After the merge, `ceres shared` failed with "too many devices of the job's group have no disk space", although it only reads.

**Cause.** A process checks the logs before its first lookup after a fork or a recovery, and records that in a job. The lookup failed if that job's group, or the device itself, was full.

**Fix.** The entry only saves other processes work, so a refusal for lack of space no longer fails the lookup.

**Test.** `TestFullDisksStopNoLookupAfterAForkOrARecovery`.

**Cost.** Without the entry, a new process needs every shard for its first lookup after a fork.
