# Recovery and revocation

## Problem

The first version of policy changes was written with the protocol and had never run. Reading it against the protocol's rules found the faults below, before any test did.

| Fault | Consequence | Change |
| --- | --- | --- |
| A recovery ended with the first view that contained it. | That view can be decided before the restarted devices have asked to join, and then has no quorum either. | It ends with a heartbeat in which a majority answers as the listed incarnations. |
| Abandoned devices counted as sources toward a majority (C3). | With 3 of 7 abandoned, one survivor sufficed, although three others that were only cut off might hold a write. | Every member that is not abandoned must be read. Otherwise the shard stays blocked and names it. |
| One epoch number served both steps. | A mild step after any earlier severe one gave up epochs with unknown groups. | `AbandonedBefore` is separate from `TrustedBefore`. |
| A former holder that had finished its handover never offered its copy again. | The last copy of a record could be ignored. | A recovery restarts all handovers, and the wait before an epoch is given up. |
| Snapshots were compared only by their first views. | A device could jump to the abandoned side's history. | A snapshot across a severe step is a fork. |
| Revocation needed the device's key. | A lost device leaves the view within seconds, and its key with it. | See below. |

The severe step then kept every surviving record in 1,000 simulated seeds (groups of 3 to 7; at least half of the devices destroyed, and about half of the others restarted).

## A shard that stayed blocked after the severe step

`TestRecoveryOfBlockedShards` failed twice on a loaded machine, with shards that waited only for live devices. The first guess was a timeout on a busy source, and `recover` was changed to wait 30 s. The shards were in fact blocked permanently:

1. A device enters a group and leaves it before its catch-up ends, so it keeps the previous group as a gap (C5).
2. That group's members drop their copies (C4). The next group is lost before the device completes its own handover.
3. The gap has too few copies for C3, and no abandoned member for the severe step. Its existence also disabled the rule for epochs with an unknown group.

Load mattered because it delayed the test's kill until the handovers, 2 s after the last join. 48 runs, three at once on each pair of cores, all passed; with the kill moved to 1.2 to 2.0 s after readiness, 3 of 60 failed.

A gap now counts as unknown once each member's copy is merged, dropped or abandoned, and a device that dropped its copy is no longer reported as awaited. Covering such a gap at once was rejected: it would skip the wait for former holders and the merge of the current group.

## A proposer that evicted itself

`TestRecoveryOfBlockedShards` failed in 7 of 21 runs on a loaded machine: the severe step took effect, and the command said that it was refused. The step evicts whoever has not answered phase 1, which ends at the first quorum. With a slow sync, the proposer's own vote came after that. The simulator shows it in 10 of 10 seeds with one slow disk, and in none of 200 now that a proposer never counts itself as silent. Other late members are still evicted, and rejoin.

## Finding the missing devices

The first survey was an ordinary round. With most devices dead, most relays are too, so live members looked missing and `--abandon-missing` would have named them: 83 of 500 seeds with up to 200 devices gave a wrong list. With four direct requests to each silent member, none did.

## Revoking a device that has left the view

| Option | Drawback |
| --- | --- |
| Revoke the device ID | The device draws a new instance number and returns. |
| Keep every key that a view ever listed | An unbounded table, which a new member lacks. |
| Only replace the invite | It also shuts out every device that is switched off. |
| Put a 64-bit hash of the key into the device ID | A mistyped ID cannot be detected. |

The last was chosen: it needs no state. The first half of the ID, which placement uses, is unchanged.

## Abandoned devices that return

At first they only reported an error, and a majority of them could go on as a second mesh that accepted jobs and drained their outboxes. Stopping on a plain rejection would let an outsider on the path halt any node. The refusing member knows the sender's key, so this one rejection now carries a handshake's proof.

The receiver records it on disk and stops sending. Exiting was rejected: the device could no longer show its outcomes and its outbox, and a service would restart it in a loop. The price is that a mistaken severe step silences each member that later contacts the device that took it.

## Which disks the mild step trusts

The step first trusted every restarted disk for the earlier epochs, forever. If a shard stayed blocked and an awaited device started from a backup an hour later, a committed job got a second outcome.

| Rule | Later copy | Later image |
| --- | --- | --- |
| Trust every disk | 10 of 10 seeds fail | Not run |
| Except known copies that a later view admits | 0 of 10 | 10 of 10: its one claim sufficed |
| Only processes that the step's views or earlier ones admitted (chosen) | 0 of 10 | 0 of 10 |

The price is a second `ceres recover` when a late device is needed and the ordinary rules do not accept it. One step still resumes 60 devices that all run from backups. The random search had missed the fault because it forbade restores after the step; it now forbids them only while one may be in progress.

## Blocked, or still copying

On a machine with a load average of 600, `ceres recover` ended a successful mild step with "Blocked shards: 1005" and the advice to abandon the missing devices. A member reports a shard as blocked after 5 s, whatever the cause, and the command took its first plan as final. It now repeats the plan while the count falls. Counting a shard as blocked only if none of its awaited devices answers was the alternative, but one answering device that never delivers would then hide the severe step for good.
